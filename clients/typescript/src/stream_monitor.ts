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
/** The abort reason of a stream whose heartbeat is overdue. */
export const SILENCE = "the stream is silent";

export interface MonitoredStream {
  readonly scope: AbortScope;
  hasShortHeartbeats: boolean;
  instance?: string | undefined;
}

/** Polls the health of each gateway once for all of a client's streams that it serves. */
export class StreamMonitors {
  readonly #monitors = new Map<Gateway, { streams: Set<MonitoredStream>; timer: NodeJS.Timeout }>();
  /** The number of streams with short heartbeats, of each process that has any. */
  readonly #shortHeartbeatCounts = new Map<string | undefined, number>();

  constructor(readonly pool: GatewayPool) {}

  /** Aborts the scope of `stream` once `target` is unreachable, or another gateway is healthier. */
  watchStream(target: Gateway, stream: MonitoredStream): void {
    if (stream.scope.signal.aborted) {
      return;
    }
    const monitor = this.#monitors.get(target) ?? {
      streams: new Set(),
      timer: setInterval(() => this.#checkStreams(target, monitor.streams), MIN_PROBE_TIMEOUT_MS),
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

  canRequestShortHeartbeats(): boolean {
    const counts = [...this.#shortHeartbeatCounts.values()];
    return counts.reduce((sum, count) => sum + count, 0) < MAX_SHORT_HEARTBEAT_STREAM_COUNT;
  }

  /** If the last such stream of a process ends in SILENCE, aborts its other streams too. */
  recordShortHeartbeats(stream: MonitoredStream): void {
    const { instance, scope } = stream;
    const counts = this.#shortHeartbeatCounts;
    stream.hasShortHeartbeats = true;
    counts.set(instance, (counts.get(instance) ?? 0) + 1);
    addAbortListener(scope.signal, () => {
      const count = (counts.get(instance) ?? 0) - 1;
      if (count > 0) {
        counts.set(instance, count);
        return;
      }
      counts.delete(instance);
      if (instance !== undefined && scope.signal.reason === SILENCE) {
        [...this.#monitors.values()]
          .flatMap(({ streams }) => [...streams])
          .filter((other) => other.instance === instance)
          .forEach((other) => other.scope.abort());
      }
    });
  }

  #checkStreams(target: Gateway, streams: Set<MonitoredStream>): void {
    const health = this.pool.checkHealth(target, BACKGROUND_PROBE_INTERVAL_MS);
    if (
      health === Health.Ready ||
      (health !== Health.Unreachable && this.pool.getBestHealth() >= health)
    ) {
      return;
    }
    for (const stream of streams) {
      // A silent gateway closes no connection, so without heartbeats only probes detect it. With
      // them, an unanswered probe may only show that this process is busy, and a refusal can come
      // from another gateway behind the URL.
      const isUnready = health === Health.Unready && target.probedInstance === stream.instance;
      const hasHeartbeats =
        stream.hasShortHeartbeats ||
        (stream.instance !== undefined && this.#shortHeartbeatCounts.has(stream.instance));
      if (!hasHeartbeats || isUnready) {
        stream.scope.abort();
      }
    }
  }
}
