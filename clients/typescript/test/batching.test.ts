import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";

import { MAX_ATTEMPT_COUNT } from "../src/attempt_limits.js";
import { BatchSender, MAX_BATCH_SIZE } from "../src/batch_sender.js";
import { Call } from "../src/call.js";
import { CallQueue, IMMEDIATE_BATCH_COUNT, MAX_QUEUE_DELAY_MS } from "../src/call_queue.js";
import { Gateway } from "../src/health.js";
import { ApiError, ClosedError } from "../src/index.js";
import { RETRY_TICK_INTERVAL_MS, RetrySchedule } from "../src/retry_schedule.js";
import { ATTEMPT_TIMEOUT_MS } from "../src/transport.js";
import { createFixture, createPool, type MockRequest } from "./mock_gateway.js";

const ignoreValue = () => undefined;

function createCall(key: string): Call {
  return new Call({ sale: "sale", key }, ignoreValue, ignoreValue);
}

test("calls of different sales share a batch, but no error", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const sales = ["a", "deleted", "a/b", "full", "b"];
  const results = Promise.all(
    sales.map((sale) =>
      client.claim(sale, "key").then(
        (claim) => claim.status === "granted" && claim.seat,
        (error: ApiError) => error.code ?? error.name,
      ),
    ),
  );
  const request = await receiveRequest();
  assert.deepEqual(
    [request.response.req.url, request.sales],
    ["/v1/batch/claim", ["a", "deleted", "full", "b"]],
  );
  request.sendReply(200, {
    results: [[0, 5], [1], [2], [0, 7]],
    outcomes: [{ code: "granted", quantity: 1 }, { code: "unknown_sale" }, { code: "memory_full" }],
  });
  assert.deepEqual(await results, [5, "unknown_sale", "invalid_request", "UnknownOutcomeError", 7]);
});

test("no number of unanswered batches delays another", async (context) => {
  const { gateways, receiveRequest } = await createFixture(context);
  const sender = new BatchSender("claim", createPool(context, gateways), 30_000, ignoreValue);
  const startTime = performance.now();
  const keys = new Set(Array.from({ length: 4 * MAX_ATTEMPT_COUNT }, (_, index) => String(index)));
  keys.forEach((key) => void sender.sendBatch([createCall(key)]));
  while (keys.size > 0) {
    keys.delete((await receiveRequest()).keys.join());
  }
  assert(performance.now() - startTime < ATTEMPT_TIMEOUT_MS);
});

test("calls merge for a bounded time while many batches are unanswered", async () => {
  const batchSizes: number[] = [];
  const sendBatch = (calls: Call[]) => new Promise<void>(() => batchSizes.push(calls.length));
  const queue = new CallQueue({ sendBatch } as BatchSender);
  const submitCalls = async (count: number, waitMs: number) => {
    for (let index = 0; index < count; index++) {
      void queue.submitCall({ sale: "sale", key: "key" });
    }
    await setImmediate();
    await (waitMs > 0 ? sleep(waitMs).then(() => setImmediate()) : undefined);
  };
  await submitCalls(MAX_ATTEMPT_COUNT * MAX_BATCH_SIZE, MAX_QUEUE_DELAY_MS);
  const startTime = performance.now();
  for (let count = 0; count < 3; count++) {
    await submitCalls(1, 0);
  }
  const hasSlotExpired = performance.now() - startTime >= MAX_QUEUE_DELAY_MS - 1;
  await submitCalls(0, MAX_QUEUE_DELAY_MS);
  assert(hasSlotExpired || batchSizes.slice(MAX_ATTEMPT_COUNT).join() === "1,2");
});

test("the retries of separate batches merge", async (context) => {
  const { client, receiveRequest, serveRequests } = await createFixture(context);
  const calls = [];
  const requests: MockRequest[] = [];
  for (let seat = 1; seat <= IMMEDIATE_BATCH_COUNT; seat++) {
    calls.push(client.claim(String(seat), String(seat)));
    requests.push(await receiveRequest());
  }
  const startTime = performance.now();
  requests.forEach((request) => request.sendReply(503, { code: "unavailable" }));
  let retryCount = 0;
  serveRequests((request) => {
    retryCount++;
    request.grantSeats();
  });
  await Promise.all(calls);
  // A tick whose timer fires between two failures is used twice.
  assert(retryCount <= (performance.now() - startTime) / RETRY_TICK_INTERVAL_MS + 2);
});

test("only retries beyond one batch per tick need a permit", async (context) => {
  const { gateways, receiveRequest } = await createFixture(context);
  const pool = createPool(context, gateways);
  for (let count = 0; count < MAX_ATTEMPT_COUNT; count++) {
    await pool.attemptLimits.claim.acquirePermit(pool.lifetime);
  }
  const calls = Array.from({ length: MAX_BATCH_SIZE + 1 }, (_, index) => createCall(String(index)));
  new BatchSender("claim", pool, 30_000, ignoreValue).sendRetries([...calls]);
  const request = await receiveRequest();
  assert.deepEqual([request.keys.length, calls[0]?.state], [1, "queued"]);
  request.grantSeats();
  pool.attemptLimits.claim.releasePermit();
  assert.equal((await receiveRequest()).keys.length, MAX_BATCH_SIZE);
});

test("the delay of a retry is within its range", (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const lifetime = new AbortController();
  const schedule = new RetrySchedule(lifetime.signal, ignoreValue);
  const startTimer = context.mock.method(globalThis, "setTimeout");
  now = 7;
  for (let count = 0; count < 1000; count++) {
    schedule.scheduleRetry(createCall("1"), 10, 300);
  }
  lifetime.abort();
  const delaysMs = startTimer.mock.calls.map((call) => Number(call.arguments[1]));
  assert.deepEqual(
    [delaysMs.length, Math.min(...delaysMs), Math.max(...delaysMs)],
    [20, 343, 1293],
  );
});

test("merged retries each avoid their failed gateway", async (context) => {
  context.mock.method(Gateway.prototype, "computeProbeTimeoutMs", () => Infinity);
  const { gateways, receiveRequest } = await createFixture(context, 2);
  const pool = createPool(context, gateways);
  const first = pool.selectGateway();
  const second = pool.selectGateway(first);
  const calls = [first, second, first].map((gateway, index) => {
    const call = createCall(String(index));
    call.recordFailure(gateway, "refused", performance.now() + 30_000);
    return call;
  });
  void new BatchSender("claim", pool, 30_000, ignoreValue).sendBatch(calls, first);
  const requests = [await receiveRequest(), await receiveRequest()];
  assert.deepEqual(
    new Set(
      requests.map(({ response, keys }) => `http://${response.req.headers.host} ${keys.join()}`),
    ),
    new Set([`${second.url} 0,2`, `${first.url} 1`]),
  );
});

test("the retry timeout ends a call during its retry", async (context) => {
  const events = new EventEmitter();
  const { client, receiveRequest } = await createFixture(context, 1, {
    retryTimeoutMs: 700,
    onAbandonedClaim: (_, key) => events.emit("abandoned", key),
  });
  const expected = { name: "UnknownOutcomeError", cause: new ApiError("unavailable") };
  const rejection = assert.rejects(client.claim("sale", "5"), expected);
  (await receiveRequest()).sendReply(503, { code: "unavailable", retry_after_ms: 400 });
  const retry = await receiveRequest();
  await rejection;
  // The batch goes on, since its other calls may have later deadlines.
  retry.grantSeats();
  assert.deepEqual(await once(events, "abandoned"), ["5"]);
});

test("a signal and close end a call that waits for its retry", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const controller = new AbortController();
  const [cancelled, closed] = [client.claim("sale", "1", controller), client.claim("sale", "2")];
  (await receiveRequest()).sendReply(503, { code: "unavailable", retry_after_ms: 600_000 });
  await sleep(50);
  controller.abort("the customer left");
  await assert.rejects(cancelled, { name: "UnknownOutcomeError", cause: "the customer left" });
  client.close();
  await assert.rejects(closed, { name: "UnknownOutcomeError", cause: new ClosedError() });
});
