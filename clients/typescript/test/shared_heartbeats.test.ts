import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import { test } from "node:test";

import { AbortScope } from "../src/cancellation.js";
import { followSale } from "../src/events.js";
import { MAX_SHORT_HEARTBEAT_STREAM_COUNT, SILENCE } from "../src/stream_monitor.js";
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
    for (let count = 3; count < MAX_SHORT_HEARTBEAT_STREAM_COUNT; count++) {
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
