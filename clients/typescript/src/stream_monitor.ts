import { type AbortScope, addAbortListener } from "./cancellation.js";
import type { GatewayPool } from "./gateways.js";
import {
  BACKGROUND_PROBE_INTERVAL_MS,
  type Gateway,
  Health,
  MIN_PROBE_TIMEOUT_MS,
} from "./health.js";

/** Each costs four reads a second. Further streams share those of their gateway's process. */
export const MAX_SHORT_HEARTBEAT_STREAM_COUNT = 1000;
/** Beyond that limit, for the processes that would otherwise have no such stream. */
export const MAX_PROMOTED_STREAM_COUNT = 250;
/** The abort reason of a stream whose heartbeat is overdue. */
export const SILENCE = "the stream is silent";
/** The abort reason of a stream that must reconnect to the same URL with short heartbeats. */
export const PROMOTION = "the stream's process has no short heartbeats";
/** A stream whose consumer holds an event for longer does not show that its process is alive. */
const MAX_READ_PAUSE_MS = 250;

export interface MonitoredStream {
  readonly scope: AbortScope;
  hasShortHeartbeats: boolean;
  hasLongHeartbeats?: boolean;
  /** The gateway has refused the requested interval. */
  hasDefaultHeartbeats?: boolean;
  instance?: string | undefined;
  /** Is set while the consumer holds an event. No timer of the stream runs meanwhile. */
  readPauseTime?: number | undefined;
}

/** Polls the health of each gateway once for all of a client's streams that it serves. */
export class StreamMonitors {
  readonly #monitors = new Map<Gateway, { streams: Set<MonitoredStream>; timer: NodeJS.Timeout }>();
  /** The streams with short heartbeats, of each process that has any. */
  readonly #shortHeartbeatStreams = new Map<string | undefined, Set<MonitoredStream>>();

  constructor(readonly pool: GatewayPool) {}

  /** Aborts the scope of `stream` once `target` is unreachable, or another gateway is healthier. */
  watchStream(target: Gateway, stream: MonitoredStream): void {
    if (stream.scope.signal.aborted) {
      return;
    }
    const monitor = this.#monitors.get(target) ?? {
      streams: new Set(),
      timer: setInterval(() => {
        this.#checkStreams(target, monitor.streams);
        this.#promoteStreams(monitor.streams);
      }, MIN_PROBE_TIMEOUT_MS),
    };
    this.#monitors.set(target, monitor);
    monitor.streams.add(stream);
    addAbortListener(stream.scope.signal, () => {
      monitor.streams.delete(stream);
      if (monitor.streams.size === 0) {
        clearInterval(monitor.timer);
        this.#monitors.delete(target);
      }
    });
  }

  canRequestShortHeartbeats(isPromotion = false): boolean {
    const sets = [...this.#shortHeartbeatStreams.values()];
    const limit = MAX_SHORT_HEARTBEAT_STREAM_COUNT + (isPromotion ? MAX_PROMOTED_STREAM_COUNT : 0);
    return sets.reduce((sum, streams) => sum + streams.size, 0) < limit;
  }

  /** If a process's last such stream that is being read ends in SILENCE, aborts its others too. */
  recordShortHeartbeats(stream: MonitoredStream): void {
    const { instance, scope } = stream;
    const instanceStreams = this.#shortHeartbeatStreams.get(instance) ?? new Set();
    stream.hasShortHeartbeats = true;
    this.#shortHeartbeatStreams.set(instance, instanceStreams.add(stream));
    addAbortListener(scope.signal, () => {
      instanceStreams.delete(stream);
      if (instanceStreams.size === 0) {
        this.#shortHeartbeatStreams.delete(instance);
      }
      const isSilent = scope.signal.reason === SILENCE;
      if (instance !== undefined && isSilent && !this.#readsShortHeartbeats(instance)) {
        [...this.#monitors.values()]
          .flatMap(({ streams }) => [...streams])
          .filter((other) => other.instance === instance)
          .forEach((other) => other.scope.abort());
      }
    });
  }

  #readsShortHeartbeats(instance: string): boolean {
    const now = performance.now();
    for (const { readPauseTime = now } of this.#shortHeartbeatStreams.get(instance) ?? []) {
      if (now - readPauseTime < MAX_READ_PAUSE_MS) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reconnects one stream of each process that has only long heartbeats. Behind a shared URL it can
   * reach another process, and a later call then reconnects the next one.
   */
  #promoteStreams(streams: Set<MonitoredStream>): void {
    const candidates = new Map<string, MonitoredStream>();
    for (const stream of streams) {
      if (stream.hasDefaultHeartbeats) {
        // A gateway's budget is spent, so a reconnection would only lengthen the interval.
        return;
      } else if (
        stream.hasLongHeartbeats &&
        stream.instance &&
        stream.readPauseTime === undefined
      ) {
        candidates.set(stream.instance, stream);
      }
    }
    for (const [instance, stream] of candidates) {
      if (!this.#readsShortHeartbeats(instance) && this.canRequestShortHeartbeats(true)) {
        stream.scope.abort(PROMOTION);
      }
    }
  }

  #checkStreams(target: Gateway, streams: Set<MonitoredStream>): void {
    const health = this.pool.checkHealth(target, BACKGROUND_PROBE_INTERVAL_MS);
    if (health === Health.Ready) {
      return;
    }
    const isOtherHealthier = this.pool.getBestHealth() < health;
    if (health !== Health.Unreachable && !isOtherHealthier) {
      return;
    }
    const canHaveOutage = isOtherHealthier && health !== Health.Silent;
    for (const stream of streams) {
      // A silent gateway closes no connection, so without heartbeats only probes detect it. With
      // them, an unanswered probe may only show that this process is busy, and a refusal can come
      // from another gateway behind the URL.
      const isUnready = health === Health.Unready && target.probedInstance === stream.instance;
      const hasHeartbeats =
        stream.hasShortHeartbeats ||
        (stream.instance !== undefined && this.#shortHeartbeatStreams.has(stream.instance));
      if (!hasHeartbeats || isUnready || (canHaveOutage && this.pool.checkOutage(target))) {
        stream.scope.abort();
      }
    }
  }
}
