import type { IncomingMessage, OutgoingHttpHeaders } from "node:http";

import { AbortScope, addAbortListener } from "./cancellation.js";
import { type GatewayPool, HEDGE_DELAY_MS } from "./gateways.js";
import {
  BACKGROUND_PROBE_INTERVAL_MS,
  type Gateway,
  Health,
  MIN_PROBE_TIMEOUT_MS,
} from "./health.js";
import { INSTANCE_HEADER, SILENCE_TIMEOUT_MS, startSilenceTimer } from "./instance_monitor.js";
import { convertFields, type Fields } from "./results.js";
import { waitBeforeRetry } from "./retry.js";
import { parseObject, readResponse, type Request, type Response } from "./transport.js";
import type { FeedEvent, SaleEvent } from "./types.js";

/** Several gateways can share a URL, so only heartbeats show that the stream's own one is alive. */
const HEARTBEAT_HEADER = "heartbeat-interval-ms";
const HEARTBEAT_INTERVAL_MS = "250";
/** Above the 15 s between the heartbeats of a stream whose response does not confirm that interval. */
const STREAM_TIMEOUT_MS = 20_000;

/** The internal events for the start of a stream, and for an empty comment. */
const STREAM_START: Fields = {};
const HEARTBEAT: Fields = {};

/** Detects the events that a reconnection repeats. */
class EventFilter {
  #isPaused = false;
  #state = "";
  #throughPosition = 0;
  #hasAlarm = false;

  isNew(event: SaleEvent): boolean {
    const listFields = () => [this.#isPaused, this.#state, this.#throughPosition, this.#hasAlarm];
    const before = listFields();
    if (event.type === "offered") {
      this.#throughPosition = Math.max(this.#throughPosition, event.throughPosition);
    } else if (event.type === "holds_paused" || event.type === "holds_resumed") {
      this.#isPaused = event.type === "holds_paused";
    } else if (event.type === "sold_out") {
      this.#hasAlarm = true;
    } else {
      this.#state = event.type;
    }
    return listFields().some((field, index) => field !== before[index]);
  }
}

function hasShortHeartbeats(stream: IncomingMessage): boolean {
  return stream.headers[HEARTBEAT_HEADER] === HEARTBEAT_INTERVAL_MS;
}

/** Destroys `stream` if it is silent. The time that the consumer takes does not count. */
async function* readChunks(stream: IncomingMessage): AsyncGenerator<string> {
  const timeoutMs = hasShortHeartbeats(stream) ? SILENCE_TIMEOUT_MS : STREAM_TIMEOUT_MS;
  const startTimer = () => startSilenceTimer(timeoutMs, () => stream.destroy());
  let cancelTimer = startTimer();
  try {
    for await (const chunk of stream.setEncoding("utf8")) {
      cancelTimer();
      yield String(chunk);
      cancelTimer = startTimer();
    }
  } finally {
    cancelTimer();
  }
}

/** Ends when `stream` ends or fails. The comment that names the state becomes an event. */
async function* parseEvents(stream: IncomingMessage): AsyncGenerator<Fields> {
  let pendingText = "";
  try {
    for await (const chunk of readChunks(stream)) {
      const blocks = (pendingText + chunk).split("\n\n");
      pendingText = blocks.pop() ?? "";
      for (const block of blocks) {
        // Any other state follows as an event, and after the alarm if there was one.
        const state = /^: state (scheduled|open|paused)$/m.exec(block)?.[1];
        const type = /^event: (\w+)$/m.exec(block)?.[1] ?? state;
        if (type) {
          const data = /^data: (.*)$/m.exec(block)?.[1];
          yield { ...(data ? convertFields(parseObject(data)) : { state }), type };
        } else if (block === ":") {
          yield HEARTBEAT;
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
  return { statusCode: 200, stream };
}

/**
 * Sends a copy of `request` after each HEDGE_DELAY_MS, and returns the first response. Behind a
 * proxy or a shared port, a paused gateway passes probes and can get any copy. Releases the
 * caller's permit.
 */
function openStream(pool: GatewayPool, url: string, request: Request, signal: AbortSignal) {
  const scope = new AbortScope(signal);
  let isDecided = false;
  return new Promise<Response>((resolve) => {
    const sendCopy = async () => {
      const response = await pool.transport.sendRequest(url, request, scope.signal, acceptStream);
      if (isDecided) {
        response.stream?.destroy();
        return;
      }
      isDecided = true;
      clearInterval(timer);
      scope.abort();
      pool.attemptLimits.subscriptions.releasePermit();
      resolve(response);
    };
    const timer = setInterval(() => void sendCopy(), HEDGE_DELAY_MS);
    void sendCopy();
  });
}

/** Yields the events of one connection, and returns the response that opened it. */
async function* readStream(
  pool: GatewayPool,
  target: Gateway,
  request: Request,
  signal: AbortSignal,
) {
  const scope = new AbortScope(signal);
  // A silent gateway closes no connection, so without heartbeats only probes detect it. With them,
  // an unanswered probe says nothing new, and may only show that this process is busy.
  let hasHeartbeats = false;
  const monitor = setInterval(() => {
    const health = pool.checkHealth(target, BACKGROUND_PROBE_INTERVAL_MS);
    if (
      (hasHeartbeats ? health === Health.Unready : health !== Health.Ready) &&
      (pool.getBestHealth() < health || health === Health.Unreachable)
    ) {
      scope.abort();
    }
  }, MIN_PROBE_TIMEOUT_MS);
  addAbortListener(scope.signal, () => clearInterval(monitor));
  try {
    const response = await openStream(pool, target.url, request, scope.signal);
    if (response.stream) {
      hasHeartbeats = hasShortHeartbeats(response.stream);
      addAbortListener(scope.signal, () => response.stream?.destroy());
      const instance = response.stream.headers[INSTANCE_HEADER];
      if (typeof instance === "string") {
        pool.instances.watchInstance(target.url, instance, scope);
      }
      yield STREAM_START;
      yield* parseEvents(response.stream);
    }
    return response;
  } finally {
    scope.abort();
  }
}

/** Yields the events at `path`, and reconnects through any gateway. */
async function* followStream(pool: GatewayPool, path: string, signal?: AbortSignal) {
  const scope = new AbortScope(pool.lifetime, signal);
  try {
    const headers: OutgoingHttpHeaders = { [HEARTBEAT_HEADER]: HEARTBEAT_INTERVAL_MS };
    const request = { method: "GET", path, headers } as const;
    let target: Gateway | undefined;
    for (let retryIndex = 0; ; retryIndex++) {
      if (!(await pool.attemptLimits.subscriptions.acquirePermit(scope.signal))) {
        scope.signal.throwIfAborted();
      }
      target = pool.selectGateway(target);
      const { stream, refusal, failure } = yield* readStream(pool, target, request, scope.signal);
      if (refusal) {
        throw refusal;
      } else if (stream) {
        retryIndex = 0;
        // With this header, a reconnection gets the last events of a sale that has been deleted.
        headers["last-event-id"] = "0";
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

/** Yields each event of `sale` once, until the sale is deleted. */
export async function* followSale(pool: GatewayPool, sale: string, signal?: AbortSignal) {
  const filter = new EventFilter();
  let hasStreamReportedPause = false;
  for await (const fields of followStream(pool, `/v1/sales/${sale}/events`, signal)) {
    if (fields === STREAM_START) {
      hasStreamReportedPause = false;
      continue;
    } else if (fields === HEARTBEAT && hasStreamReportedPause) {
      continue;
    }
    hasStreamReportedPause ||= fields.type === "holds_paused";
    // A stream reports a pause before its first heartbeat, but no resumption that preceded it.
    const event = {
      ...(fields === HEARTBEAT ? { type: "holds_resumed" } : fields),
      sale,
    } as SaleEvent;
    if (filter.isNew(event)) {
      yield event;
    }
    if (event.type === "deleted") {
      return;
    }
  }
}

export async function* followFeed(pool: GatewayPool, path: string, signal?: AbortSignal) {
  for await (const fields of followStream(pool, path, signal)) {
    if (fields !== STREAM_START && fields !== HEARTBEAT) {
      yield fields as FeedEvent;
    }
  }
}
