import { convertFailure } from "./errors.js";
import type { Gateway } from "./health.js";
import type { Fields } from "./results.js";

export type Operation = "claim" | "confirm" | "release" | "lookup";

export interface Arguments {
  /** A sale's name, or in a claim a sale list. */
  sale: string;
  key: string;
  quantity?: number;
  minQuantity?: number;
  waitlist?: boolean | undefined;
  expiresAt?: string;
}

/** Exists from a call's first failed attempt. */
interface RetryState {
  retryIndex: number;
  /** These two describe the last failed attempt. */
  gateway: Gateway;
  cause: unknown;
  /** Ends the call at its retry timeout. */
  readonly timer: NodeJS.Timeout;
}

/** A call of a batched operation. */
export class Call {
  state: "queued" | "sent" | "ended" = "queued";
  retry: RetryState | undefined = undefined;

  constructor(
    readonly values: Arguments,
    private readonly resolve: (result: Fields) => void,
    private readonly reject: (reason: unknown) => void,
  ) {}

  returnResult(result: Fields): void {
    this.#markEnded();
    this.resolve(result);
  }

  /** Without `isOutcomeUnknown`, the outcome is unknown if the call was sent. */
  throwError(cause: unknown, isOutcomeUnknown = this.state === "sent"): void {
    if (this.state !== "ended") {
      this.#markEnded();
      this.reject(convertFailure({ cause, isOutcomeUnknown }, this.values.sale, this.values.key));
    }
  }

  /**
   * Returns the index of the retry that must follow.
   * @param deadline The end of the retries, if this is the first failure.
   */
  recordFailure(gateway: Gateway, cause: unknown, deadline: number): number {
    const timer =
      this.retry?.timer ??
      setTimeout(
        () => this.throwError(this.retry?.cause),
        Math.max(Math.ceil(deadline - performance.now()), 0),
      );
    this.retry = { retryIndex: (this.retry?.retryIndex ?? -1) + 1, gateway, cause, timer };
    return this.retry.retryIndex;
  }

  #markEnded(): void {
    this.state = "ended";
    clearTimeout(this.retry?.timer);
  }
}
