import type { IncomingMessage } from "node:http";

import { AbortScope, addAbortListener } from "./cancellation.js";
import { BACKGROUND_PROBE_INTERVAL_MS, type GatewayPool } from "./gateways.js";
import { type Gateway, Health, MIN_PROBE_TIMEOUT_MS } from "./health.js";
import { convertFields, type Fields } from "./results.js";
import { waitBeforeRetry } from "./retry.js";
import { parseObject, readResponse, type Response } from "./transport.js";
import type { SaleEvent } from "./types.js";

/** Above the 15 s between the comments of an idle event stream. */
const STREAM_TIMEOUT_MS = 20_000;

/** Detects the events that a reconnection repeats. */
export class EventFilter {
  isPaused = false;
  #state = "";
  #throughPosition = 0;
  #hasAlarm = false;

  isNew(event: SaleEvent): boolean {
    const listFields = () => [this.isPaused, this.#state, this.#throughPosition, this.#hasAlarm];
    const before = listFields();
    if (event.type === "offered") {
      this.#throughPosition = Math.max(this.#throughPosition, event.throughPosition);
    } else if (event.type === "holds_paused" || event.type === "holds_resumed") {
      this.isPaused = event.type === "holds_paused";
    } else if (event.type === "sold_out") {
      this.#hasAlarm = true;
    } else {
      this.#state = event.type;
    }
    return listFields().some((field, index) => field !== before[index]);
  }
}

/** Ends when `stream` ends or fails. The comment that names the state becomes an event. */
async function* parseEvents(stream: IncomingMessage): AsyncGenerator<Fields> {
  let pendingText = "";
  try {
    for await (const chunk of stream.setEncoding("utf8")) {
      const blocks = (pendingText + String(chunk)).split("\n\n");
      pendingText = blocks.pop() ?? "";
      for (const block of blocks) {
        // Any other state follows as an event, and after the alarm if there was one.
        const state = /^: state (scheduled|open|paused)$/m.exec(block)?.[1];
        const type = /^event: (\w+)$/m.exec(block)?.[1] ?? state;
        if (type) {
          const data = /^data: (.*)$/m.exec(block)?.[1];
          yield { ...(data ? convertFields(parseObject(data)) : { state }), type };
        }
      }
    }
  } catch {
    // The caller reconnects, as after a regular end.
  }
}

async function acceptStream(stream: IncomingMessage): Promise<Response> {
  if (stream.statusCode !== 200) {
    return readResponse(stream);
  }
  stream.setTimeout(STREAM_TIMEOUT_MS, () => stream.destroy());
  return { statusCode: 200, stream };
}

/** Yields the events of one connection, and returns the response that opened it. */
async function* readStream(pool: GatewayPool, target: Gateway, path: string, signal: AbortSignal) {
  const scope = new AbortScope(signal);
  // A silent gateway closes no connection, so only probes detect it.
  const monitor = setInterval(() => {
    const health = pool.checkHealth(target, BACKGROUND_PROBE_INTERVAL_MS);
    if (
      health !== Health.Ready &&
      (pool.getBestHealth() < health || health === Health.Unreachable)
    ) {
      scope.abort();
    }
  }, MIN_PROBE_TIMEOUT_MS);
  addAbortListener(scope.signal, () => clearInterval(monitor));
  try {
    const request = { method: "GET", path } as const;
    const response = await pool.transport.sendRequest(
      target.url,
      request,
      scope.signal,
      acceptStream,
    );
    if (response.stream) {
      addAbortListener(scope.signal, () => response.stream?.destroy());
      yield* parseEvents(response.stream);
    }
    return response;
  } finally {
    scope.abort();
  }
}

/** Yields the events at `path`, and reconnects through any gateway. */
export async function* followStream(pool: GatewayPool, path: string, signal?: AbortSignal) {
  const scope = new AbortScope(pool.lifetime, signal);
  try {
    let target: Gateway | undefined;
    for (let retryIndex = 0; ; retryIndex++) {
      scope.signal.throwIfAborted();
      target = pool.selectGateway(target);
      const { stream, refusal, failure } = yield* readStream(pool, target, path, scope.signal);
      if (refusal) {
        throw refusal;
      } else if (stream) {
        retryIndex = 0;
      } else if (pool.getBestHealth() === Health.Untrusted) {
        throw failure?.cause;
      }
      pool.checkReadiness(target);
      await waitBeforeRetry(retryIndex, failure, scope.signal);
    }
  } finally {
    scope.abort();
  }
}
