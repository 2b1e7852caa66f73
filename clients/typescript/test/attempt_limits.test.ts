import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { MAX_ATTEMPT_COUNT } from "../src/attempt_limits.js";
import { HEDGE_DELAY_MS } from "../src/gateways.js";
import { ATTEMPT_TIMEOUT_MS, Transport } from "../src/transport.js";
import { createFixture, type MockRequest } from "./mock_gateway.js";

test("a backlog of voids is limited, and delays no claim", async (context) => {
  const { client, serveRequests } = await createFixture(context);
  const stalledVoids: MockRequest[] = [];
  let isStalled = true;
  serveRequests((request) => {
    if (request.keys.length > 0) {
      request.grantSeats();
    } else if (isStalled) {
      stalledVoids.push(request);
    } else {
      request.sendReply(200, { sale: "sale" });
    }
  });
  const sendRequest = context.mock.method(Transport.prototype, "sendRequest");
  const startTime = performance.now();
  const voids = Array.from({ length: 4 * MAX_ATTEMPT_COUNT }, (_, index) =>
    client.void("sale", String(index)),
  );
  const controller = new AbortController();
  const cancelled = client.void("sale", "cancelled", controller);
  controller.abort();
  await assert.rejects(cancelled, { name: "AbortError" });
  assert.equal((await client.claim("sale", "7")).status, "granted");

  // Copies of one void have the same path. Only a timeout lets a further void start.
  const paths = new Set(sendRequest.mock.calls.map((call) => call.arguments[1].path));
  const voidCount = [...paths].filter((path) => path.endsWith("/void")).length;
  assert(voidCount === MAX_ATTEMPT_COUNT || performance.now() - startTime >= ATTEMPT_TIMEOUT_MS);
  isStalled = false;
  for (const request of stalledVoids) {
    request.sendReply(200, { sale: "sale" });
  }
  assert((await Promise.all(voids)).every(({ status }) => status === "voided"));
});

test("stalled operations delay no confirmation", async (context) => {
  const { client, serveRequests } = await createFixture(context);
  const startTime = performance.now();
  for (let count = 0; count < MAX_ATTEMPT_COUNT; count++) {
    for (const operation of ["claim", "release", "lookup", "void"] as const) {
      client[operation]("sale", "stalled").catch(() => undefined);
    }
    client.read("sale").catch(() => undefined);
  }
  let attemptCount = 0;
  serveRequests((request) => {
    if (request.keys[0] === "7" && ++attemptCount === 1) {
      request.sendReply(503, { code: "unavailable" });
    } else if (request.keys[0] === "7") {
      request.sendReply(200, { results: [[0]], outcomes: [{ code: "confirmed" }] });
    }
  });
  assert.equal((await client.confirm("sale", "7", "2030-01-01T00:00:00Z")).status, "confirmed");
  assert(performance.now() - startTime < ATTEMPT_TIMEOUT_MS);
});

test("subscriptions that open together are limited", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const startTime = performance.now();
  for (let index = 0; index <= MAX_ATTEMPT_COUNT; index++) {
    client
      .subscribe("sale")
      .next()
      .catch(() => undefined);
  }
  for (let index = 0; index <= MAX_ATTEMPT_COUNT; index++) {
    await receiveRequest();
  }
  // The last request is a copy. A timer counts from the start of its iteration of the event loop.
  assert(performance.now() - startTime >= HEDGE_DELAY_MS / 2);
});

test(
  "a stream with heartbeats outlasts unanswered probes",
  { timeout: 20_000 },
  async (context) => {
    const { client, receiveRequest } = await createFixture(context, 2);
    const event = client.subscribe("sale").next();
    const { gateway, response } = await receiveRequest();
    gateway.probeStatus = 0;
    response.writeHead(200, { "Heartbeat-Interval-Ms": 250 });
    for (let count = 0; count < 30; count++) {
      response.write(":\n\n");
      await sleep(50);
    }
    response.end("event: deleted\ndata: {}\n\n");
    assert.equal((await event).value?.type, "deleted");
  },
);
