/** The process may also close descriptors other than this library's connections. */
const DESCRIPTOR_POLL_INTERVAL_MS = 100;

export function isDescriptorError(cause: unknown): boolean {
  // A host with several addresses fails with an AggregateError, which has its first error's code.
  const { code } = cause as NodeJS.ErrnoException;
  return code === "EMFILE" || code === "ENFILE";
}

/**
 * The requests that found no idle connection and no free file descriptor. Their attempts keep their
 * permits while they wait, so later calls merge into batches.
 */
export class ConnectionWaiters {
  readonly #waitersByUrl = new Map<string, Set<() => void>>();

  /** Resolves once a connection to `url` is idle, or after the poll interval. */
  waitForConnection(url: string): Promise<void> {
    const waiters = this.#waitersByUrl.get(url) ?? new Set();
    this.#waitersByUrl.set(url, waiters);
    return new Promise((resolve) => {
      const endWait = () => {
        clearTimeout(timer);
        waiters.delete(endWait);
        resolve();
      };
      const timer = setTimeout(endWait, DESCRIPTOR_POLL_INTERVAL_MS);
      waiters.add(endWait);
    });
  }

  wakeFirstWaiter(url: string): void {
    this.#waitersByUrl.get(url)?.values().next().value?.();
  }
}
