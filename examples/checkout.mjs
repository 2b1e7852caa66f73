// Claims a seat for each order id. If the sale is scheduled or paused, it waits for the opening.
// In a sale with holds it also confirms the seat, or releases it if the id starts with "unpaid".
//
// Setup: run `npm install` in ../clients/typescript, and then in this directory.
// Usage: TALLYTREE_TOKEN=... node checkout.mjs GATEWAY_URL[,GATEWAY_URL...] SALE ORDER_ID...

import { setTimeout as sleep } from "node:timers/promises";

import { ApiError, Client, UnknownOutcomeError } from "tallytree";

/** @import { ClaimResult, ConfirmResult, LookupResult, ReleaseResult } from "tallytree" */

/**
 * Replace this with a call to your provider. Returns false if it declines the payment.
 * A crash can repeat any action, so the payment id must be the provider's idempotency key.
 * "cancel" ends an authorization, refunds a capture, and has no effect without either.
 * @param {"authorize" | "capture" | "cancel"} action
 * @param {string} sale
 * @param {string} key
 * @returns {boolean}
 */
function callPaymentProvider(action, sale, key) {
  console.error(`${action} ${sale}/${key}`);
  return !key.startsWith("unpaid");
}

/**
 * @param {Client} client
 * @param {string} sale
 * @param {string} key
 * @returns {Promise<ClaimResult>}
 */
async function claimOnceOpen(client, sale, key) {
  for (;;) {
    try {
      const claim = await client.claim(sale, key);
      if (claim.status !== "not_open") {
        return claim;
      }
    } catch (error) {
      // After a failover, not_open is the cause of an UnknownOutcomeError.
      const cause = error instanceof UnknownOutcomeError ? error.cause : undefined;
      if (!(cause instanceof ApiError && cause.code === "not_open")) {
        throw error;
      }
    }
    for await (const event of client.subscribe(sale)) {
      if (event.type === "sold_out") {
        // A sold-out sale keeps that state while its waitlist is paused, so poll it.
        await sleep(500);
      }
      if (event.type !== "scheduled" && event.type !== "paused") {
        break;
      }
    }
  }
}

/**
 * Returns the order's seat, or why it has none. Store `key` with the order first. Call it again
 * after an error or a crash at any step, or once the order's position is offered.
 * @param {Client} client
 * @param {string} sale
 * @param {string} key
 * @returns {Promise<string>}
 */
async function checkOutOrder(client, sale, key) {
  /** @type {ClaimResult | LookupResult | ConfirmResult | ReleaseResult} */
  let claim = await claimOnceOpen(client, sale, key);
  if (claim.status === "waitlisted" || (claim.status === "granted" && claim.expiresAt)) {
    // A repeated claim gets its first reply, so only a lookup has the current status.
    claim = await client.lookup(sale, key);
  }
  if (claim.status === "held" || claim.status === "offered") {
    claim = callPaymentProvider("authorize", sale, key)
      ? await client.confirm(sale, key, claim.expiresAt)
      : await client.release(sale, key);
  }
  if ((claim.status === "granted" || claim.status === "confirmed") && "seats" in claim) {
    if (claim.expiresAt) {
      callPaymentProvider("capture", sale, key);
    }
    return String(claim.seats[0]);
  }
  if (["released", "expired", "voided"].includes(claim.status)) {
    callPaymentProvider("cancel", sale, key);
  }
  return claim.status === "waiting" ? `position ${claim.position}` : claim.status;
}

const [gatewayUrls, sale, ...orderIds] = process.argv.slice(2);
const token = process.env.TALLYTREE_TOKEN;
if (!token || orderIds.length === 0) {
  console.error("Usage: TALLYTREE_TOKEN=... node checkout.mjs URL[,URL...] SALE ORDER_ID...");
  process.exit(1);
}
const client = new Client({ gateways: gatewayUrls.split(","), token });
for (const orderId of orderIds) {
  console.log(`${orderId} ${await checkOutOrder(client, sale, orderId)}`);
}
client.close();
