// The shop's server. It serves the page, signs a customer token for each fan, and confirms paid
// seats. The page sends every other request to the gateways. `./run` starts it with a cluster.
//
// Usage: node server.mjs PORT SECRETS_DIRECTORY GATEWAY_URL...

import { createHash, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";

import { ApiError, Client, signCustomerToken } from "tallytree";

/** @import { IncomingMessage, ServerResponse } from "node:http" */
/** @import { ConfirmResult, LookupResult, ReleaseResult } from "tallytree" */

const TOUR = "afterglow";
const TOKEN_LIFETIME_MS = 600_000;

const [port, secretsDirectory, ...gateways] = process.argv.slice(2);
const signingKey = {
  name: "shop",
  text: readFileSync(`${secretsDirectory}/shop.signing-key`, "utf8"),
};
const token = readFileSync(`${secretsDirectory}/client.token`, "utf8").trim();
const client = new Client({ gateways, token });

/** @type {{ sections: { sale: string, price: number }[] }[]} */
const catalog = JSON.parse(readFileSync(new URL("catalog.json", import.meta.url), "utf8"));
const prices = new Map(
  catalog.flatMap((show) => show.sections).map(({ sale, price }) => [sale, price]),
);
const files = new Map(
  [
    ["/", "index.html", "text/html"],
    ["/shop.css", "shop.css", "text/css"],
    ["/shop.js", "shop.js", "text/javascript"],
    ["/gateway.js", "gateway.js", "text/javascript"],
  ].map(([path, name, type]) => [
    path,
    { type, body: readFileSync(new URL(`public/${name}`, import.meta.url)) },
  ]),
);

/**
 * Replace this with your login. Here each browser is a new customer, so clearing the cookie
 * evades the limit.
 * @param {IncomingMessage} request
 * @param {ServerResponse} response
 * @returns {string}
 */
function identifyCustomer(request, response) {
  const session =
    /(?:^|; )session=([\w-]+)/.exec(request.headers.cookie ?? "")?.[1] ?? randomUUID();
  response.setHeader(
    "Set-Cookie",
    `session=${session}; Path=/; Max-Age=86400; HttpOnly; SameSite=Strict`,
  );
  // The tag appears in exports, so it must not be the session's secret.
  return createHash("sha256").update(session).digest("hex").slice(0, 24);
}

/**
 * Replace this with a call to your provider, as in ../checkout.mjs. Returns false if it declines.
 * @param {"authorize" | "capture" | "cancel"} action
 * @param {string} paymentId The provider's idempotency key.
 * @param {number} amount
 * @returns {boolean}
 */
function callPaymentProvider(action, paymentId, amount) {
  console.log(`${action} ${paymentId}: EUR ${amount}`);
  return true;
}

/**
 * Returns the key's final status. It can be repeated after an error at any step.
 * @param {string} sale
 * @param {string} key
 * @param {number} price
 * @returns {Promise<string>}
 */
async function payForOrder(sale, key, price) {
  const paymentId = `${sale}/${key}`;
  // The quantity comes from the cluster, never from the page.
  /** @type {LookupResult | ConfirmResult | ReleaseResult} */
  let claim = await client.lookup(sale, key);
  const amount = "quantity" in claim ? (claim.quantity ?? 0) * price : 0;
  if (claim.status === "held" || claim.status === "offered") {
    claim = callPaymentProvider("authorize", paymentId, amount)
      ? await client.confirm(sale, key, claim.expiresAt)
      : await client.release(sale, key);
  }
  if (claim.status === "confirmed") {
    callPaymentProvider("capture", paymentId, amount);
  } else if (["released", "expired", "voided"].includes(claim.status)) {
    callPaymentProvider("cancel", paymentId, amount);
  }
  return claim.status;
}

/**
 * @param {IncomingMessage} request
 * @param {ServerResponse} response
 * @param {URL} url
 * @returns {Promise<[number, object]>} The status and the body.
 */
async function handleApiRequest(request, response, url) {
  const customer = identifyCustomer(request, response);
  if (request.method === "GET" && url.pathname === "/api/session") {
    const expiresAt = new Date(Date.now() + TOKEN_LIFETIME_MS);
    const customerToken = signCustomerToken(signingKey, { customer, tour: TOUR, expiresAt });
    return [200, { customer, token: customerToken, tour: TOUR, gateways, catalog }];
  }
  if (request.method === "POST" && url.pathname === "/api/pay") {
    const sale = url.searchParams.get("sale") ?? "";
    const key = url.searchParams.get("key") ?? "";
    const price = prices.get(sale);
    if (price === undefined || !key.startsWith(`{${customer}}`)) {
      return [403, { detail: "the order is not this customer's" }];
    }
    return [200, { status: await payForOrder(sale, key, price) }];
  }
  return [404, { detail: "no such path" }];
}

/**
 * @param {IncomingMessage} request
 * @param {ServerResponse} response
 */
async function handleRequest(request, response) {
  try {
    const url = new URL(request.url ?? "/", "http://shop");
    const file = files.get(url.pathname);
    if (file) {
      response.writeHead(200, {
        "Content-Type": `${file.type}; charset=utf-8`,
        "Content-Security-Policy": `default-src 'self'; img-src data:; connect-src 'self' ${gateways.join(" ")}`,
      });
      response.end(file.body);
      return;
    }
    const [status, body] = await handleApiRequest(request, response, url);
    response.writeHead(status, { "Content-Type": "application/json", "Cache-Control": "no-store" });
    response.end(JSON.stringify(body));
  } catch (error) {
    console.error(error);
    response.writeHead(error instanceof ApiError ? 400 : 503).end("{}");
  }
}

createServer(handleRequest).listen(Number(port), "127.0.0.1", () => {
  console.log(`The shop is at http://127.0.0.1:${port}/`);
});
