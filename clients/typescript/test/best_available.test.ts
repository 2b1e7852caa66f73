import assert from "node:assert/strict";
import { test } from "node:test";

import type { ClaimOptions } from "../src/index.js";
import { createFixture } from "./mock_gateway.js";

const UNAVAILABLE = { results: [[0]], outcomes: [{ code: "unavailable" }] };
const SECOND_SALE = { results: [[0, 7, 1]], outcomes: [{ code: "granted", quantity: 2 }] };
const CUSTOMER_LIMIT = { results: [[0]], outcomes: [{ code: "customer_limit" }] };

void test("a retry repeats the sale list and the options", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const options = { quantity: 2, minQuantity: 2, waitlist: false };
  const claim = client.claimBest("t", ["a", "b"], "{c}1", options);
  for (const reply of [UNAVAILABLE, SECOND_SALE]) {
    const request = await receiveRequest();
    assert.deepEqual(request.fields, {
      ...{ sales: ["t/a,b"], keys: ["{c}1"], quantities: [2] },
      ...{ min_quantities: [2], waitlist: [false] },
    });
    request.sendReply(200, reply);
  }
  const expected = { status: "granted", sale: "b", seat: 7, quantity: 2, seats: [7, 8] };
  assert.deepEqual(await claim, expected);
});

void test("a batch states the default options of its other calls", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const options = { quantity: 2, minQuantity: 2, waitlist: true };
  const claims = [client.claim("a", "1"), client.claim("a", "2", options)];
  const request = await receiveRequest();
  assert.deepEqual(request.fields.min_quantities, [1, 2]);
  assert.deepEqual(request.fields.waitlist, [null, true]);
  request.grantSeats();
  await Promise.all(claims);
});

void test("customer_limit is conclusive only without other attempts", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const first = client.claimBest("t", ["a", "b"], "{c}1");
  (await receiveRequest()).sendReply(200, CUSTOMER_LIMIT);
  assert.deepEqual(await first, { status: "customer_limit" });
  const second = client.claimBest("t", ["a", "b"], "{c}1");
  (await receiveRequest()).sendReply(200, UNAVAILABLE);
  (await receiveRequest()).sendReply(200, CUSTOMER_LIMIT);
  await assert.rejects(second, { name: "UnknownOutcomeError", sale: "t/a,b" });
});

void test("an abandoned claim with a sale list names its sale", async (context) => {
  let onAbandonedClaim: (sale: string) => void = () => undefined;
  const abandonedSale = new Promise<string>((resolve) => (onAbandonedClaim = resolve));
  const { client, receiveRequest } = await createFixture(context, 1, { onAbandonedClaim });
  const controller = new AbortController();
  const claim = client.claimBest("t", ["a", "b"], "{c}1", { signal: controller.signal });
  const request = await receiveRequest();
  controller.abort();
  await assert.rejects(claim, { name: "UnknownOutcomeError" });
  request.sendReply(200, SECOND_SALE);
  assert.equal(await abandonedSale, "b");
});

void test("a batch of the longest sale lists fits the body limit", async (context) => {
  const { client, serveRequests } = await createFixture(context);
  const sizes: number[] = [];
  serveRequests((request) => {
    sizes.push(JSON.stringify(request.fields).length);
    request.sendReply(200, { ...CUSTOMER_LIMIT, results: request.keys.map(() => [0]) });
  });
  const sales = Array.from({ length: 32 }, (_, index) => String(index).padStart(64, "0"));
  const startClaim = () => client.claimBest("t", sales, '"'.repeat(255));
  await Promise.allSettled(Array.from({ length: 1000 }, startClaim));
  assert.ok(Math.max(...sizes) <= 2 ** 20 && Math.max(...sizes) > 400_000, String(sizes));
});

void test("invalid lists and options are not sent", async (context) => {
  const { client } = await createFixture(context);
  const tooMany = Array.from({ length: 33 }, (_, index) => String(index));
  const claims: [string, string[], ClaimOptions?][] = [
    ...[[], tooMany, ["a", "a"], ["a,b"]].map((sales): [string, string[]] => ["t", sales]),
    ["t/", ["a"]],
    ["t", ["a", "b"], { waitlist: true }],
    ["t", ["a"], { waitlist: 1 as unknown as boolean }],
    ["t", ["a"], { quantity: 2, minQuantity: 3 }],
  ];
  for (const [tour, sales, options] of claims) {
    await assert.rejects(client.claimBest(tour, sales, "{c}1", options), {
      code: "invalid_request",
    });
  }
});
