import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { ApiError } from "../src/index.js";
import { createFixture } from "./mock_gateway.js";

function createBatchReply(outcome: object) {
  return { results: [[0]], outcomes: [outcome] };
}

/** Answers the first attempt with 504, and the second as given. */
async function callAfterUnknownAttempt(
  context: TestContext,
  operation: "claim" | "release" | "lookup" | "void",
  status: number,
  body: object,
) {
  const { client, receiveRequest } = await createFixture(context);
  const call = client[operation]("sale", "1");
  (await receiveRequest()).sendReply(504, "");
  (await receiveRequest()).sendReply(status, body);
  return call;
}

for (const [operation, status, body, code] of [
  ["claim", 404, { code: "unknown_sale" }, "unknown_sale"],
  ["claim", 200, createBatchReply({ code: "unknown_sale" }), "unknown_sale"],
  ["release", 200, createBatchReply({ code: "no_seat", final: false }), "no_seat"],
  ["release", 200, createBatchReply({ code: "no_holds" }), "no_holds"],
  ["void", 409, { code: "too_many_voids" }, "too_many_voids"],
] as const) {
  test(`${status} ${code} for a ${operation} with a pending attempt is unknown`, (context) =>
    assert.rejects(callAfterUnknownAttempt(context, operation, status, body), {
      name: "UnknownOutcomeError",
      cause: new ApiError(code),
    }));
}

for (const [operation, outcome] of [
  ["claim", { code: "sold_out" }],
  ["release", { code: "no_seat", final: true }],
  ["lookup", { code: "no_seat", final: false }],
] as const) {
  test(`a conclusive ${outcome.code} for a ${operation} is a result`, async (context) => {
    const result = await callAfterUnknownAttempt(
      context,
      operation,
      200,
      createBatchReply(outcome),
    );
    assert.equal(result.status, outcome.code);
  });
}

for (const answeredIndex of [0, 1]) {
  test(`a copy omits cancelled calls, and copy ${answeredIndex} answers`, async (context) => {
    const config = { onAbandonedClaim: () => undefined };
    const { client, receiveRequest } = await createFixture(context, 1, config);
    const controller = new AbortController();
    const [cancelled, call] = [client.claim("sale", "1", controller), client.claim("sale", "2")];
    const first = await receiveRequest();
    controller.abort();
    await assert.rejects(cancelled, { name: "UnknownOutcomeError" });
    const second = await receiveRequest();
    assert.deepEqual(second.keys, ["2"]);
    // Each reply's indexes are those of its own copy.
    [first, second][answeredIndex]?.grantSeats();
    assert.deepEqual(await call, { status: "granted", seat: 2, quantity: 1, seats: [2] });
  });
}
