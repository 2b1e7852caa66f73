import { addAbortListener } from "./cancellation.js";

/**
 * Limits an operation's attempts in flight whose number grows with the backlog: unbatched ones, and
 * the retries beyond one batch per tick. Each needs a connection for each of its copies. Without a
 * limit, the TLS handshakes outlast ATTEMPT_TIMEOUT_MS, and the backlog never ends.
 */
export const MAX_ATTEMPT_COUNT = 64;

/** Grants its permits in the order of the requests. */
class Semaphore {
  readonly #waiters = new Set<() => void>();
  // A new iterator would scan the deleted entries each time. This one never reaches the end.
  readonly #nextWaiters = this.#waiters.values();

  constructor(private permitCount: number) {}

  /** Returns false if `signal` is aborted first. */
  async acquirePermit(signal: AbortSignal): Promise<boolean> {
    if (signal.aborted) {
      return false;
    } else if (this.permitCount > 0) {
      this.permitCount--;
      return true;
    }
    return new Promise((resolve) => {
      const endWait = (hasPermit = true) => {
        this.#waiters.delete(endWait);
        removeListener();
        resolve(hasPermit);
      };
      const removeListener = addAbortListener(signal, () => endWait(false));
      this.#waiters.add(endWait);
    });
  }

  getFreePermitCount(): number {
    return this.permitCount;
  }

  releasePermit(): void {
    if (this.#waiters.size === 0) {
      this.permitCount++;
    } else {
      this.#nextWaiters.next().value?.();
    }
  }
}

/** Has a semaphore for each operation, because one can stall while the others complete. */
export class AttemptLimits {
  readonly claim = new Semaphore(MAX_ATTEMPT_COUNT);
  readonly confirm = new Semaphore(MAX_ATTEMPT_COUNT);
  readonly release = new Semaphore(MAX_ATTEMPT_COUNT);
  readonly lookup = new Semaphore(MAX_ATTEMPT_COUNT);
  readonly void = new Semaphore(MAX_ATTEMPT_COUNT);
  readonly read = new Semaphore(MAX_ATTEMPT_COUNT);
  readonly changes = new Semaphore(MAX_ATTEMPT_COUNT);
  /** For the requests that open an event stream. */
  readonly subscriptions = new Semaphore(MAX_ATTEMPT_COUNT);
}
