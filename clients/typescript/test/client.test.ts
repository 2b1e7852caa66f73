import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { computeMinBatchSize, IMMEDIATE_BATCH_COUNT } from "../src/call_queue.js";
import { HEDGE_DELAY_MS } from "../src/gateways.js";
import { Gateway, Health, MIN_PROBE_TIMEOUT_MS } from "../src/health.js";
import { ApiError, type ClaimResult, Client, ClosedError } from "../src/index.js";
import { createFixture } from "./mock_gateway.js";

async function expectSeat(call: Promise<ClaimResult>, seat: number): Promise<void> {
  assert.deepEqual(await call, { status: "granted", seat, quantity: 1, seats: [seat] });
}

function expectUnknownOutcome(call: Promise<ClaimResult>, key: string, cause: unknown) {
  return assert.rejects(call, { name: "UnknownOutcomeError", sale: "sale", key, cause });
}

test("the minimum batch size doubles with the batches in flight", () => {
  assert.deepEqual(
    [0, 3, 4, 6, 12, 13, 2000].map(computeMinBatchSize),
    [1, 1, 2, 8, 512, 1000, 1000],
  );
});

test("concurrent calls share batches and get their own results", async (context) => {
  const { client, serveRequests } = await createFixture(context, 2);
  const sizes = new Set<number>();
  serveRequests((request) => {
    sizes.add(request.keys.length);
    request.grantSeats();
  });
  const seats = Array.from({ length: 2500 }, (_, index) => index + 1);
  await Promise.all(seats.map((seat) => expectSeat(client.claim("sale", String(seat)), seat)));
  assert.deepEqual(sizes, new Set([1000, 500]));
});

test("unanswered batches do not block later calls", async (context) => {
  const { client, receiveRequest, serveRequests } = await createFixture(context);
  for (let index = 0; index < IMMEDIATE_BATCH_COUNT; index++) {
    client.claim("sale", "stalled").catch(() => undefined);
    await receiveRequest();
  }
  serveRequests((request) => request.keys[0] === "stalled" || request.grantSeats());
  await expectSeat(client.claim("sale", "7"), 7);
});

test("a retry waits, and carries only the unanswered keys", async (context) => {
  // A busy test machine must not make a gateway count as silent.
  context.mock.method(Gateway.prototype, "computeProbeTimeoutMs", () => Infinity);
  const { client, receiveRequest } = await createFixture(context, 2);
  const [first, second] = [client.claim("sale", "1"), client.claim("sale", "2")];
  const request = await receiveRequest();
  const replyTime = performance.now();
  request.sendReply(200, {
    results: [[0, 1], [1]],
    outcomes: [
      { code: "granted", quantity: 1 },
      { code: "overloaded", retry_after_ms: 201 },
    ],
  });
  await expectSeat(first, 1);
  const retry = await receiveRequest();
  assert.deepEqual([retry.keys, performance.now() - replyTime >= 200], [["2"], true]);
  retry.grantSeats();
  await expectSeat(second, 2);
});

for (const [status, body] of [
  [429, '{"code":"overloaded"}'],
  [503, '{"code":"unavailable"}'],
  [500, "<html>"],
  [502, ""],
  [200, "<html>"],
  [200, '{"results":[],"outcomes":[]}'],
  [200, '{"results":[[1]],"outcomes":[{"code":"sold_out"}]}'],
] as const) {
  test(`the reply ${status} ${body} is retried`, async (context) => {
    const { client, receiveRequest } = await createFixture(context);
    const call = client.claim("sale", "1");
    (await receiveRequest()).sendReply(status, body);
    (await receiveRequest()).grantSeats();
    await expectSeat(call, 1);
  });
}

for (const [status, body] of [
  [507, { code: "memory_full" }],
  [200, { results: [[0]], outcomes: [{ code: "memory_full" }] }],
] as const) {
  test(`${status} memory_full is an unknown outcome without a retry`, async (context) => {
    const { client, receiveRequest } = await createFixture(context);
    const call = client.claim("sale", "1");
    (await receiveRequest()).sendReply(status, body);
    await expectUnknownOutcome(call, "1", new ApiError("memory_full"));
  });
}

for (const [status, body, code] of [
  [401, { code: "unauthorized" }, "unauthorized"],
  [500, { code: "data_loss" }, "data_loss"],
  [200, { results: [[0]], outcomes: [{ code: "data_loss" }] }, "data_loss"],
] as const) {
  test(`${status} ${code} after an unknown attempt stays unknown`, async (context) => {
    const { client, receiveRequest } = await createFixture(context);
    const first = client.claim("sale", "1");
    (await receiveRequest()).sendReply(status, body);
    await assert.rejects(first, new ApiError(code));

    const second = client.claim("sale", "1");
    (await receiveRequest()).sendReply(504, "");
    (await receiveRequest()).sendReply(status, body);
    await expectUnknownOutcome(second, "1", new ApiError(code));
  });
}

test("not_open after an unknown attempt stays unknown", async (context) => {
  const body = { results: [[0]], outcomes: [{ code: "not_open" }] };
  const { client, receiveRequest } = await createFixture(context);
  const first = client.claim("sale", "1");
  (await receiveRequest()).sendReply(200, body);
  assert.equal((await first).status, "not_open");

  const second = client.claim("sale", "1");
  (await receiveRequest()).sendReply(504, "");
  (await receiveRequest()).sendReply(200, body);
  await expectUnknownOutcome(second, "1", new ApiError("not_open"));
});

test("retries end at retryTimeoutMs", async (context) => {
  const { client, serveRequests } = await createFixture(context, 1, { retryTimeoutMs: 200 });
  serveRequests((request) => request.sendReply(503, { code: "unavailable" }));
  await assert.rejects(client.claim("sale", "1"), { name: "UnknownOutcomeError", key: "1" });
});

test("a call that is cancelled in the queue is never sent", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const controller = new AbortController();
  const cancelled = client.claim("sale", "1", controller);
  client.claim("sale", "2").catch(() => undefined);
  controller.abort();
  await assert.rejects(cancelled, { name: "AbortError" });
  assert.deepEqual((await receiveRequest()).keys, ["2"]);
});

test("the seat of a cancelled call is reported", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const controller = new AbortController();
  const call = client.claim("sale", "5", controller);
  const request = await receiveRequest();
  controller.abort("the customer left");
  await expectUnknownOutcome(call, "5", "the customer left");
  request.grantSeats();
  assert.match(String(await once(process, "warning")), /key "5" in sale "sale" got .*"seat":5/);
});

test("close ends calls and subscriptions", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const [call, event] = [client.claim("sale", "1"), client.subscribe("sale").next()];
  await Promise.all([receiveRequest(), receiveRequest()]);
  client.close();
  await Promise.all([
    expectUnknownOutcome(call, "1", new ClosedError()),
    assert.rejects(event, ClosedError),
    assert.rejects(client.claim("sale", "2"), ClosedError),
  ]);
});

for (const probeStatus of [0, 503]) {
  test(`a gateway whose probes get ${probeStatus} is left until it is ready`, async (context) => {
    const { client, gateways, serveRequests } = await createFixture(context, 2);
    const [failed] = gateways;
    assert(failed);
    failed.probeStatus = probeStatus;
    // A busy test machine must not make the other gateway count as silent.
    const { port } = failed.server.address() as AddressInfo;
    context.mock.method(Gateway.prototype, "computeProbeTimeoutMs", function (this: Gateway) {
      return this.url.endsWith(`:${port}`) ? MIN_PROBE_TIMEOUT_MS : Infinity;
    });
    let requestCount = 0;
    serveRequests((request) => {
      requestCount += Number(request.gateway === failed);
      if (request.gateway.probeStatus === 200) {
        request.grantSeats();
      }
    });
    for (let seat = 1; seat <= 20; seat++) {
      await expectSeat(client.claim("sale", String(seat)), seat);
    }
    assert.equal(requestCount, 1);

    failed.probeStatus = 200;
    failed.server.closeAllConnections();
    for (; requestCount < 2; await sleep(5)) {
      await expectSeat(client.claim("sale", "1"), 1);
    }
  });
}

test("a gateway that refuses at once is avoided", async (context) => {
  const { client, gateways, serveRequests } = await createFixture(context, 2);
  const [failed] = gateways;
  assert(failed);
  failed.probeStatus = 503;
  context.mock.method(Gateway.prototype, "computeProbeTimeoutMs", () => Infinity);
  let refusalCount = 0;
  serveRequests((request) => {
    if (request.gateway === failed) {
      refusalCount++;
      const outcomes = [{ code: "unavailable", retry_after_ms: 300 }];
      request.sendReply(200, { results: [[0]], outcomes });
    } else {
      request.grantSeats();
    }
  });
  for (let seat = 1; seat <= 10; seat++) {
    await expectSeat(client.claim("sale", String(seat)), seat);
  }
  assert.equal(refusalCount, 1);
});

test("a responsive gateway causes no copy before the hedge delay", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const startTime = performance.now();
  const call = client.claim("sale", "1");
  await receiveRequest();
  (await receiveRequest()).grantSeats();
  await expectSeat(call, 1);
  assert(performance.now() - startTime >= HEDGE_DELAY_MS);
});

test("the probe timeout follows the latency", () => {
  const gateway = new Gateway("", "");
  let now = 0;
  /** Returns the health just before the last reply. */
  function runProbes(count: number, latencyMs: number): Health {
    assert(gateway.beginProbe(now, 0));
    const health = gateway.getHealth((now += latencyMs));
    gateway.endProbe(now, { statusCode: 200 });
    return count === 1 ? health : runProbes(count - 1, latencyMs);
  }
  const healths = [runProbes(1, 1), runProbes(1, 200), runProbes(6, 200), runProbes(30, 1)];
  assert.deepEqual(healths, [Health.Ready, Health.Silent, Health.Ready, Health.Ready]);
  assert.equal(gateway.computeProbeTimeoutMs(), MIN_PROBE_TIMEOUT_MS);
});

test("invalid arguments are not sent", async (context) => {
  const { client, serveRequests } = await createFixture(context);
  serveRequests((request) => request.grantSeats());
  const refusal = { name: "ApiError", code: "invalid_request" };
  const keys = ["", ".", "..", "a\n", "é", "a".repeat(256), 7 as unknown as string];
  const times = ["", "2030-02-30T00:00:00Z", "2030-01-01", "1969-01-01T00:00:00Z"];
  const calls = [
    ...keys.map((key) => client.claim("sale", key)),
    ...[0, 1.5, 1001].map((quantity) => client.claim("sale", "key", { quantity })),
    ...times.map((time) => client.confirm("sale", "key", time)),
    client.confirm("sale", "key", ["2030-01-01T00:00:00Z"] as unknown as string),
    client.lookup("a/b", "key"),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, refusal)));
  assert.throws(() => new Client({ gateways: ["gateway-0:7400"], token: "token" }), refusal);
  assert.throws(() => new Client({ gateways: ["http://127.0.0.1"], token: "" }), refusal);
});

test("a subscription omits the events that a reconnection repeats", async (context) => {
  const { client, serveRequests } = await createFixture(context);
  const alarm = 'event: sold_out\ndata: {}\n\nevent: offered\ndata: {"through_position":2}\n\n';
  const streams = [
    `: state open\n\n:\n\n${alarm}`,
    `: state sold_out\n\n${alarm}event: deleted\ndata: {}\n\n`,
  ];
  serveRequests((request) => request.sendReply(200, streams.shift() ?? ""));
  const types = [];
  for await (const event of client.subscribe("sale")) {
    types.push(event.type);
  }
  assert.deepEqual(types, ["open", "sold_out", "offered", "deleted"]);
});
