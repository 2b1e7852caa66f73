// Claims a seat for each order id, with correct retries. Needs Node.js 18 and no packages.
// If the sale is scheduled or paused, it waits for the opening.
// In a sale with holds it also confirms the seat, or releases it if the id starts with "unpaid".
//
// Usage: TALLYTREE_TOKEN=... node checkout.mjs GATEWAY_URL[,GATEWAY_URL...] SALE ORDER_ID...

import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

// Above the gateway's own deadline of 2 s.
const ATTEMPT_TIMEOUT_MS = 3000;
const REQUEST_TIMEOUT_MS = 30000;
// Above the 15 s between the comments of an idle event stream.
const STREAM_TIMEOUT_MS = 20000;

/** The gateway answered with an error that an immediate retry cannot fix. */
export class ClaimRefused extends Error {}

/** The key may hold a seat. Repeat the request later with the same key, or void the key. */
export class OutcomeUnknown extends Error {}

/**
 * Returns status 0 if no complete response arrives. Sends GET without a body, otherwise POST.
 * @param {string} url
 * @param {string} token
 * @param {string} key
 * @param {object} [body]
 * @returns {Promise<{status: number, body: string}>}
 */
async function sendRequest(url, token, key, body) {
  try {
    const response = await fetch(url, {
      method: body ? "POST" : "GET",
      headers: {
        Authorization: `Bearer ${token}`,
        "Content-Type": "application/json",
        // For printable ASCII, a JSON string is also the header's quoted form.
        "Idempotency-Key": JSON.stringify(key),
      },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS),
    });
    return { status: response.status, body: await response.text() };
  } catch (error) {
    return { status: 0, body: String(error) };
  }
}

/**
 * Returns retry_after_ms, or 0 for a body without it, such as a proxy's.
 * @param {string} body
 * @returns {number}
 */
function parseRetryAfter(body) {
  try {
    return Number(JSON.parse(body).retry_after_ms) || 0;
  } catch {
    return 0;
  }
}

/**
 * Returns once the sale is neither scheduled nor paused, or its event stream fails.
 * @param {string} saleUrl
 * @param {string} token
 * @returns {Promise<void>}
 */
async function waitForOpening(saleUrl, token) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), STREAM_TIMEOUT_MS);
  try {
    const response = await fetch(`${saleUrl}/events`, {
      headers: { Authorization: `Bearer ${token}` },
      signal: controller.signal,
    });
    let text = "";
    for await (const chunk of response.body ?? []) {
      timer.refresh();
      text = text.slice(text.lastIndexOf("\n") + 1) + Buffer.from(chunk).toString();
      // The first comment names the current state, and each event a new one.
      if (/^(: state|event:) (?!scheduled|paused)\w+\n/m.test(text)) {
        return;
      }
    }
  } catch {
    // The caller repeats the claim through another gateway.
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}

/**
 * Store `key` with the order before the first request.
 * @typedef {{gatewayUrls: string[], token: string, sale: string, key: string}} Order
 */

/**
 * A reply with a `code` is a final refusal, such as sold_out or expired.
 * @typedef {object} Reply
 * @property {string} [code]
 * @property {string | number} [status]
 * @property {number | null} [seat]
 * @property {number[]} [seats]
 * @property {number} [quantity]
 * @property {number | null} [position]
 * @property {string | null} [expires_at]
 */

/**
 * @param {Order} order
 * @param {string} path
 * @param {object} [requestBody]
 * @returns {Promise<Reply>}
 */
async function callApi({ gatewayUrls, token, sale, key }, path, requestBody) {
  let deadline = performance.now() + REQUEST_TIMEOUT_MS;
  let gatewayIndex = Math.floor(Math.random() * gatewayUrls.length);
  for (let maxDelayMs = 50; ; maxDelayMs = Math.min(2 * maxDelayMs, 1000)) {
    const saleUrl = `${gatewayUrls[gatewayIndex]}/v1/sales/${sale}`;
    const url = `${saleUrl}/claims${path}`;
    const { status, body } = await sendRequest(url, token, key, requestBody);
    if ([200, 202, 410].includes(status)) {
      return JSON.parse(body);
    }
    if (status === 409 && JSON.parse(body).code === "not_open") {
      await waitForOpening(saleUrl, token);
      deadline = performance.now() + REQUEST_TIMEOUT_MS;
    } else if (![0, 429, 502, 503, 504].includes(status)) {
      // 502 and 504 come from a proxy.
      throw new ClaimRefused(`status ${status}: ${body}`);
    }
    const retryAfterMs = parseRetryAfter(body);
    if (performance.now() + retryAfterMs > deadline) {
      throw new OutcomeUnknown(`status ${status}: ${body}`);
    }
    // The same key, another gateway, and a random delay so that clients do not retry together.
    gatewayIndex = (gatewayIndex + 1) % gatewayUrls.length;
    await sleep(retryAfterMs + Math.random() * maxDelayMs);
  }
}

/**
 * The reply has `seat`, or `position` if the order is on the waitlist.
 * @param {Order} order
 * @param {number} quantity
 * @returns {Promise<Reply>}
 */
export function claimSeats(order, quantity = 1) {
  return callApi(order, "", { quantity });
}

/**
 * Replace this with a call to your provider. Returns false if it declines the payment.
 * A crash can repeat any action, so the payment id must be the provider's idempotency key.
 * "cancel" ends an authorization, refunds a capture, and has no effect without either.
 * @param {"authorize" | "capture" | "cancel"} action
 * @param {Order} order
 * @returns {boolean}
 */
function callPaymentProvider(action, order) {
  console.error(`${action} ${order.sale}/${order.key}`);
  return !order.key.startsWith("unpaid");
}

/**
 * Returns the order's seat, or why it has none.
 * Call it again after a crash at any step, or once the order's position is offered.
 * @param {Order} order
 * @returns {Promise<string>}
 */
export async function checkOutOrder(order) {
  const keyPath = `/${encodeURIComponent(order.key)}`;
  let claim = await claimSeats(order);
  if (claim.position || claim.expires_at) {
    // A repeated claim gets its first reply, so only a lookup has the current status.
    claim = await callApi(order, keyPath);
  }
  if (claim.status === "held" || claim.status === "offered") {
    claim = callPaymentProvider("authorize", order)
      ? await callApi(order, `${keyPath}/confirm`, { expires_at: claim.expires_at })
      : await callApi(order, `${keyPath}/release`, {});
  }
  const status = String(claim.code ?? claim.status ?? "confirmed");
  if (status === "waiting") {
    return `position ${claim.position}`;
  }
  if (["released", "expired", "voided"].includes(status)) {
    callPaymentProvider("cancel", order);
  }
  if (status !== "confirmed") {
    return status;
  }
  if (claim.expires_at) {
    callPaymentProvider("capture", order);
  }
  return String(claim.seat ?? claim.seats?.[0]);
}

if (process.argv[1] && import.meta.url === pathToFileURL(process.argv[1]).href) {
  const [gatewayUrls, sale, ...orderIds] = process.argv.slice(2);
  const token = process.env.TALLYTREE_TOKEN;
  if (!token || orderIds.length === 0) {
    console.error("Usage: TALLYTREE_TOKEN=... node checkout.mjs URL[,URL...] SALE ORDER_ID...");
    process.exit(1);
  }
  for (const orderId of orderIds) {
    const order = { gatewayUrls: gatewayUrls.split(","), token, sale, key: orderId };
    console.log(`${orderId} ${await checkOutOrder(order)}`);
  }
}
