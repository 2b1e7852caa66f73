import assert from "node:assert/strict";
import dns, { type LookupAddress } from "node:dns";
import { getEventListeners, once } from "node:events";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { GatewayPool } from "../src/gateways.js";
import { Health } from "../src/health.js";
import { Client } from "../src/index.js";
import { Transport } from "../src/transport.js";
import { createFixture, type MockGateway } from "./mock_gateway.js";

function formatUrl(host: string, gateway: MockGateway | undefined): string {
  return `http://${host}:${(gateway?.server.address() as AddressInfo).port}`;
}

test("a finished call leaves no listener on its signal", async (context) => {
  const { client, serveRequests } = await createFixture(context);
  serveRequests((request) =>
    request.keys.length > 0 ? request.grantSeats() : request.sendReply(200, { sale: "sale" }),
  );
  const { signal } = new AbortController();
  await Promise.all([client.claim("sale", "1", { signal }), client.read("sale", { signal })]);
  assert.deepEqual(getEventListeners(signal, "abort"), []);
});

test("a signal also cancels a call that follows a finished one", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const controller = new AbortController();
  const first = client.claim("sale", "1", controller);
  (await receiveRequest()).grantSeats();
  await first;
  const second = client.claim("sale", "2", controller);
  controller.abort();
  await assert.rejects(second, { name: "AbortError" });
});

test("the search for a healthier gateway finds one that has recovered", async (context) => {
  const { gateways } = await createFixture(context);
  const transport = new Transport("token", undefined);
  context.after(() => transport.close());
  const pool = new GatewayPool(
    [formatUrl("127.0.0.1", gateways[0])],
    transport,
    new AbortController().signal,
  );
  pool.selectGateway().observedHealth = Health.Unreachable;
  for (
    const deadline = performance.now() + 10_000;
    pool.getBestHealth() !== Health.Ready;
    await sleep(5)
  ) {
    assert(performance.now() < deadline, "the gateway is still unreachable");
  }
});

test("one slow lookup serves later attempts and connections", async (context) => {
  const { gateways, receiveRequest, serveRequests } = await createFixture(context);
  type Callback = (error: null, addresses: LookupAddress[]) => void;
  const callbacks: Callback[] = [];
  context.mock.method(dns, "lookup", (_host: string, _options: object, callback: Callback) =>
    callbacks.push(callback),
  );
  const client = new Client({
    gateways: [formatUrl("gateway.test", gateways[0])],
    token: "token",
    retryTimeoutMs: 10_000,
  });
  context.after(() => client.close());
  // The connection that started the first lookup is closed before its result.
  await assert.rejects(client.read("sale", { signal: AbortSignal.timeout(50) }));
  const call = client.claim("sale", "1");
  await sleep(50);
  assert.equal(callbacks.length, 1);
  callbacks[0]?.(null, [{ address: "127.0.0.1", family: 4 }]);
  await receiveRequest();
  // The retry needs a new connection, whose lookup never ends.
  serveRequests((request) => request.grantSeats());
  gateways[0]?.server.closeAllConnections();
  assert.equal((await call).status, "granted");
  assert.equal(callbacks.length, 2);
});

test("a subscription infers a resumption only from its stream", async (context) => {
  const { client, serveRequests } = await createFixture(context);
  const alarm = ': state sold_out\n\nevent: sold_out\ndata: {"state":"sold_out"}\n\n';
  const pause = "event: holds_paused\ndata: {}\n\n:\n\n";
  // The second stream fails before it has reported the pause.
  const streams = [
    alarm + pause,
    alarm,
    alarm + pause,
    `${alarm}:\n\n:\n\nevent: deleted\ndata: {}\n\n`,
  ];
  serveRequests((request) => {
    const isStream = request.response.req.url === "/v1/sales/sale/events";
    request.sendReply(200, isStream ? (streams.shift() ?? "") : { sale: "sale" });
  });
  const types = [];
  for await (const event of client.subscribe("sale")) {
    types.push(event.type);
  }
  assert.deepEqual(types, ["sold_out", "holds_paused", "holds_resumed", "deleted"]);
});

test(
  "a subscription leaves a stream without heartbeats although probes succeed",
  { timeout: 10_000 },
  async (context) => {
    const { client, receiveRequest } = await createFixture(context);
    const event = client.subscribe("sale").next();
    (await receiveRequest()).response
      .writeHead(200, { "Heartbeat-Interval-Ms": 250 })
      .flushHeaders();
    (await receiveRequest()).sendReply(200, "event: deleted\ndata: {}\n\n");
    assert.equal((await event).value?.type, "deleted");
  },
);

test(
  "a subscription keeps a stream with a longer heartbeat interval",
  { timeout: 10_000 },
  async (context) => {
    const { client, receiveRequest } = await createFixture(context);
    const event = client.subscribe("sale").next();
    const { response } = await receiveRequest();
    response.writeHead(200, { "Heartbeat-Interval-Ms": 15_000 }).flushHeaders();
    setTimeout(() => response.end("event: deleted\ndata: {}\n\n"), 1500);
    assert.equal((await event).value?.type, "deleted");
  },
);

test(
  "a subscription probes the process of a stream without short heartbeats",
  { timeout: 10_000 },
  async (context) => {
    const { client, receiveRequest } = await createFixture(context);
    const event = client.subscribe("sale").next();
    (await receiveRequest()).response.writeHead(200, { "Gateway-Instance": "own" }).flushHeaders();
    const ports = [];
    for (const instance of ["other", "own", "own"]) {
      const { response } = await receiveRequest();
      assert.equal(response.req.url, "/v1/instance");
      ports.push(response.req.socket.remotePort);
      response.writeHead(200, { "Gateway-Instance": instance }).end();
    }
    assert.deepEqual([ports[0] === ports[1], ports[1] === ports[2]], [false, true]);
    assert.equal((await receiveRequest()).response.req.url, "/v1/instance");
    (await receiveRequest()).sendReply(200, "event: deleted\ndata: {}\n\n");
    assert.equal((await event).value?.type, "deleted");
  },
);

test(
  "a subscription sends copies of an unanswered request",
  { timeout: 10_000 },
  async (context) => {
    const { client, receiveRequest } = await createFixture(context);
    const event = client.subscribe("sale").next();
    const first = await receiveRequest();
    await receiveRequest();
    // The first request is still in flight, which it would not be before a retry.
    first.sendReply(200, "event: deleted\ndata: {}\n\n");
    assert.equal((await event).value?.type, "deleted");
  },
);

test("a lost connection is retried with rejectUnauthorized: false", async (context) => {
  // A pre-shared key leaves the server without a certificate that could be verified.
  const psk = Buffer.alloc(32, 1);
  const options = { ciphers: "PSK+HIGH", maxVersion: "TLSv1.2" } as const;
  let requestCount = 0;
  const server = createServer({ ...options, pskCallback: () => psk }, (message, response) => {
    if (message.url === "/readyz/gateway" || ++requestCount === 1) {
      message.socket.destroy();
    } else {
      response.end('{"sale":"sale"}');
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({
    gateways: [`https://127.0.0.1:${(server.address() as AddressInfo).port}`],
    token: "token",
    tls: { ...options, rejectUnauthorized: false, pskCallback: () => ({ psk, identity: "test" }) },
  });
  context.after(() => {
    client.close();
    server.close();
  });
  assert.equal((await client.read("sale")).sale, "sale");
});
