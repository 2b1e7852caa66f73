import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { AbortScope } from "../src/cancellation.js";
import { followSale } from "../src/events.js";
import { Health } from "../src/health.js";
import {
  MAX_PROMOTED_STREAM_COUNT,
  MAX_SHORT_HEARTBEAT_STREAM_COUNT,
  type MonitoredStream,
  PROMOTION,
  SILENCE,
} from "../src/stream_monitor.js";
import { createFixture, createPool } from "./mock_gateway.js";

test(
  "streams beyond the limit share the heartbeats of their process",
  { timeout: 10_000 },
  async (context) => {
    const { gateways, receiveRequest } = await createFixture(context);
    const pool = createPool(context, gateways);
    const addStream = (instance: string) => {
      const scope = new AbortScope();
      pool.streams.recordShortHeartbeats({ scope, instance, hasShortHeartbeats: false });
      return scope;
    };
    const [first, second, finished] = [addStream("a"), addStream("a"), addStream("b")];
    addStream("b");
    for (let count = 4; count < MAX_SHORT_HEARTBEAT_STREAM_COUNT; count++) {
      addStream("c");
    }

    const responses: ServerResponse[] = [];
    const subscriptions: ReturnType<typeof followSale>[] = [];
    for (const instance of ["a", "b"]) {
      const events = followSale(pool, "sale");
      const state = events.next();
      const { response } = await receiveRequest();
      assert.equal(response.req.headers["heartbeat-interval-ms"], "2000");
      response.writeHead(200, { "Heartbeat-Interval-Ms": 2000, "Gateway-Instance": instance });
      response.write(": state open\n\n");
      await state;
      responses.push(response);
      subscriptions.push(events);
    }
    const [silentResponse, otherResponse] = responses as [ServerResponse, ServerResponse];
    const expectEvent = async (index: number, type: string) => {
      responses[index]?.write(`event: ${type}\ndata: {}\n\n`);
      assert.equal((await subscriptions[index]?.next())?.value?.type, type);
    };

    first.abort(SILENCE);
    finished.abort();
    await expectEvent(0, "paused");
    // No timer of the stream runs while its consumer has an event.
    second.abort(SILENCE);
    await once(silentResponse, "close");
    await expectEvent(1, "paused");
    assert.equal(otherResponse.closed, false);
  },
);

/** Returns a client's pool whose streams with short heartbeats are at their limit, all at "full". */
async function createFullPool(context: TestContext, gatewayCount = 1) {
  const { gateways, serveRequests } = await createFixture(context, gatewayCount);
  const pool = createPool(context, gateways);
  const createStream = (instance: string): MonitoredStream => {
    const scope = new AbortScope();
    context.after(() => scope.abort());
    return { scope, instance, hasShortHeartbeats: false };
  };
  const addShortStreams = (count: number, instance: string) =>
    Array.from({ length: count }, () => {
      const stream = createStream(instance);
      pool.streams.recordShortHeartbeats(stream);
      return stream;
    });
  const target = pool.selectGateway();
  const addOtherStream = (instance: string, fields: Partial<MonitoredStream>) => {
    const stream = { ...createStream(instance), ...fields };
    pool.streams.watchStream(target, stream);
    return stream.scope;
  };
  addShortStreams(MAX_SHORT_HEARTBEAT_STREAM_COUNT, "full");
  return { pool, serveRequests, addShortStreams, addOtherStream };
}

test("only a silent end of the last short stream ends its process's others", async (context) => {
  const { addShortStreams, addOtherStream } = await createFullPool(context);
  for (const reason of [undefined, SILENCE]) {
    const other = addOtherStream("a", {});
    addShortStreams(1, "a").forEach(({ scope }) => scope.abort(reason));
    assert.equal(other.signal.aborted, reason === SILENCE);
  }
});

test(
  "a process without short heartbeats gets them by a reconnection",
  { timeout: 20_000 },
  async (context) => {
    const { pool, serveRequests } = await createFullPool(context, 2);
    // An overdue probe would also end the stream.
    context.mock.method(pool, "checkHealth", () => Health.Ready);
    const usedGateways = new Set();
    serveRequests(({ gateway, response }) => {
      usedGateways.add(gateway);
      if (response.req.headers["heartbeat-interval-ms"] === "250") {
        response.end("event: deleted\ndata: {}\n\n");
      } else {
        response
          .writeHead(200, { "Heartbeat-Interval-Ms": 2000, "Gateway-Instance": "a" })
          .flushHeaders();
      }
    });
    const event = followSale(pool, "sale").next();
    assert.equal((await event).value?.type, "deleted");
    assert.equal(usedGateways.size, 1);
  },
);

test(
  "a stream whose consumer holds an event stands in for no other",
  { timeout: 20_000 },
  async (context) => {
    const { gateways, serveRequests } = await createFixture(context);
    const pool = createPool(context, gateways);
    serveRequests(({ response }) => {
      response.writeHead(200, { "Heartbeat-Interval-Ms": 250, "Gateway-Instance": "a" });
      response.write(": state open\n\n");
    });
    const [held, silent] = [followSale(pool, "sale"), followSale(pool, "sale")];
    context.after(() => held.return());
    await held.next();
    await silent.next();
    const scope = new AbortScope();
    context.after(() => scope.abort());
    pool.streams.watchStream(pool.selectGateway(), {
      scope,
      instance: "a",
      hasShortHeartbeats: true,
    });
    silent.next().catch(() => undefined);
    await once(scope.signal, "abort");
  },
);

test(
  "a promotion needs a read stream, a free reserve and a gateway that grants intervals",
  { timeout: 20_000 },
  async (context) => {
    const { addShortStreams, addOtherStream } = await createFullPool(context);
    const reserve = addShortStreams(MAX_PROMOTED_STREAM_COUNT, "full");
    const covered = addOtherStream("full", { hasLongHeartbeats: true });
    const candidate = addOtherStream("a", { hasLongHeartbeats: true });
    const held = addOtherStream("a", { hasLongHeartbeats: true, readPauseTime: -Infinity });
    const listPromotions = () =>
      [covered, candidate, held].map(({ signal }) => signal.reason === PROMOTION);
    await sleep(150);
    assert.deepEqual(listPromotions(), [false, false, false]);

    const refused = addOtherStream("b", { hasDefaultHeartbeats: true });
    reserve[0]?.scope.abort();
    await sleep(150);
    assert.deepEqual(listPromotions(), [false, false, false]);

    refused.abort();
    await once(candidate.signal, "abort");
    assert.deepEqual(listPromotions(), [false, true, false]);
  },
);

test(
  "an overdue probe ends no stream of a process whose consumers are all busy",
  { timeout: 20_000 },
  async (context) => {
    const { pool, addShortStreams, addOtherStream } = await createFullPool(context, 2);
    context.mock.method(pool, "checkHealth", () => Health.Silent);
    const readPauseTime = -Infinity;
    Object.assign(addShortStreams(1, "a")[0] ?? {}, { readPauseTime });
    const held = addOtherStream("a", { hasLongHeartbeats: true, readPauseTime });
    const withoutHeartbeats = addOtherStream("b", { hasDefaultHeartbeats: true });
    await once(withoutHeartbeats.signal, "abort");
    assert.equal(held.signal.aborted, false);
  },
);
