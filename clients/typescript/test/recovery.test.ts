import assert from "node:assert/strict";
import dns, { type LookupAddress } from "node:dns";
import { getEventListeners, once } from "node:events";
import type { ServerResponse } from "node:http";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promiseHooks } from "node:v8";

import { AbortScope } from "../src/cancellation.js";
import { HEDGE_DELAY_MS } from "../src/gateways.js";
import { Health } from "../src/health.js";
import { HostResolver } from "../src/host_resolver.js";
import { Client } from "../src/index.js";
import { ATTEMPT_TIMEOUT_MS } from "../src/transport.js";
import { createFixture, createPool, formatUrl } from "./mock_gateway.js";

const DELETION_EVENT = "event: deleted\ndata: {}\n\n";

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
  const pool = createPool(context, gateways);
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

test("a name keeps its addresses until a lookup finds that it does not exist", async (context) => {
  const codes = [undefined, "EAI_AGAIN", "EAI_AGAIN", "ENOTFOUND", "EAI_AGAIN"];
  const { lookUpHost } = new HostResolver();
  const results = [];
  for (const code of codes) {
    type Callback = (error: object | null, addresses?: LookupAddress[]) => void;
    const { mock } = context.mock.method(dns, "lookup", (_: string, __: object, done: Callback) =>
      code ? done({ code }) : done(null, [{ address: "192.0.2.1", family: 4 }]),
    );
    results.push(
      await new Promise((resolve) =>
        lookUpHost("gateway.test", {}, (error, address) => resolve(error?.code ?? address)),
      ),
    );
    mock.restore();
  }
  assert.deepEqual(results, ["192.0.2.1", "192.0.2.1", "192.0.2.1", "ENOTFOUND", "EAI_AGAIN"]);
});

test(
  "a stream with heartbeats ends only if its own process is unready",
  { timeout: 20_000 },
  async (context) => {
    const { gateways } = await createFixture(context, 2);
    const pool = createPool(context, gateways);
    const target = pool.selectGateway();
    const watchStream = (instance: string) => {
      const scope = new AbortScope();
      context.after(() => scope.abort());
      pool.streams.watchStream(target, { scope, instance, hasShortHeartbeats: true });
      return scope.signal;
    };
    const [other, probed] = [watchStream("other"), watchStream("probed")];
    for (const gateway of gateways) {
      gateway.probeStatus = formatUrl("127.0.0.1", gateway) === target.url ? 503 : 200;
    }
    await once(probed, "abort");
    assert.equal(other.aborted, false);
  },
);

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

test("a subscription infers no resumption for a failed sale", async (context) => {
  const { client, serveRequests } = await createFixture(context);
  const streams = [
    "event: holds_paused\ndata: {}\n\n",
    `: state failed\n\nevent: failed\ndata: {}\n\n:\n\n${DELETION_EVENT}`,
  ];
  serveRequests((request) => request.sendReply(200, streams.shift() ?? ""));
  const types = [];
  for await (const event of client.subscribe("sale")) {
    types.push(event.type);
  }
  assert.deepEqual(types, ["holds_paused", "failed", "deleted"]);
});

/** `serveRequests` returns the response on which the subscription must receive the deletion. */
function testSubscription(
  name: string,
  serveRequests: (receiveResponse: () => Promise<ServerResponse>) => Promise<ServerResponse>,
): void {
  test(name, { timeout: 10_000 }, async (context) => {
    const { client, receiveRequest } = await createFixture(context);
    const event = client.subscribe("sale").next();
    (await serveRequests(async () => (await receiveRequest()).response)).end(DELETION_EVENT);
    assert.equal((await event).value?.type, "deleted");
  });
}

function startStream(response: ServerResponse, heartbeatIntervalMs: number): ServerResponse {
  response.writeHead(200, { "Heartbeat-Interval-Ms": heartbeatIntervalMs }).flushHeaders();
  return response;
}

/** Returns the response to the first request, which a retry would have closed. */
async function receiveCopies(receiveResponse: () => Promise<ServerResponse>, copyCount: number) {
  const first = await receiveResponse();
  for (let count = 0; count < copyCount; count++) {
    await receiveResponse();
  }
  return first;
}

testSubscription(
  "a subscription leaves a stream without heartbeats although probes succeed",
  async (receiveResponse) => {
    startStream(await receiveResponse(), 250);
    return receiveResponse();
  },
);

testSubscription(
  "a subscription keeps a stream with a longer heartbeat interval",
  async (receiveResponse) => sleep(1500, startStream(await receiveResponse(), 15_000)),
);

testSubscription(
  "a subscription probes the process of a stream without short heartbeats",
  async (receiveResponse) => {
    (await receiveResponse()).writeHead(200, { "Gateway-Instance": "own" }).flushHeaders();
    const ports = [];
    for (const instance of ["other", "own", "own"]) {
      const response = await receiveResponse();
      assert.equal(response.req.url, "/v1/instance");
      ports.push(response.req.socket.remotePort);
      response.writeHead(200, { "Gateway-Instance": instance }).end();
    }
    assert.deepEqual([ports[0] === ports[1], ports[1] === ports[2]], [false, true]);
    assert.equal((await receiveResponse()).req.url, "/v1/instance");
    return receiveResponse();
  },
);

testSubscription("a subscription sends copies of an unanswered request", (receiveResponse) =>
  receiveCopies(receiveResponse, 1),
);

testSubscription(
  "a reconnection after a silent stream sends more copies",
  async (receiveResponse) => {
    startStream(await receiveResponse(), 250);
    // With one copy for each HEDGE_DELAY_MS, the first request would time out before these arrive.
    return receiveCopies(receiveResponse, ATTEMPT_TIMEOUT_MS / HEDGE_DELAY_MS + 1);
  },
);

testSubscription("repeated heartbeats create no promises", async (receiveResponse) => {
  const heartbeatCount = 200;
  const response = startStream(await receiveResponse(), 250);
  let promiseCount = 0;
  const stopCounting = promiseHooks.onInit(() => promiseCount++) as () => void;
  await new Promise<void>((resolve) => {
    let count = 0;
    const sendHeartbeat = () => {
      response.write(":\n\n");
      setTimeout(++count < heartbeatCount ? sendHeartbeat : resolve, 2);
    };
    sendHeartbeat();
  });
  stopCounting();
  // The start of the stream and the probes create some.
  assert(promiseCount < 5 * heartbeatCount, `${promiseCount} promises`);
  return response;
});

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
