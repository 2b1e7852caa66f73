import type { ConnectionOptions } from "node:tls";

import type { AbandonedClaimHandler } from "./batch_attempt.js";
import { BatchSender } from "./batch_sender.js";
import type { Arguments, Operation } from "./call.js";
import { CallQueue } from "./call_queue.js";
import { followChanges } from "./changes.js";
import { ApiError, ClosedError, convertFailure, createTransientFailure } from "./errors.js";
import { followFeed, followSale } from "./events.js";
import { GatewayPool } from "./gateways.js";
import { convertFields, type Fields, Outcome } from "./results.js";
import { retryExchange } from "./retry.js";
import { formatSaleList } from "./sale_list.js";
import { parseObject, type Request, Transport } from "./transport.js";
import type * as types from "./types.js";
import {
  createArgumentError,
  validateExpiry,
  validateKey,
  validateQuantity,
  validateSale,
} from "./validation.js";

/** The largest delay of setTimeout. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

export interface Config {
  /** URLs such as https://10.0.0.1:7400. One may front several gateways. */
  gateways: readonly string[];
  token: string;
  /** For https URLs, such as `{ ca }`. By default, Node's certificate authorities are trusted. */
  tls?: ConnectionOptions;
  /** Bounds the retries of a call. The default is 30 s. */
  retryTimeoutMs?: number;
  /**
   * Receives the seats or positions that arrive for a claim whose signal was aborted or whose
   * retries have ended. They stay with the key, since the caller may repeat the claim. The default
   * emits a process warning.
   */
  onAbandonedClaim?: (sale: string, key: string, result: types.Grant | types.WaitlistEntry) => void;
}

export interface CallOptions {
  signal?: AbortSignal;
}

/** Every call with one key must have the same quantity, minQuantity and waitlist. */
export interface ClaimOptions extends CallOptions {
  /** The number of adjacent seats; 1 by default. The claim that takes the last seat can get fewer. */
  quantity?: number;
  /** Makes the claim get "sold_out" instead of fewer seats. It needs a sale with holds. */
  minQuantity?: number;
  /** Whether to take a position after the last seat. By default false in a tour, and else true. */
  waitlist?: boolean;
}

function warnOfAbandonedClaim(sale: string, key: string, result: Fields): void {
  process.emitWarning(
    `the cancelled claim of key "${key}" in sale "${sale}" got ${JSON.stringify(result)}; ` +
      "repeat it or void the key",
    "AbandonedClaimWarning",
  );
}

/**
 * Merges concurrent calls into batches across sales, retries unknown outcomes with the same key,
 * and fails over between gateways. Share one per process, so that its batches are large.
 *
 * An expected refusal, such as "sold_out", is a result. A call rejects with an UnknownOutcomeError
 * if its request may have taken effect, and otherwise with an ApiError, a ClosedError or the
 * signal's reason.
 */
export class Client {
  readonly #lifetime = new AbortController();
  readonly #pool: GatewayPool;
  readonly #queues: Record<Operation, CallQueue>;
  readonly #retryTimeoutMs: number;

  /** Validates `config`. Connections are opened on demand. */
  constructor(config: Config) {
    const { token, retryTimeoutMs = 30_000 } = config;
    if (typeof token !== "string" || !/^[ -~]+$/.test(token.trim())) {
      throw new ApiError("invalid_request", "expected a token of printable ASCII characters");
    } else if (!(retryTimeoutMs > 0)) {
      throw createArgumentError("retryTimeoutMs", retryTimeoutMs, "a positive number");
    }
    const transport = new Transport(token.trim(), config.tls);
    this.#pool = new GatewayPool(config.gateways, transport, this.#lifetime.signal);
    this.#retryTimeoutMs = Math.min(retryTimeoutMs, MAX_TIMEOUT_MS);
    const onAbandonedClaim =
      (config.onAbandonedClaim as AbandonedClaimHandler | undefined) ?? warnOfAbandonedClaim;
    const createQueue = (operation: Operation) =>
      new CallQueue(new BatchSender(operation, this.#pool, this.#retryTimeoutMs, onAbandonedClaim));
    this.#queues = {
      claim: createQueue("claim"),
      confirm: createQueue("confirm"),
      release: createQueue("release"),
      lookup: createQueue("lookup"),
    };
  }

  /**
   * Ends all calls and subscriptions with a ClosedError, and closes the connections. For a call that
   * was sent, that error is the cause of an UnknownOutcomeError.
   */
  close(): void {
    this.#lifetime.abort(new ClosedError());
    this.#pool.transport.close();
  }

  /** Store `key` before the call; a repeated claim gets the same seats. */
  async claim(sale: string, key: string, options: ClaimOptions = {}): Promise<types.ClaimResult> {
    validateSale(sale);
    return this.#submitClaim(sale, key, options);
  }

  /**
   * Claims in the first of 1 to 32 sales of `tour` that has seats. A repeated call must have the
   * same sales. `key` has the form {customer}order.
   */
  async claimBest(
    tour: string,
    sales: readonly string[],
    key: string,
    options: ClaimOptions = {},
  ): Promise<types.BestClaimResult> {
    const list = formatSaleList(tour, sales);
    if (options.waitlist && sales.length > 1) {
      throw createArgumentError("waitlist", options.waitlist, "false with several sales");
    }
    return this.#submitClaim(list, key, options);
  }

  /** Makes the hold or offer with the given `expiresAt` permanent. */
  async confirm(
    sale: string,
    key: string,
    expiresAt: types.Timestamp,
    options: CallOptions = {},
  ): Promise<types.ConfirmResult> {
    validateExpiry(expiresAt);
    return this.#submitCall("confirm", { sale, key, expiresAt }, options);
  }

  /** Returns held or offered seats, or leaves the waitlist. Confirmed seats stay confirmed. */
  async release(
    sale: string,
    key: string,
    options: CallOptions = {},
  ): Promise<types.ReleaseResult> {
    return this.#submitCall("release", { sale, key }, options);
  }

  /** Returns the current state of `key` without claiming a seat. */
  async lookup(sale: string, key: string, options: CallOptions = {}): Promise<types.LookupResult> {
    return this.#submitCall("lookup", { sale, key }, options);
  }

  /**
   * Cancels `key` permanently, including a claim that is still in flight. With a client token, a
   * key whose seats are confirmed, or need no confirmation, keeps them and returns "confirmed".
   */
  async void(sale: string, key: string, options: CallOptions = {}): Promise<types.VoidResult> {
    validateSale(sale);
    validateKey(key);
    // A proxy such as nginx decodes the path, and refuses dot segments that leave its root.
    const target = key.includes("../")
      ? { path: `/v1/sales/${sale}/void`, headers: { "Idempotency-Key": JSON.stringify(key) } }
      : { path: `/v1/sales/${sale}/claims/${encodeURIComponent(key)}/void` };
    const result = await this.#sendVoid({ method: "POST", ...target }, sale, key, options);
    delete result.sale;
    return result;
  }

  /** Voids `key` in each of the sales, and so abandons a claimBest. */
  async voidAll(
    tour: string,
    sales: readonly string[],
    key: string,
    options: CallOptions = {},
  ): Promise<types.VoidAllResult> {
    const list = formatSaleList(tour, sales);
    validateKey(key);
    const request = {
      method: "POST",
      path: `/v1/tours/${tour}/void`,
      headers: { "Idempotency-Key": JSON.stringify(key) },
      body: JSON.stringify({ sales }),
    } as const;
    return this.#sendVoid(request, list, key, options);
  }

  /** Returns the exact counts of a sale. It takes a round trip through every shard. */
  async read(sale: string, options: CallOptions = {}): Promise<types.Reading> {
    validateSale(sale);
    const request = { method: "GET", path: `/v1/sales/${sale}` } as const;
    return (await this.#fetchDocument(request, sale, "", options)) as unknown as types.Reading;
  }

  /** Returns the settings of a tour and the sums of an exact read of each of its sales. */
  async readTour(tour: string, options: CallOptions = {}): Promise<types.TourReading> {
    return (await this.#fetchTourDocument(tour, "", options)) as unknown as types.TourReading;
  }

  /**
   * Returns the sales of a tour in the order of their names. The gateway answers from its own copy,
   * which is as old as the live feed.
   */
  async readAvailability(
    tour: string,
    options: CallOptions = {},
  ): Promise<types.SaleAvailability[]> {
    const document = await this.#fetchTourDocument(tour, "/availability", options);
    return document.sales as types.SaleAvailability[];
  }

  /**
   * Yields the current state of `sale` and then each event, until the sale is deleted. Reconnects
   * through any gateway, and omits the events that a reconnection repeats.
   */
  async *subscribe(sale: string, options: CallOptions = {}): AsyncGenerator<types.SaleEvent, void> {
    validateSale(sale);
    yield* followSale(this.#pool, sale, options.signal);
  }

  /**
   * Yields the live feed of all sales whose name starts with `prefix`. After a reconnection, the
   * state of each sale and "synchronized" are repeated.
   */
  subscribeFeed(prefix = "", options: CallOptions = {}): AsyncGenerator<types.FeedEvent, void> {
    const path = `/v1/events${prefix && `?prefix=${encodeURIComponent(prefix)}`}`;
    return followFeed(this.#pool, path, options.signal);
  }

  /**
   * Yields each change once and in order, in pages. An idle feed has two empty pages a second. It
   * retries through any gateway until the signal is aborted, and needs an auditor or admin token. A
   * cursor that is too old gets an ApiError with the code cursor_expired.
   */
  followChanges(options: types.ChangeOptions = {}): AsyncGenerator<types.ChangePage, void> {
    return followChanges(this.#pool, this.#retryTimeoutMs, options);
  }

  #submitCall<Result>(operation: Operation, values: Arguments, options: CallOptions) {
    validateSale(values.sale);
    validateKey(values.key);
    return this.#queues[operation].submitCall(values, options.signal) as Promise<Result>;
  }

  #fetchTourDocument(tour: string, suffix: string, options: CallOptions) {
    validateSale(tour, "tour");
    const request = { method: "GET", path: `/v1/tours/${tour}${suffix}` } as const;
    return this.#fetchDocument(request, "", "", options);
  }

  /** `sale` is a valid name or sale list. */
  #submitClaim<Result>(sale: string, key: string, options: ClaimOptions) {
    const { quantity = 1, minQuantity = 1, waitlist, signal } = options;
    validateKey(key);
    validateQuantity("quantity", quantity);
    validateQuantity("minQuantity", minQuantity, quantity);
    if (waitlist !== undefined && typeof waitlist !== "boolean") {
      throw createArgumentError("waitlist", waitlist, "a boolean");
    }
    const values = { sale, key, quantity, minQuantity, waitlist };
    return this.#queues.claim.submitCall(values, signal) as Promise<Result>;
  }

  async #sendVoid(
    request: Request,
    list: string,
    key: string,
    options: CallOptions,
  ): Promise<types.VoidAllResult> {
    try {
      const document = await this.#fetchDocument(request, list, key, options);
      const { sale = null, seat, grantedAt } = document;
      const quantity = seat ? document.quantity : null;
      const outcome = new Outcome({ code: "voided", sale, quantity, grantedAt });
      return outcome.buildResult(seat as number | undefined) as unknown as types.VoidAllResult;
    } catch (error) {
      if (error instanceof ApiError && error.code === "confirmed") {
        return { status: "confirmed" };
      }
      throw error;
    }
  }

  async #fetchDocument(request: Request, sale: string, key: string, options: CallOptions) {
    let document: Fields = {};
    const handleBody = (body: string) => {
      document = convertFields(parseObject(body));
      return "sale" in document || "sales" in document || "voided" in document
        ? undefined
        : createTransientFailure(new Error("the reply names no sale"));
    };
    const operation = request.method === "GET" ? "read" : "void";
    const exchange = { operation, request, handleBody } as const;
    const failure = await retryExchange(this.#pool, this.#retryTimeoutMs, exchange, options.signal);
    if (failure) {
      throw convertFailure(failure, sale, key);
    }
    return document;
  }
}
