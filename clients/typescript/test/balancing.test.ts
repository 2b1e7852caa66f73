import assert from "node:assert/strict";
import dns, { type LookupAddress } from "node:dns";
import { once } from "node:events";
import { createServer, type Server, type ServerResponse } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { test } from "node:test";

import { AbortScope } from "../src/cancellation.js";
import { Health } from "../src/health.js";
import { HostResolver } from "../src/host_resolver.js";
import { Client } from "../src/index.js";
import { createFixture, createPool, formatUrl } from "./mock_gateway.js";

test("a call leaves a connection to an unready gateway behind a ready URL", async (context) => {
  let isFirstUnready = false;
  const earlySockets = new Set<Socket>();
  const server = createServer(({ socket }, response) => {
    if (!isFirstUnready) {
      earlySockets.add(socket);
    }
    response
      .writeHead(isFirstUnready && earlySockets.has(socket) ? 503 : 200)
      .end('{"sale":"sale"}');
  });
  server.keepAliveTimeout = 60_000;
  await once(server.listen(0, "127.0.0.1"), "listening");
  const gateways = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
  const client = new Client({ gateways, token: "token", retryTimeoutMs: 10_000 });
  context.after(() => {
    client.close();
    server.close();
  });
  // With fewer idle connections, a probe and a retry together would need a new one.
  await Promise.all(Array.from({ length: 8 }, () => client.read("sale")));
  isFirstUnready = true;
  assert.equal((await client.read("sale")).sale, "sale");
});

test("connections use each address of the first family", async (context) => {
  const [first, other, second] = ["192.0.2.1", "2001:db8::1", "192.0.2.2"] as const;
  const addresses = [first, other, second].map((address) => ({
    address,
    family: address === other ? 6 : 4,
  }));
  type Callback = (error: null, addresses: LookupAddress[]) => void;
  context.mock.method(dns, "lookup", (_: string, __: object, done: Callback) =>
    done(null, addresses),
  );
  const { lookUpHost } = new HostResolver();
  const results = [];
  for (const all of [false, true, false, false]) {
    results.push(
      await new Promise((resolve) =>
        lookUpHost("gateway.test", { all }, (_, result) =>
          resolve(typeof result === "string" ? result : result.map(({ address }) => address)),
        ),
      ),
    );
  }
  assert.deepEqual(results, [first, [second, first, other], first, second]);
});

function testOutage(name: string, health: Health, startOutage: (server: Server) => void): void {
  test(name, { timeout: 20_000 }, async (context) => {
    const { gateways } = await createFixture(context, 2);
    const pool = createPool(context, gateways);
    const target = pool.selectGateway();
    // No probe names the stream's process.
    context.mock.method(pool, "checkHealth", () => health);
    for (const gateway of gateways) {
      if (formatUrl("127.0.0.1", gateway) === target.url) {
        startOutage(gateway.server);
      }
    }
    const scope = new AbortScope();
    context.after(() => scope.abort());
    pool.streams.watchStream(target, { scope, instance: "other", hasShortHeartbeats: true });
    await once(scope.signal, "abort");
  });
}

testOutage("every stream leaves a URL that refuses connections", Health.Unreachable, (server) =>
  server.close(),
);

testOutage(
  "every stream leaves a URL whose processes are all unready",
  Health.Unready,
  (server) => {
    let probeCount = 0;
    server.removeAllListeners("request").on("request", (_, response: ServerResponse) => {
      response.writeHead(503, { "Gateway-Instance": probeCount++ % 3 }).end();
    });
  },
);
