import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { Agent } from "node:http";
import { type AddressInfo, connect, type NetConnectOpts, Socket } from "node:net";
import { test } from "node:test";

import { Transport } from "../src/transport.js";
import { createFixture } from "./mock_gateway.js";

test("an attempt without a descriptor uses the next idle connection", async (context) => {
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
  const sendRead = () =>
    transport.sendRequest(url, { method: "GET", path: "/" }, new AbortController().signal);

  const first = sendRead();
  const firstRequest = await receiveRequest();
  const second = sendRead();
  await once(events, "refusal");
  serveRequests((request) => request.sendReply(200, {}));
  firstRequest.sendReply(200, {});
  assert.equal((await first).statusCode, 200);
  assert.equal((await second).statusCode, 200);
});
