import { setTimeout as sleep } from "node:timers/promises";

import { AbortScope } from "./cancellation.js";
import { type Failure, isConclusive } from "./errors.js";
import type { Attempt, GatewayPool } from "./gateways.js";
import { type Gateway, Health } from "./health.js";
import type { Request } from "./transport.js";

const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;

/** Adds a random delay whose limit doubles with `retryIndex`. Returns early if aborted. */
export async function waitBeforeRetry(
  retryIndex: number,
  failure: Failure | undefined,
  signal: AbortSignal,
): Promise<void> {
  const limitMs = Math.min(MIN_BACKOFF_MS * 2 ** retryIndex, MAX_BACKOFF_MS);
  const delayMs = (failure?.retryAfterMs ?? 0) + Math.random() * limitMs;
  await sleep(delayMs, undefined, { signal }).catch(() => undefined);
}

export interface Exchange {
  /** Names the call: claim, confirm, release, lookup, void or read. */
  readonly operation: string;
  /** Builds each attempt and copy. Returns undefined if no further one is needed. */
  buildRequest(): Request | undefined;
  /** Returns a transient failure if `request`, which `body` answers, must be repeated. */
  handleBody(body: string, request: Request, hasOtherAttempts: boolean): Failure | undefined;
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
    const buildCopy = () => exchange.buildRequest();
    let previous: Gateway | undefined;
    for (let retryIndex = 0; !scope.signal.aborted; retryIndex++) {
      const permits = pool.attemptLimits.selectSemaphore(exchange.operation, retryIndex > 0);
      if (!(await permits.acquirePermit(scope.signal))) {
        break;
      }
      let attempt: Attempt;
      try {
        if (scope.signal.aborted) {
          break;
        }
        const request = exchange.buildRequest();
        if (!request) {
          return undefined;
        }
        attempt = await pool.sendWithFailover(request, buildCopy, scope.signal, previous);
      } finally {
        permits.releasePermit();
      }
      const { body = "", refusal } = attempt.response;
      const hasOtherAttempts = retryIndex > 0 || attempt.hasOtherCopies;
      if (refusal) {
        const isOutcomeUnknown = !isConclusive(refusal.code, exchange.operation, hasOtherAttempts);
        return { cause: refusal, isOutcomeUnknown };
      }
      failure =
        attempt.response.failure ?? exchange.handleBody(body, attempt.request, hasOtherAttempts);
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
