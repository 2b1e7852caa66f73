import { MAX_ATTEMPT_COUNT } from "./attempt_limits.js";
import { type BatchSender, MAX_BATCH_SIZE } from "./batch_sender.js";
import { type Arguments, Call } from "./call.js";
import { addAbortListener } from "./cancellation.js";
import type { Fields } from "./results.js";

/** This many batches of a queue can be in flight before a call waits for others. */
export const IMMEDIATE_BATCH_COUNT = 4;
/** An older batch no longer counts as in flight, so a failed shard delays no call for another. */
export const MAX_QUEUE_DELAY_MS = 100;
/**
 * Once MAX_ATTEMPT_COUNT batches of any age are unanswered, a further one counts as this many, so
 * that only a full one follows within MAX_QUEUE_DELAY_MS. An outage then needs few connections.
 */
const BACKLOG_BATCH_WEIGHT = 16;

/**
 * Doubles with each further batch in flight. A call therefore waits for only a fraction of a round
 * trip at any steady rate.
 */
export function computeMinBatchSize(inFlightCount: number): number {
  return Math.min(2 ** Math.max(inFlightCount + 1 - IMMEDIATE_BATCH_COUNT, 0), MAX_BATCH_SIZE);
}

/** Merges the calls of one operation, in any sale, into batches. */
export class CallQueue {
  readonly #calls: Call[] = [];
  #inFlightCount = 0;
  /** Includes the batches that no longer count as in flight. */
  #unansweredCount = 0;
  #isFlushScheduled = false;

  constructor(private readonly sender: BatchSender) {}

  submitCall(values: Arguments, signal?: AbortSignal): Promise<Fields> {
    signal?.throwIfAborted();
    this.#scheduleFlush();
    let removeListener: (() => void) | undefined;
    const result = new Promise<Fields>((resolve, reject) => {
      const call = new Call(values, resolve, reject);
      this.#calls.push(call);
      removeListener = signal && addAbortListener(signal, () => call.throwError(signal.reason));
    });
    return removeListener ? result.finally(removeListener) : result;
  }

  /** The calls of one turn of the event loop share a batch. */
  #scheduleFlush(): void {
    if (this.#isFlushScheduled) {
      return;
    }
    this.#isFlushScheduled = true;
    setImmediate(() => {
      this.#isFlushScheduled = false;
      while (this.#calls.length >= computeMinBatchSize(this.#inFlightCount)) {
        void this.#sendQueuedCalls();
      }
    });
  }

  async #sendQueuedCalls(): Promise<void> {
    const weight = ++this.#unansweredCount > MAX_ATTEMPT_COUNT ? BACKLOG_BATCH_WEIGHT : 1;
    let hasSlot = true;
    const releaseSlot = () => {
      if (hasSlot) {
        hasSlot = false;
        this.#inFlightCount -= weight;
        this.#scheduleFlush();
      }
    };
    this.#inFlightCount += weight;
    const slotTimer = setTimeout(releaseSlot, MAX_QUEUE_DELAY_MS);
    await this.sender.sendBatch(this.#calls.splice(0, MAX_BATCH_SIZE));
    this.#unansweredCount--;
    clearTimeout(slotTimer);
    releaseSlot();
  }
}
