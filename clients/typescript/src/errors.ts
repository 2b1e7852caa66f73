/** A refusal that an immediate retry cannot fix. */
export class ApiError extends Error {
  override readonly name = "ApiError";

  /**
   * @param code A problem code of the HTTP API, such as unknown_sale or key_reused. An argument
   *   that the client refuses to send has invalid_request.
   */
  constructor(
    readonly code: string,
    detail?: string,
  ) {
    super(detail ? `${code}: ${detail}` : code);
  }
}

/**
 * The call ended after its request was sent, so the key may hold a seat. Repeat the call with the
 * same key, or void the key. `cause` is the signal's reason, a ClosedError or the last failure.
 * `sale` is TOUR/SALE,SALE,... after claimBest and voidAll.
 */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";

  constructor(
    readonly sale: string,
    readonly key: string,
    cause: unknown,
  ) {
    super(`unknown outcome for key "${key}" of sale "${sale}": ${String(cause)}`, { cause });
  }
}

export class ClosedError extends Error {
  override readonly name = "ClosedError";

  constructor() {
    super("the client is closed");
  }
}

/** The code of a reply that is no problem document, such as a proxy's. */
export const UNEXPECTED_RESPONSE = "unexpected_response";
const FINAL_CODES = new Set([
  ...["ok", "granted", "waitlisted", "sold_out", "closed", "confirmed", "released", "expired"],
  ...["voided", "key_reused", "invalid_request"],
]);
/** The refusals that describe the current state of a sale or key. */
const STATE_CODES = new Set(["unknown_sale", "no_seat", "no_holds", "hold_mismatch", "data_loss"]);

/** Why an attempt or a call failed. */
export interface Failure {
  cause: unknown;
  /** True if the request may have taken effect. */
  isOutcomeUnknown: boolean;
  /** The least delay before a retry. It is absent if no retry is due. */
  retryAfterMs?: number;
}

export function createTransientFailure(cause: unknown, retryAfterMs = 0): Failure {
  return { cause, isOutcomeUnknown: true, retryAfterMs };
}

/**
 * Returns whether a reply's code also holds for the other attempts of its call. One that is still
 * pending can reach the sale after its creation, its opening or an edit, and the key after its next
 * claim. After memory_full, the cluster itself can have another copy of the request.
 */
export function isConclusive(code: string, operation: string, hasOtherAttempts: boolean): boolean {
  if (!hasOtherAttempts || operation === "changes") {
    return code !== "memory_full";
  }
  // A confirmation names its hold, so it cannot take effect on a later one.
  const hasNoLaterEffect = ["confirm", "lookup", "read"].includes(operation);
  return FINAL_CODES.has(code) || (hasNoLaterEffect && STATE_CODES.has(code));
}

export function convertFailure(failure: Failure, sale: string, key: string): unknown {
  return failure.isOutcomeUnknown
    ? new UnknownOutcomeError(sale, key, failure.cause)
    : failure.cause;
}
