import { ApiError } from "./errors.js";

export type Fields = Record<string, unknown>;

/** The codes that are results of a call, not errors. */
const STATUS_CODES = new Set([
  ...["granted", "waitlisted", "sold_out", "closed", "not_open", "customer_limit"],
  ...["confirmed", "released", "expired", "voided", "no_seat", "hold_mismatch"],
]);

/** Converts the names to camel case, and drops the fields that are null. */
export function convertFields(document: object): Fields {
  return Object.fromEntries(
    Object.entries(document)
      .filter(([, value]) => value !== null)
      .map(([name, value]) => [
        name.replace(/_./g, (match) => match.slice(1).toUpperCase()),
        value,
      ]),
  );
}

/** The fields that elements of a batch reply share. */
export class Outcome {
  readonly error?: ApiError;
  /** Is set if the element must be retried. */
  readonly retryAfterMs?: number;
  readonly code: string;
  /** True with "no_seat" if the key can never get a seat. */
  readonly isFinal: boolean;
  readonly #fields: Fields;
  readonly #isPosition: boolean;

  constructor(document: object) {
    const { code, detail, number, retryAfterMs, ...fields } = convertFields(document);
    const status = String(code === "ok" ? (fields.status ?? "granted") : code);
    this.code = String(code);
    this.isFinal = !!fields.final;
    this.#fields = { ...fields, status, ...(code === "no_seat" && { final: this.isFinal }) };
    this.#isPosition = code === "waitlisted" || number === "position";
    if (code !== "ok" && !STATUS_CODES.has(status)) {
      this.error = new ApiError(status, detail as string | undefined);
    }
    if (code === "overloaded" || code === "unavailable") {
      this.retryAfterMs = Number(retryAfterMs ?? 0);
    }
  }

  /** @param number The element's first seat or position, if it has one. */
  buildResult(number?: number): Fields {
    const result = Object.assign({}, this.#fields);
    if (number !== undefined && this.#isPosition) {
      result.position = number;
    } else if (number !== undefined) {
      const seats = [];
      while (seats.length < Number(result.quantity)) {
        seats.push(number + seats.length);
      }
      result.seat = number;
      result.seats = seats;
    }
    return result;
  }
}
