import { setTimeout as sleep } from "node:timers/promises";

import { AbortScope } from "./cancellation.js";
import { type Failure, qualifyRefusal } from "./errors.js";
import type { GatewayPool } from "./gateways.js";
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
  /** Returns undefined if no further attempt is needed. */
  buildRequest(): Request | undefined;
  /** Returns a transient failure if the request must be repeated. */
  handleBody(body: string, hasOtherAttempts: boolean): Failure | undefined;
}

/** Repeats an exchange until it succeeds, or returns why it failed. */
export async function retryExchange(
  pool: GatewayPool,
  timeoutMs: number,
  exchange: Exchange,
  signal?: AbortSignal,
): Promise<Failure | undefined> {
  const scope = new AbortScope(pool.lifetime, signal);
  if (scope.signal.aborted) {
    scope.abort();
    return { cause: scope.signal.reason, isOutcomeUnknown: false };
  }
  let failure: Failure | undefined;
  const timer = setTimeout(() => {
    scope.abort(failure?.cause ?? new Error(`no reply in ${timeoutMs} ms`));
  }, timeoutMs);
  try {
    let previous: Gateway | undefined;
    for (let retryIndex = 0; !scope.signal.aborted; retryIndex++) {
      const request = exchange.buildRequest();
      if (!request) {
        return undefined;
      }
      const attempt = await pool.sendWithFailover(request, scope.signal, previous);
      const { body = "", refusal } = attempt.response;
      const hasOtherAttempts = retryIndex > 0 || attempt.hasOtherCopies;
      if (refusal) {
        return qualifyRefusal(refusal, hasOtherAttempts);
      }
      failure = attempt.response.failure ?? exchange.handleBody(body, hasOtherAttempts);
      if (!failure || pool.getBestHealth() === Health.Untrusted) {
        return failure;
      }
      previous = attempt.gateway;
      pool.checkReadiness(previous);
      await waitBeforeRetry(retryIndex, failure, scope.signal);
    }
    return { cause: scope.signal.reason, isOutcomeUnknown: true };
  } finally {
    clearTimeout(timer);
    scope.abort();
  }
}
