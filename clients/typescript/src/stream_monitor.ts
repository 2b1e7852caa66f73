import { type AbortScope, addAbortListener } from "./cancellation.js";
import type { GatewayPool } from "./gateways.js";
import {
  BACKGROUND_PROBE_INTERVAL_MS,
  type Gateway,
  Health,
  MIN_PROBE_TIMEOUT_MS,
} from "./health.js";

export interface MonitoredStream {
  readonly scope: AbortScope;
  hasHeartbeats: boolean;
  instance?: string | undefined;
}

/** Polls the health of each gateway once for all of a client's streams that it serves. */
export class StreamMonitors {
  readonly #monitors = new Map<Gateway, { streams: Set<MonitoredStream>; timer: NodeJS.Timeout }>();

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
      if (!stream.hasHeartbeats || isUnready) {
        stream.scope.abort();
      }
    }
  }
}
