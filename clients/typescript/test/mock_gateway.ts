import { EventEmitter, on, once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

import { Client, type Config } from "../src/index.js";

export class MockRequest {
  constructor(
    readonly gateway: MockGateway,
    readonly keys: string[],
    readonly response: ServerResponse,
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
      const { keys = [] } = JSON.parse(body || "{}") as { keys?: string[] };
      this.requests.emit("request", new MockRequest(this, keys, response));
    } else if (this.probeStatus !== 0) {
      response.writeHead(this.probeStatus, { "Gateway-Instance": "probed" }).end();
    }
  }
}

export async function createFixture(test: TestContext, gatewayCount = 1, config?: Partial<Config>) {
  const requests = new EventEmitter();
  const gateways = Array.from({ length: gatewayCount }, () => new MockGateway(requests));
  await Promise.all(gateways.map(({ server }) => once(server.listen(0, "127.0.0.1"), "listening")));
  const urls = gateways.map(
    ({ server }) => `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
  );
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
