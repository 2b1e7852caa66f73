import { type AbandonedClaimHandler, BatchAttempt, type BatchContext } from "./batch_attempt.js";
import type { Call, Operation } from "./call.js";
import { AbortScope } from "./cancellation.js";
import type { GatewayPool } from "./gateways.js";
import type { Gateway } from "./health.js";
import { RetrySchedule } from "./retry_schedule.js";

export const MAX_BATCH_SIZE = 1000;
/** With this total length of its sales and sale lists, a batch of the longest keys is below 1 MiB. */
const MAX_TOTAL_SALE_LENGTH = 400_000;

/** Makes the attempts of one operation's calls. */
export class BatchSender implements BatchContext {
  readonly retries: RetrySchedule;

  constructor(
    readonly operation: Operation,
    readonly pool: GatewayPool,
    private readonly retryTimeoutMs: number,
    readonly onAbandonedClaim: AbandonedClaimHandler,
  ) {
    this.retries = new RetrySchedule(pool.lifetime, (calls) => this.sendRetries(calls));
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
    const { pool } = this;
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
    const scope = new AbortScope(pool.lifetime);
    const deadline = performance.now() + this.retryTimeoutMs;
    const attempt = new BatchAttempt(this, calls, deadline, scope.signal);
    const buildCopy = () => attempt.buildRequest();
    const first = buildCopy();
    if (first) {
      const timer = setTimeout(
        () => scope.abort(new Error(`no reply in ${this.retryTimeoutMs} ms`)),
        this.retryTimeoutMs,
      );
      attempt.finishAttempt(await pool.sendWithFailover(target, first, buildCopy, scope.signal));
      clearTimeout(timer);
    }
    scope.abort();
  }
}
