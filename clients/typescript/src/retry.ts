import { setTimeout as sleep } from "node:timers/promises";

import { AbortScope } from "./cancellation.js";
import { type Failure, isConclusive } from "./errors.js";
import type { Attempt, GatewayPool } from "./gateways.js";
import { type Gateway, Health } from "./health.js";
import type { Request } from "./transport.js";

export const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;

export function computeBackoffLimitMs(retryIndex: number): number {
  return Math.min(MIN_BACKOFF_MS * 2 ** retryIndex, MAX_BACKOFF_MS);
}

/** Adds a random delay whose limit doubles with `retryIndex`. Returns early if aborted. */
export async function waitBeforeRetry(
  retryIndex: number,
  failure: Failure | undefined,
  signal: AbortSignal,
): Promise<void> {
  const delayMs = (failure?.retryAfterMs ?? 0) + Math.random() * computeBackoffLimitMs(retryIndex);
  await sleep(delayMs, undefined, { signal }).catch(() => undefined);
}

/** An unbatched request. */
export interface Exchange {
  readonly operation: "void" | "read" | "changes";
  readonly request: Request;
  /** Returns a transient failure if the request must be repeated. */
  handleBody(body: string): Failure | undefined;
}

/** Repeats an exchange until it succeeds, or returns why it failed. */
export async function retryExchange(
  pool: GatewayPool,
  timeoutMs: number,
  exchange: Exchange,
  signal?: AbortSignal,
): Promise<Failure | undefined> {
  const scope = new AbortScope(pool.lifetime, signal);
  let failure: Failure | undefined;
  let hasTimedOut = false;
  const timer = setTimeout(() => {
    hasTimedOut = true;
    scope.abort(failure?.cause ?? new Error(`no reply in ${timeoutMs} ms`));
  }, timeoutMs);
  try {
    const { operation, request } = exchange;
    const permits = pool.attemptLimits[operation];
    let previous: Gateway | undefined;
    for (let retryIndex = 0; !scope.signal.aborted; retryIndex++) {
      if (!(await permits.acquirePermit(scope.signal))) {
        break;
      }
      let attempt: Attempt;
      try {
        if (scope.signal.aborted) {
          break;
        }
        const target = pool.selectGateway(previous);
        attempt = await pool.sendWithFailover(target, request, () => request, scope.signal);
      } finally {
        permits.releasePermit();
      }
      const { body = "", refusal } = attempt.response;
      const hasOtherAttempts = retryIndex > 0 || attempt.hasOtherCopies;
      if (refusal) {
        const isOutcomeUnknown = !isConclusive(refusal.code, operation, hasOtherAttempts);
        return { cause: refusal, isOutcomeUnknown };
      }
      failure = attempt.response.failure ?? exchange.handleBody(body);
      if (!failure || pool.getBestHealth() === Health.Untrusted) {
        return failure;
      }
      previous = attempt.gateway;
      pool.checkReadiness(previous);
      await waitBeforeRetry(retryIndex, failure, scope.signal);
    }
    return { cause: scope.signal.reason, isOutcomeUnknown: hasTimedOut || previous !== undefined };
  } finally {
    clearTimeout(timer);
    scope.abort();
  }
}
