import type { Arguments, Call, Operation } from "./call.js";
import { AbortScope } from "./cancellation.js";
import { ApiError, createTransientFailure, type Failure, isConclusive } from "./errors.js";
import type { Attempt, GatewayPool } from "./gateways.js";
import { type Gateway, Health } from "./health.js";
import { type Fields, Outcome } from "./results.js";
import { RetrySchedule } from "./retry_schedule.js";
import { findListedSale } from "./sale_list.js";
import { parseObject, type Request, type Response } from "./transport.js";

export const MAX_BATCH_SIZE = 1000;
/** With this total length of its sales and sale lists, a batch of the longest keys is below 1 MiB. */
const MAX_TOTAL_SALE_LENGTH = 400_000;

export type AbandonedClaimHandler = (sale: string, key: string, result: Fields) => void;

interface BatchRequest extends Request {
  /** In the order of the body. */
  calls: Call[];
}

interface BatchReply {
  results: [outcomeIndex: number, number?: number, saleIndex?: number][];
  outcomes: Outcome[];
}

/** Marks the calls that have not ended as sent. Returns undefined if there are none. */
function buildRequest(operation: Operation, candidates: Call[]): BatchRequest | undefined {
  const calls = candidates.filter((call) => call.state !== "ended");
  if (calls.length === 0) {
    return undefined;
  }
  for (const call of calls) {
    call.state = "sent";
  }
  const listArguments = (name: keyof Arguments) => calls.map((call) => call.values[name]);
  const hasQuantities = calls.some((call) => (call.values.quantity ?? 1) > 1);
  const hasMinQuantities = calls.some((call) => (call.values.minQuantity ?? 1) > 1);
  const hasWaitlist = calls.some((call) => call.values.waitlist !== undefined);
  const body = JSON.stringify({
    sales: listArguments("sale"),
    keys: listArguments("key"),
    quantities: hasQuantities ? listArguments("quantity") : undefined,
    min_quantities: hasMinQuantities ? listArguments("minQuantity") : undefined,
    waitlist: hasWaitlist ? listArguments("waitlist") : undefined,
    expires_at: operation === "confirm" ? listArguments("expiresAt") : undefined,
  });
  return { method: "POST", path: `/v1/batch/${operation}`, body, calls };
}

/** Returns a valid result for each of `callCount` calls, or what applies to all of them. */
function decodeReply(response: Response, callCount: number): BatchReply | ApiError | Failure {
  const error = response.refusal ?? response.failure;
  if (error) {
    return error;
  }
  const { results, outcomes: documents } = parseObject(response.body ?? "");
  if (!Array.isArray(documents) || !Array.isArray(results) || results.length !== callCount) {
    return createTransientFailure(new Error(`expected a reply with ${callCount} results`));
  }
  const outcomes = documents.map((document: object | null) => document && new Outcome(document));
  const index = results.findIndex((result: [number] | null) => !result || !outcomes[result[0]]);
  return index < 0
    ? { results: results as BatchReply["results"], outcomes: outcomes as Outcome[] }
    : createTransientFailure(new Error(`result ${index} has no outcome`));
}

/** Makes the attempts of one operation's calls. */
export class BatchSender {
  readonly #retries: RetrySchedule;

  constructor(
    private readonly operation: Operation,
    private readonly pool: GatewayPool,
    private readonly retryTimeoutMs: number,
    private readonly onAbandonedClaim: AbandonedClaimHandler,
  ) {
    this.#retries = new RetrySchedule(pool.lifetime, (calls) => this.sendRetries(calls));
  }

  /** Sends one batch at once. Each further one needs a permit, because they grow with the backlog. */
  sendRetries(calls: Call[]): void {
    const permits = this.pool.attemptLimits[this.operation];
    while (calls.length > MAX_BATCH_SIZE) {
      const batch = calls.splice(0, MAX_BATCH_SIZE);
      void permits.acquirePermit(this.pool.lifetime).then(async (hasPermit) => {
        // Without a permit the client is closed, and this ends the calls.
        await this.sendBatch(batch, batch[0]?.retry?.gateway);
        if (hasPermit) {
          permits.releasePermit();
        }
      });
    }
    void this.sendBatch(calls, calls[0]?.retry?.gateway);
  }

  /** Makes one attempt for up to MAX_BATCH_SIZE calls, and avoids the gateway `previous`. */
  async sendBatch(calls: Call[], previous?: Gateway): Promise<void> {
    const { operation, pool } = this;
    if (pool.lifetime.aborted) {
      calls.forEach((call) => call.throwError(pool.lifetime.reason));
      return;
    }
    let saleLength = 0;
    const fittingCount = calls.findIndex(
      (call) => (saleLength += call.values.sale.length) > MAX_TOTAL_SALE_LENGTH,
    );
    if (fittingCount >= 0) {
      void this.sendBatch(calls.splice(fittingCount), previous);
    }
    const target = pool.selectGateway(previous);
    // If `previous` is selected, it has no alternative.
    if (previous && previous !== target && calls.some((call) => call.retry?.gateway === target)) {
      const excluded = calls.filter((call) => call.retry?.gateway === target);
      calls = calls.filter((call) => call.retry?.gateway !== target);
      void this.sendBatch(excluded, target);
    }
    const buildCopy = () => buildRequest(operation, calls);
    const first = buildCopy();
    if (first) {
      const deadline = performance.now() + this.retryTimeoutMs;
      const scope = new AbortScope(pool.lifetime);
      const timer = setTimeout(
        () => scope.abort(new Error(`no reply in ${this.retryTimeoutMs} ms`)),
        this.retryTimeoutMs,
      );
      const attempt = await pool.sendWithFailover(target, first, buildCopy, scope.signal);
      this.#completeAttempts(attempt, deadline, scope.signal);
      clearTimeout(timer);
      scope.abort();
    }
  }

  /** `signal` is aborted if the client is closed, or the attempt has lasted until `deadline`. */
  #completeAttempts(attempt: Attempt, deadline: number, signal: AbortSignal): void {
    const { operation, pool } = this;
    const { calls } = attempt.request as BatchRequest;
    const reply = decodeReply(attempt.response, calls.length);
    const isUntrusted = attempt.response.failure && pool.getBestHealth() === Health.Untrusted;
    let hasRetries = false;
    const retryCall = (call: Call, cause: unknown, retryAfterMs = 0) => {
      if (signal.aborted) {
        call.throwError(signal.reason);
      } else if (isUntrusted) {
        call.throwError(cause);
      } else if (call.state !== "ended") {
        hasRetries = true;
        const retryIndex = call.recordFailure(attempt.gateway, cause, deadline);
        this.#retries.scheduleRetry(call, retryIndex, retryAfterMs);
      }
    };
    calls.forEach((call, index) => {
      const hasOtherAttempts = attempt.hasOtherCopies || call.retry !== undefined;
      if (reply instanceof ApiError) {
        call.throwError(reply, !isConclusive(reply.code, operation, hasOtherAttempts));
      } else if ("cause" in reply) {
        retryCall(call, reply.cause, reply.retryAfterMs);
      } else {
        const result = reply.results[index] as BatchReply["results"][number];
        const outcome = reply.outcomes[result[0]] as Outcome;
        if (outcome.retryAfterMs === undefined) {
          this.#completeCall(call, outcome, result, hasOtherAttempts);
        } else {
          retryCall(call, outcome.error, outcome.retryAfterMs);
        }
      }
    });
    if (hasRetries) {
      pool.checkReadiness(attempt.gateway);
    }
  }

  #completeCall(
    call: Call,
    outcome: Outcome,
    [, number, saleIndex]: BatchReply["results"][number],
    hasOtherAttempts: boolean,
  ) {
    const { sale, key } = call.values;
    const listedSale = findListedSale(sale, saleIndex);
    const buildResult = () =>
      listedSale
        ? { ...outcome.buildResult(number), sale: listedSale }
        : outcome.buildResult(number);
    if (!outcome.isFinal && !isConclusive(outcome.code, this.operation, hasOtherAttempts)) {
      call.throwError(outcome.error ?? new ApiError(outcome.code), true);
    } else if (outcome.error) {
      call.throwError(outcome.error, false);
    } else if (call.state !== "ended") {
      call.returnResult(buildResult());
    } else if (this.operation === "claim" && number !== undefined) {
      // An exception of the handler must not affect the batch's other calls.
      queueMicrotask(() => this.onAbandonedClaim(listedSale ?? sale, key, buildResult()));
    }
  }
}
