import type { IncomingMessage, OutgoingHttpHeaders } from "node:http";

import { MAX_ATTEMPT_COUNT } from "./attempt_limits.js";
import { AbortScope, addAbortListener } from "./cancellation.js";
import type { GatewayPool } from "./gateways.js";
import { type Gateway, Health, MIN_PROBE_TIMEOUT_MS } from "./health.js";
import { SILENCE_TIMEOUT_MS, startSilenceTimer } from "./instance_monitor.js";
import { convertFields, type Fields } from "./results.js";
import { waitBeforeRetry } from "./retry.js";
import { isCopyOverdue } from "./stream_copies.js";
import { type MonitoredStream, PROMOTION, SILENCE } from "./stream_monitor.js";
import {
  getInstance,
  parseObject,
  readResponse,
  type Request,
  type Response,
} from "./transport.js";
import type { FeedEvent, SaleEvent } from "./types.js";

/** Several gateways can share a URL, so only heartbeats show that the stream's own one is alive. */
const HEARTBEAT_HEADER = "heartbeat-interval-ms";
const HEARTBEAT_INTERVAL_MS = "250";
/** For the streams beyond MAX_SHORT_HEARTBEAT_STREAM_COUNT. */
const LONG_HEARTBEAT_INTERVAL_MS = "2000";
const HEARTBEAT_TEXT = ":\n\n";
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

function selectSilenceTimeoutMs(stream: IncomingMessage): number {
  switch (stream.headers[HEARTBEAT_HEADER]) {
    case HEARTBEAT_INTERVAL_MS:
      return SILENCE_TIMEOUT_MS;
    case LONG_HEARTBEAT_INTERVAL_MS:
      return Number(LONG_HEARTBEAT_INTERVAL_MS) + SILENCE_TIMEOUT_MS;
    default:
      return STREAM_TIMEOUT_MS;
  }
}

/**
 * Resolves to the next chunk that is not `ignoredChunk`, or to undefined at the end of `stream`.
 * Aborts `scope` if the stream is silent. The time between two calls does not count.
 */
function readChunk(stream: IncomingMessage, scope: AbortScope, ignoredChunk?: string) {
  const timeoutMs = selectSilenceTimeoutMs(stream);
  const startTimer = () => startSilenceTimer(timeoutMs, () => scope.abort(SILENCE));
  return new Promise<string | undefined>((resolve) => {
    let cancelTimer = startTimer();
    const handleChunk = (chunk?: string) => {
      cancelTimer();
      if (chunk !== undefined && chunk === ignoredChunk) {
        cancelTimer = startTimer();
      } else {
        stream.pause().off("data", handleChunk).off("close", handleChunk);
        resolve(chunk);
      }
    };
    stream.on("data", handleChunk).on("close", handleChunk).resume();
  });
}

/** Ends when `stream` ends or fails. The comment that names the state becomes an event. */
async function* parseEvents(stream: IncomingMessage, scope: AbortScope): AsyncGenerator<Fields> {
  let pendingText = "";
  // Repeated heartbeats skip the generators, which would cost most of a core for 3,000 streams.
  let ignoredChunk: string | undefined;
  stream.setEncoding("utf8");
  try {
    while (!stream.destroyed) {
      const chunk = (await readChunk(stream, scope, ignoredChunk)) ?? "";
      ignoredChunk = chunk === HEARTBEAT_TEXT && pendingText === "" ? chunk : undefined;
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
 * Sends copies of `request`, and returns the first response. Behind a proxy or a shared port, a
 * paused gateway passes probes and can get any copy. Releases the caller's permit.
 */
function openStream(
  pool: GatewayPool,
  target: Gateway,
  request: Request,
  signal: AbortSignal,
  hasSilentGateway: boolean,
) {
  const permits = pool.attemptLimits.subscriptions;
  const searchStartTime = hasSilentGateway ? performance.now() : undefined;
  const scope = new AbortScope(signal);
  let isDecided = false;
  return new Promise<Response>((resolve) => {
    let timer: NodeJS.Timeout;
    const checkCopy = (startTime: number) => {
      const copy = {
        startTime,
        searchStartTime,
        openingCount: MAX_ATTEMPT_COUNT - permits.getFreePermitCount(),
        lastOpening: target.lastStreamOpening,
      };
      if (isCopyOverdue(copy, performance.now())) {
        void sendCopy();
      } else {
        timer = setTimeout(checkCopy, MIN_PROBE_TIMEOUT_MS, startTime);
      }
    };
    const sendCopy = async () => {
      const startTime = performance.now();
      timer = setTimeout(checkCopy, MIN_PROBE_TIMEOUT_MS, startTime);
      const response = await pool.transport.sendRequest(
        target.url,
        request,
        scope.signal,
        acceptStream,
      );
      if (response.stream) {
        target.lastStreamOpening = { startTime, latencyMs: performance.now() - startTime };
      }
      if (isDecided) {
        response.stream?.destroy();
        return;
      }
      isDecided = true;
      clearTimeout(timer);
      scope.abort();
      permits.releasePermit();
      resolve(response);
    };
    void sendCopy();
  });
}

/**
 * Yields the events of one connection. Returns the response that opened it, and whether this client
 * abandoned or promoted its stream.
 */
async function* readStream(
  pool: GatewayPool,
  target: Gateway,
  request: Request,
  signal: AbortSignal,
  hasSilentGateway: boolean,
) {
  const scope = new AbortScope(signal);
  const monitoredStream: MonitoredStream = { scope, hasShortHeartbeats: false };
  pool.streams.watchStream(target, monitoredStream);
  try {
    const response = await openStream(pool, target, request, scope.signal, hasSilentGateway);
    if (response.stream && scope.signal.aborted) {
      response.stream.destroy();
    } else if (response.stream) {
      addAbortListener(scope.signal, () => response.stream?.destroy());
      const intervalMs = response.stream.headers[HEARTBEAT_HEADER];
      const instance = (monitoredStream.instance = getInstance(response.stream));
      if (intervalMs === HEARTBEAT_INTERVAL_MS) {
        pool.streams.recordShortHeartbeats(monitoredStream);
      } else if (intervalMs === LONG_HEARTBEAT_INTERVAL_MS) {
        monitoredStream.hasLongHeartbeats = true;
      } else {
        monitoredStream.hasDefaultHeartbeats = true;
        if (instance !== undefined) {
          pool.instances.watchInstance(target.url, instance, scope);
        }
      }
      yield STREAM_START;
      for await (const fields of parseEvents(response.stream, scope)) {
        monitoredStream.readPauseTime = performance.now();
        yield fields;
        monitoredStream.readPauseTime = undefined;
      }
    }
    const isPromoted = scope.signal.reason === PROMOTION;
    const isAbandoned = response.stream !== undefined && scope.signal.aborted && !isPromoted;
    return { ...response, isAbandoned, isPromoted };
  } finally {
    scope.abort();
  }
}

/** Yields the events at `path`, and reconnects through any gateway. */
async function* followStream(pool: GatewayPool, path: string, signal?: AbortSignal) {
  const scope = new AbortScope(pool.lifetime, signal);
  try {
    const headers: OutgoingHttpHeaders = {};
    const request = { method: "GET", path, headers } as const;
    let target: Gateway | undefined;
    let hasSilentGateway = false;
    let isPromotion = false;
    for (let retryIndex = 0; ; retryIndex++) {
      if (!(await pool.attemptLimits.subscriptions.acquirePermit(scope.signal))) {
        scope.signal.throwIfAborted();
      }
      target = isPromotion && target ? target : pool.selectGateway(target);
      headers[HEARTBEAT_HEADER] = pool.streams.canRequestShortHeartbeats(isPromotion)
        ? HEARTBEAT_INTERVAL_MS
        : LONG_HEARTBEAT_INTERVAL_MS;
      const events = readStream(pool, target, request, scope.signal, hasSilentGateway);
      const { stream, refusal, failure, isAbandoned, isPromoted } = yield* events;
      isPromotion = isPromoted;
      hasSilentGateway = isAbandoned;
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
    // The stream of a failed sale reports no pause, so that sale's pause counts as unchanged.
    hasStreamReportedPause ||= fields.type === "holds_paused" || fields.type === "failed";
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
