import type { Arguments, Call, Operation } from "./call.js";
import { ApiError, isConclusive } from "./errors.js";
import type { Attempt, GatewayPool } from "./gateways.js";
import { type Gateway, Health } from "./health.js";
import { type Fields, Outcome } from "./results.js";
import type { RetrySchedule } from "./retry_schedule.js";
import { findListedSale } from "./sale_list.js";
import { parseObject, type Request } from "./transport.js";

export type AbandonedClaimHandler = (sale: string, key: string, result: Fields) => void;

/** What the attempts of one operation share. */
export interface BatchContext {
  readonly operation: Operation;
  readonly pool: GatewayPool;
  readonly retries: RetrySchedule;
  readonly onAbandonedClaim: AbandonedClaimHandler;
}

type KeyResult = [outcomeIndex: number, number?: number, saleIndex?: number];

/** A whole reply, or one line of an incremental one. */
interface ReplyPart {
  /** The index in the request of each result. Absent in a whole reply. */
  indexes: number[] | undefined;
  results: KeyResult[];
  outcomes: Outcome[];
}

function encodeBatch(operation: Operation, calls: Call[]): string {
  const listArguments = (name: keyof Arguments) => calls.map((call) => call.values[name]);
  const hasQuantities = calls.some((call) => (call.values.quantity ?? 1) > 1);
  const hasMinQuantities = calls.some((call) => (call.values.minQuantity ?? 1) > 1);
  const hasWaitlist = calls.some((call) => call.values.waitlist !== undefined);
  return JSON.stringify({
    sales: listArguments("sale"),
    keys: listArguments("key"),
    quantities: hasQuantities ? listArguments("quantity") : undefined,
    min_quantities: hasMinQuantities ? listArguments("minQuantity") : undefined,
    waitlist: hasWaitlist ? listArguments("waitlist") : undefined,
    expires_at: operation === "confirm" ? listArguments("expiresAt") : undefined,
  });
}

/** Returns undefined unless each result has an outcome, and an index below `keyCount`. */
function parsePart(json: string, keyCount: number): ReplyPart | undefined {
  const { indexes, results, outcomes: documents } = parseObject(json) as Partial<ReplyPart>;
  const hasValidIndexes =
    indexes === undefined ||
    (Array.isArray(indexes) &&
      indexes.every((index) => Number.isInteger(index) && index >= 0 && index < keyCount));
  if (!hasValidIndexes || !Array.isArray(documents) || !Array.isArray(results)) {
    return undefined;
  }
  const outcomes = documents.map((document: object | null) => document && new Outcome(document));
  return results.length === (indexes?.length ?? keyCount) &&
    results.every((result: KeyResult | null) => result && outcomes[result[0]])
    ? { indexes, results, outcomes: outcomes as Outcome[] }
    : undefined;
}

/**
 * One attempt for the calls of a batch. Each call gets the first result that any copy of the request
 * returns for it.
 */
export class BatchAttempt {
  /** An element is undefined once its call has a result. */
  readonly #calls: (Call | undefined)[];
  #copyCount = 0;

  /** `signal` is aborted if the client is closed, or the attempt has lasted until `deadline`. */
  constructor(
    private readonly context: BatchContext,
    calls: Call[],
    private readonly deadline: number,
    private readonly signal: AbortSignal,
  ) {
    this.#calls = [...calls];
  }

  /** Marks the calls that have no result and have not ended as sent. Returns undefined if none is. */
  buildRequest(): Request | undefined {
    const calls: Call[] = [];
    const callIndexes: number[] = [];
    this.#calls.forEach((call, index) => {
      if (call && call.state !== "ended") {
        call.state = "sent";
        calls.push(call);
        callIndexes.push(index);
      }
    });
    if (calls.length === 0) {
      return undefined;
    }
    this.#copyCount++;
    return {
      method: "POST",
      path: `/v1/batch/${this.context.operation}`,
      headers: { Prefer: "incremental" },
      body: encodeBatch(this.context.operation, calls),
      handleLine: (line, source) => this.#completeCalls(line, source, callIndexes),
    };
  }

  /** Takes the last response of the copies. */
  finishAttempt({ request, response, gateway }: Attempt): void {
    const { operation, pool } = this.context;
    if (response.body !== undefined) {
      request.handleLine?.(response.body, gateway);
    }
    const { refusal, failure } = response;
    const calls = this.#calls.splice(0).filter((call) => call !== undefined);
    if (calls.length === 0) {
      return;
    }
    const cause = failure?.cause ?? new Error("the reply has no valid result for the key");
    const isUntrusted = failure && pool.getBestHealth() === Health.Untrusted;
    for (const call of calls) {
      if (refusal) {
        const hasOtherAttempts = this.#hasOtherAttempts(call);
        call.throwError(refusal, !isConclusive(refusal.code, operation, hasOtherAttempts));
      } else if (isUntrusted && !this.signal.aborted) {
        call.throwError(cause);
      } else {
        this.#retryCall(call, gateway, cause, failure?.retryAfterMs);
      }
    }
  }

  #hasOtherAttempts(call: Call): boolean {
    return this.#copyCount > 1 || call.retry !== undefined;
  }

  #retryCall(call: Call, source: Gateway, cause: unknown, retryAfterMs = 0): void {
    if (this.signal.aborted) {
      call.throwError(this.signal.reason);
    } else if (call.state !== "ended") {
      const retryIndex = call.recordFailure(source, cause, this.deadline);
      this.context.retries.scheduleRetry(call, retryIndex, retryAfterMs);
      this.context.pool.checkReadiness(source);
    }
  }

  /** `callIndexes` has the index in #calls of each key of the copy that `json` answers. */
  #completeCalls(json: string, source: Gateway, callIndexes: number[]): void {
    const part = parsePart(json, callIndexes.length);
    part?.results.forEach((result, resultIndex) => {
      const index = callIndexes[part.indexes?.[resultIndex] ?? resultIndex] as number;
      const call = this.#calls[index];
      if (call) {
        this.#calls[index] = undefined;
        const outcome = part.outcomes[result[0]] as Outcome;
        if (outcome.retryAfterMs === undefined) {
          this.#completeCall(call, outcome, result);
        } else {
          this.#retryCall(call, source, outcome.error, outcome.retryAfterMs);
        }
      }
    });
  }

  #completeCall(call: Call, outcome: Outcome, [, number, saleIndex]: KeyResult): void {
    const { operation, onAbandonedClaim } = this.context;
    const { sale, key } = call.values;
    const listedSale = findListedSale(sale, saleIndex);
    const buildResult = () =>
      listedSale
        ? { ...outcome.buildResult(number), sale: listedSale }
        : outcome.buildResult(number);
    if (!outcome.isFinal && !isConclusive(outcome.code, operation, this.#hasOtherAttempts(call))) {
      call.throwError(outcome.error ?? new ApiError(outcome.code), true);
    } else if (outcome.error) {
      call.throwError(outcome.error, false);
    } else if (call.state !== "ended") {
      call.returnResult(buildResult());
    } else if (operation === "claim" && number !== undefined) {
      // An exception of the handler must not affect the batch's other calls.
      queueMicrotask(() => onAbandonedClaim(listedSale ?? sale, key, buildResult()));
    }
  }
}
