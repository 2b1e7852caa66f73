import { setTimeout as sleep } from "node:timers/promises";

import { AbortScope, addAbortListener } from "./cancellation.js";
import { BACKGROUND_PROBE_INTERVAL_MS } from "./health.js";
import { getInstance, readResponse, type Request, type Transport } from "./transport.js";

/** For a heartbeat with a confirmed interval, and for the reply to a probe of one process. */
export const SILENCE_TIMEOUT_MS = 1000;
/** The delay before the next connection grows by this for each one that reached another process. */
const SEARCH_DELAY_MS = 10;
const PROBE_REQUEST: Request = { method: "GET", path: "/v1/instance" };

/** Calls `handleSilence` after `timeoutMs`. Returns a function that cancels the call. */
export function startSilenceTimer(timeoutMs: number, handleSilence: () => void): () => void {
  // After a blocked event loop, timers run before the input that has arrived is read.
  let timer = setTimeout(() => (timer = setTimeout(handleSilence, 1)), timeoutMs);
  return () => clearTimeout(timer);
}

interface Monitor {
  /** Is aborted once the process is silent, or has no stream left. */
  scope: AbortScope;
  streamCount: number;
}

/** Probes each process once for all of a client's streams that it serves. */
export class InstanceMonitors {
  readonly #monitors = new Map<string, Monitor>();

  constructor(readonly transport: Transport) {}

  /** Aborts `stream` once the process named `instance` at `url` is silent. */
  watchInstance(url: string, instance: string, stream: AbortScope): void {
    if (stream.signal.aborted) {
      return;
    }
    const key = `${instance} ${url}`;
    const monitor = this.#monitors.get(key) ?? { scope: new AbortScope(), streamCount: 0 };
    if (monitor.streamCount++ === 0) {
      this.#monitors.set(key, monitor);
      addAbortListener(monitor.scope.signal, () => this.#monitors.delete(key));
      void this.#probeInstance(url, instance, monitor.scope);
    }
    const removeListener = addAbortListener(monitor.scope.signal, () => stream.abort());
    addAbortListener(stream.signal, () => {
      removeListener();
      if (--monitor.streamCount === 0) {
        monitor.scope.abort();
      }
    });
  }

  /** The kernel selects a process for each connection, so this keeps the first that is right. */
  async #probeInstance(url: string, instance: string, scope: AbortScope): Promise<void> {
    const transport = this.transport.clone();
    const { signal } = scope;
    let searchDelayMs = 0;
    while (!signal.aborted) {
      const cancelTimer = startSilenceTimer(SILENCE_TIMEOUT_MS, () => scope.abort());
      let delayMs = 0;
      await transport.sendRequest(url, PROBE_REQUEST, signal, (message) => {
        delayMs = getInstance(message) === instance ? BACKGROUND_PROBE_INTERVAL_MS : 0;
        return readResponse(message);
      });
      cancelTimer();
      if (delayMs === 0) {
        transport.close();
        searchDelayMs = Math.min(searchDelayMs + SEARCH_DELAY_MS, BACKGROUND_PROBE_INTERVAL_MS);
        delayMs = searchDelayMs;
      }
      await sleep(delayMs, undefined, { signal }).catch(() => undefined);
    }
    transport.close();
  }
}
