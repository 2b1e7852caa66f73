import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { Agent } from "node:http";
import { type AddressInfo, connect, type NetConnectOpts, Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Transport } from "../src/transport.js";
import { createFixture } from "./mock_gateway.js";

/** Returns a transport that has a descriptor for only its first connection. */
async function createLimitedTransport(context: TestContext) {
  const { gateways, receiveRequest, serveRequests } = await createFixture(context);
  const url = `http://127.0.0.1:${(gateways[0]?.server.address() as AddressInfo).port}`;
  const events = new EventEmitter();
  let connectionCount = 0;
  const prototype = Agent.prototype as unknown as { createConnection: typeof createConnection };
  function createConnection(options: NetConnectOpts): Socket {
    if (++connectionCount === 1) {
      return connect(options);
    }
    const socket = new Socket().on("close", () => events.emit("refusal"));
    setImmediate(() => socket.destroy(Object.assign(new Error("EMFILE"), { code: "EMFILE" })));
    return Object.assign(socket, { connecting: true });
  }
  context.mock.method(prototype, "createConnection", createConnection);
  const transport = new Transport("token", undefined);
  context.after(() => transport.close());
  const sendRead = (signal = new AbortController().signal) =>
    transport.sendRequest(url, { method: "GET", path: "/" }, signal);
  return {
    receiveRequest,
    serveRequests,
    events,
    sendRead,
    getConnectionCount: () => connectionCount,
  };
}

test("an attempt without a descriptor uses the next idle connection", async (context) => {
  const { receiveRequest, serveRequests, events, sendRead } = await createLimitedTransport(context);
  const first = sendRead();
  const firstRequest = await receiveRequest();
  const second = sendRead();
  await once(events, "refusal");
  serveRequests((request) => request.sendReply(200, {}));
  firstRequest.sendReply(200, {});
  assert.equal((await first).statusCode, 200);
  assert.equal((await second).statusCode, 200);
});

test("only one of the attempts without a descriptor tries new connections", async (context) => {
  const { receiveRequest, events, sendRead, getConnectionCount } =
    await createLimitedTransport(context);
  const controller = new AbortController();
  const attempts = [sendRead(controller.signal)];
  await receiveRequest();
  attempts.push(sendRead(controller.signal));
  await once(events, "refusal");
  await sleep(10);
  const waiterCount = 100;
  for (let count = 0; count < waiterCount; count++) {
    attempts.push(sendRead(controller.signal));
  }
  await sleep(250);
  controller.abort();
  assert((await Promise.all(attempts)).every(({ statusCode }) => statusCode === 0));
  assert(getConnectionCount() < 2 * waiterCount, `${getConnectionCount()} connections`);
});
