import { addAbortListener } from "./cancellation.js";
import {
  ApiError,
  convertFailure,
  createTransientFailure,
  type Failure,
  isConclusive,
  UnknownOutcomeError,
} from "./errors.js";
import { type Fields, Outcome } from "./results.js";
import type { Exchange } from "./retry.js";
import { parseObject, type Request } from "./transport.js";

const MAX_BATCH_SIZE = 1000;
/** This many batches of a queue can be in flight before a call waits for others. */
export const IMMEDIATE_BATCH_COUNT = 4;
/** An older batch no longer counts as in flight, so a failed shard delays no call for another. */
const MAX_QUEUE_DELAY_MS = 100;

export type Operation = "claim" | "confirm" | "release" | "lookup";
export type AbandonedClaimHandler = (sale: string, key: string, result: Fields) => void;

export interface Arguments {
  key: string;
  quantity?: number;
  expiresAt?: string;
}

interface Call {
  arguments: Arguments;
  state: "queued" | "sent" | "cancelled";
  resolve(result: Fields): void;
  reject(reason: unknown): void;
}

interface CallQueue {
  readonly sale: string;
  readonly operation: Operation;
  readonly calls: Call[];
  inFlightCount: number;
  isFlushScheduled: boolean;
}

/**
 * Doubles with each further batch in flight. A call therefore waits for only a fraction of a round
 * trip at any steady rate.
 */
export function computeMinBatchSize(inFlightCount: number): number {
  return Math.min(2 ** Math.max(inFlightCount + 1 - IMMEDIATE_BATCH_COUNT, 0), MAX_BATCH_SIZE);
}

interface BatchRequest extends Request {
  /** In the order of the body. */
  calls: Call[];
}

/** A retry or copy carries only the calls that are neither answered nor cancelled. */
class Batch implements Exchange {
  constructor(
    readonly queue: CallQueue,
    public calls: Call[],
    readonly onAbandonedClaim: AbandonedClaimHandler,
    /** Runs before each attempt and copy. */
    readonly onSend: () => void,
  ) {}

  get operation(): Operation {
    return this.queue.operation;
  }

  buildRequest(): BatchRequest | undefined {
    this.onSend();
    this.calls = this.calls.filter((call) => call.state !== "cancelled");
    if (this.calls.length === 0) {
      return undefined;
    }
    for (const call of this.calls) {
      call.state = "sent";
    }
    const { sale, operation } = this.queue;
    const listArguments = (name: keyof Arguments) => this.calls.map((call) => call.arguments[name]);
    const hasQuantities = this.calls.some((call) => (call.arguments.quantity ?? 1) > 1);
    const body = JSON.stringify({
      keys: listArguments("key"),
      quantities: hasQuantities ? listArguments("quantity") : undefined,
      expires_at: operation === "confirm" ? listArguments("expiresAt") : undefined,
    });
    return {
      method: "POST",
      path: `/v1/sales/${sale}/batch/${operation}`,
      body,
      calls: this.calls,
    };
  }

  handleBody(
    body: string,
    { calls }: BatchRequest,
    hasOtherAttempts: boolean,
  ): Failure | undefined {
    const { results, outcomes: documents } = parseObject(body);
    if (!Array.isArray(documents) || !Array.isArray(results) || results.length !== calls.length) {
      return createTransientFailure(new Error(`expected a reply with ${calls.length} results`));
    }
    const outcomes = documents.map((document: object | null) => document && new Outcome(document));
    let failure: Failure | undefined;
    this.calls = calls.filter((call, index) => {
      const element = results[index] as [outcomeIndex: number, number?: number] | null;
      const outcome = element && outcomes[element[0]];
      if (!outcome) {
        failure ??= createTransientFailure(new Error(`result ${index} has no outcome`));
      } else if (outcome.retryAfterMs === undefined) {
        this.#completeCall(call, outcome, element[1], hasOtherAttempts);
        return false;
      } else if (outcome.retryAfterMs > (failure?.retryAfterMs ?? -1)) {
        failure = createTransientFailure(outcome.error, outcome.retryAfterMs);
      }
      return true;
    });
    return failure;
  }

  #completeCall(
    call: Call,
    outcome: Outcome,
    number: number | undefined,
    hasOtherAttempts: boolean,
  ) {
    const { sale, operation } = this.queue;
    const { key } = call.arguments;
    if (!outcome.isFinal && !isConclusive(outcome.code, operation, hasOtherAttempts)) {
      call.reject(new UnknownOutcomeError(sale, key, outcome.error ?? new ApiError(outcome.code)));
    } else if (outcome.error) {
      call.reject(outcome.error);
    } else if (call.state !== "cancelled") {
      call.resolve(outcome.buildResult(number));
    } else if (operation === "claim" && number !== undefined) {
      // An exception of the handler must not affect the batch's other calls.
      queueMicrotask(() => this.onAbandonedClaim(sale, key, outcome.buildResult(number)));
    }
  }
}

/** Merges the calls that have the same sale and operation. */
export class Batcher {
  readonly #queues = new Map<string, CallQueue>();

  constructor(
    readonly runExchange: (exchange: Exchange) => Promise<Failure | undefined>,
    readonly onAbandonedClaim: AbandonedClaimHandler,
  ) {}

  submitCall(sale: string, operation: Operation, values: Arguments, signal?: AbortSignal) {
    signal?.throwIfAborted();
    const id = `${operation} ${sale}`;
    let queue = this.#queues.get(id);
    if (!queue) {
      queue = { sale, operation, calls: [], inFlightCount: 0, isFlushScheduled: false };
      this.#queues.set(id, queue);
    }
    this.#scheduleFlush(id, queue);
    const { calls } = queue;
    let removeListener: (() => void) | undefined;
    const result = new Promise<Fields>((resolve, reject) => {
      const call: Call = { arguments: values, state: "queued", resolve, reject };
      calls.push(call);
      removeListener =
        signal &&
        addAbortListener(signal, () => {
          const failure = {
            cause: signal.reason as unknown,
            isOutcomeUnknown: call.state === "sent",
          };
          call.state = "cancelled";
          call.reject(convertFailure(failure, sale, values.key));
        });
    });
    return removeListener ? result.finally(removeListener) : result;
  }

  /** The calls of one turn of the event loop share a batch. */
  #scheduleFlush(id: string, queue: CallQueue): void {
    if (queue.isFlushScheduled) {
      return;
    }
    queue.isFlushScheduled = true;
    setImmediate(() => {
      queue.isFlushScheduled = false;
      while (queue.calls.length >= computeMinBatchSize(queue.inFlightCount)) {
        void this.#runBatch(id, queue);
      }
      if (queue.inFlightCount === 0) {
        this.#queues.delete(id);
      }
    });
  }

  async #runBatch(id: string, queue: CallQueue): Promise<void> {
    let hasSlot = true;
    const releaseSlot = () => {
      if (hasSlot) {
        hasSlot = false;
        queue.inFlightCount--;
        this.#scheduleFlush(id, queue);
      }
    };
    queue.inFlightCount++;
    // A batch that waits for AttemptLimits keeps its slot, so that later calls form larger batches.
    let slotTimer: NodeJS.Timeout | undefined;
    const calls = queue.calls.splice(0, MAX_BATCH_SIZE);
    const batch = new Batch(queue, calls, this.onAbandonedClaim, () => {
      slotTimer ??= setTimeout(releaseSlot, MAX_QUEUE_DELAY_MS);
    });
    const failure = await this.runExchange(batch);
    clearTimeout(slotTimer);
    releaseSlot();
    if (failure) {
      for (const call of batch.calls) {
        call.reject(convertFailure(failure, queue.sale, call.arguments.key));
      }
    }
  }
}
