// Each attempt in flight needs a connection for each of its copies. Without these limits, the TLS
// handshakes of a backlog outlast ATTEMPT_TIMEOUT_MS, and the backlog never ends.

import { addAbortListener } from "./cancellation.js";

export const MAX_FIRST_BATCH_ATTEMPT_COUNT = 128;
/** For each other kind of attempt. */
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

/**
 * Has separate semaphores for each operation, because one can stall while the others complete:
 * without a root leader, claims wait and confirmations do not. Retries of batches are separate too,
 * so that those for a failed shard delay no new call.
 */
export class AttemptLimits {
  readonly #firstBatches: Record<string, Semaphore> = {};
  readonly #repeatedBatches: Record<string, Semaphore> = {};
  readonly #voids = new Semaphore(MAX_ATTEMPT_COUNT);
  readonly #reads = new Semaphore(MAX_ATTEMPT_COUNT);
  /** For the requests that open an event stream. */
  readonly subscriptions = new Semaphore(MAX_ATTEMPT_COUNT);

  selectSemaphore(operation: string, isRetry: boolean): Semaphore {
    if (operation === "void") {
      return this.#voids;
    } else if (operation === "read") {
      return this.#reads;
    } else if (isRetry) {
      return (this.#repeatedBatches[operation] ??= new Semaphore(MAX_ATTEMPT_COUNT));
    }
    return (this.#firstBatches[operation] ??= new Semaphore(MAX_FIRST_BATCH_ATTEMPT_COUNT));
  }
}
