import { EventEmitter, on, once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

import { GatewayPool } from "../src/gateways.js";
import { Client, type Config } from "../src/index.js";
import { Transport } from "../src/transport.js";

export class MockRequest {
  constructor(
    readonly gateway: MockGateway,
    readonly sales: string[],
    readonly keys: string[],
    readonly response: ServerResponse,
    readonly fields: Record<string, unknown>,
  ) {}

  sendReply(status: number, body: string | object): void {
    this.response.writeHead(status).end(typeof body === "string" ? body : JSON.stringify(body));
  }

  /** Gives each key the seat that the key spells. */
  grantSeats(): void {
    const results = this.keys.map((key) => [0, Number(key)]);
    this.sendReply(200, { outcomes: [{ code: "granted", quantity: 1 }], results });
  }
}

/** Passes each request other than a probe to the test, which sends the reply. */
export class MockGateway {
  /** The status of probes; with 0 they get no reply. */
  probeStatus = 200;
  readonly server = createServer(
    (message, response) => void this.#handleRequest(message, response),
  );

  constructor(readonly requests: EventEmitter) {}

  async #handleRequest(message: IncomingMessage, response: ServerResponse): Promise<void> {
    if (message.url !== "/readyz/gateway") {
      const body = await text(message).catch(() => "");
      const fields = JSON.parse(body || "{}") as Record<string, string[]>;
      const { sales = [], keys = [] } = fields;
      this.requests.emit("request", new MockRequest(this, sales, keys, response, fields));
    } else if (this.probeStatus !== 0) {
      response.writeHead(this.probeStatus, { "Gateway-Instance": "probed" }).end();
    }
  }
}

export function formatUrl(host: string, gateway: MockGateway | undefined): string {
  return `http://${host}:${(gateway?.server.address() as AddressInfo).port}`;
}

/** Returns a pool that is closed at the end of `test`. */
export function createPool(test: TestContext, gateways: MockGateway[]): GatewayPool {
  const transport = new Transport("token", undefined);
  const lifetime = new AbortController();
  test.after(() => {
    lifetime.abort();
    transport.close();
  });
  const urls = gateways.map((gateway) => formatUrl("127.0.0.1", gateway));
  return new GatewayPool(urls, transport, lifetime.signal);
}

export async function createFixture(test: TestContext, gatewayCount = 1, config?: Partial<Config>) {
  const requests = new EventEmitter();
  const gateways = Array.from({ length: gatewayCount }, () => new MockGateway(requests));
  await Promise.all(gateways.map(({ server }) => once(server.listen(0, "127.0.0.1"), "listening")));
  const urls = gateways.map((gateway) => formatUrl("127.0.0.1", gateway));
  const client = new Client({ gateways: urls, token: "token\n", ...config });
  test.after(() => {
    client.close();
    for (const { server } of gateways) {
      server.close();
      server.closeAllConnections();
    }
  });
  const received = on(requests, "request");
  return {
    client,
    gateways,
    receiveRequest: async () => ((await received.next()).value as [MockRequest])[0],
    serveRequests: (handle: (request: MockRequest) => void) => void requests.on("request", handle),
  };
}
