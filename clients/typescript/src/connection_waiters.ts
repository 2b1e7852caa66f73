import { addAbortListener } from "./cancellation.js";

/** The process may also close descriptors other than this library's connections. */
const DESCRIPTOR_POLL_INTERVAL_MS = 100;

export function isDescriptorError(cause: unknown): boolean {
  // A host with several addresses fails with an AggregateError, which has its first error's code.
  const { code } = cause as NodeJS.ErrnoException;
  return code === "EMFILE" || code === "ENFILE";
}

interface WaiterQueue {
  readonly waiters: Set<() => void>;
  /** Only the first waiter polls, because a failed connection costs as much CPU time as a request. */
  readonly pollTimer: NodeJS.Timeout;
}

/** The requests that found no idle connection and no free file descriptor, and those behind them. */
export class ConnectionWaiters {
  readonly #queuesByUrl = new Map<string, WaiterQueue>();

  hasWaiters(url: string): boolean {
    return this.#queuesByUrl.has(url);
  }

  /** Resolves once the caller may try a connection to `url`, at `deadline`, or with `signal`. */
  waitForConnection(url: string, deadline: number, signal: AbortSignal): Promise<void> {
    const queue = this.#queuesByUrl.get(url) ?? {
      waiters: new Set(),
      pollTimer: setInterval(() => this.wakeFirstWaiter(url), DESCRIPTOR_POLL_INTERVAL_MS),
    };
    this.#queuesByUrl.set(url, queue);
    return new Promise((resolve) => {
      const endWait = () => {
        clearTimeout(timer);
        removeListener();
        queue.waiters.delete(endWait);
        if (queue.waiters.size === 0) {
          clearInterval(queue.pollTimer);
          this.#queuesByUrl.delete(url);
        }
        resolve();
      };
      const timer = setTimeout(endWait, signal.aborted ? 0 : deadline - performance.now());
      const removeListener = addAbortListener(signal, endWait);
      queue.waiters.add(endWait);
    });
  }

  wakeFirstWaiter(url: string): void {
    this.#queuesByUrl.get(url)?.waiters.values().next().value?.();
  }
}
