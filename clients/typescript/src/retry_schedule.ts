import type { Call } from "./call.js";
import { addAbortListener } from "./cancellation.js";
import { computeBackoffLimitMs, MIN_BACKOFF_MS } from "./retry.js";

/**
 * Retries leave only at multiples of this interval, so that an outage causes a bounded number of
 * them however many batches have failed. Each backoff limit is a multiple too.
 */
export const RETRY_TICK_INTERVAL_MS = MIN_BACKOFF_MS;

/** Merges the retries of the calls of one operation. */
export class RetrySchedule {
  /** The time of tick 0. It differs between clients, which spreads their retries. */
  readonly #epoch = performance.now();
  readonly #ticks = new Map<number, { calls: Call[]; timer: NodeJS.Timeout }>();

  /** `sendCalls` gets the calls of each tick, at once when `lifetime` ends. */
  constructor(
    lifetime: AbortSignal,
    private readonly sendCalls: (calls: Call[]) => void,
  ) {
    addAbortListener(lifetime, () => this.#ticks.forEach((_, tick) => this.#runTick(tick)));
  }

  /** Selects a random tick after `minDelayMs`, within the backoff limit of `retryIndex`. */
  scheduleRetry(call: Call, retryIndex: number, minDelayMs: number): void {
    const now = performance.now() - this.#epoch;
    const tickCount = computeBackoffLimitMs(retryIndex) / RETRY_TICK_INTERVAL_MS;
    const firstTick = Math.ceil((now + minDelayMs) / RETRY_TICK_INTERVAL_MS);
    const tick = firstTick + Math.floor(Math.random() * tickCount);
    const entry = this.#ticks.get(tick);
    if (entry) {
      entry.calls.push(call);
    } else {
      const delayMs = Math.ceil(tick * RETRY_TICK_INTERVAL_MS - now);
      this.#ticks.set(tick, {
        calls: [call],
        timer: setTimeout(() => this.#runTick(tick), delayMs),
      });
    }
  }

  #runTick(tick: number): void {
    const { calls = [], timer } = this.#ticks.get(tick) ?? {};
    this.#ticks.delete(tick);
    clearTimeout(timer);
    this.sendCalls(calls);
  }
}
