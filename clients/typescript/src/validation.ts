// One invalid argument would make the gateway refuse the whole batch.

import { ApiError } from "./errors.js";

const MAX_QUANTITY = 1000;
const TIMESTAMP_PATTERN = /^((?:19[7-9]|[2-9]\d\d)\d-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.\d{1,9})?Z$/;

export function createArgumentError(name: string, value: unknown, expected: string): ApiError {
  return new ApiError(
    "invalid_request",
    `${name} is ${JSON.stringify(value)}; expected ${expected}`,
  );
}

function validateName(name: string, value: unknown, pattern: RegExp, expected: string): void {
  if (typeof value !== "string" || !pattern.test(value) || value === "." || value === "..") {
    throw createArgumentError(name, value, `${expected}, not "." or ".."`);
  }
}

export function validateSale(sale: string, kind: "sale" | "tour" = "sale"): void {
  validateName(kind, sale, /^[\w.:-]{1,64}$/, "1 to 64 characters of A-Za-z0-9._:-");
}

export function validateKey(key: string): void {
  validateName("key", key, /^[ -~]{1,255}$/, "1 to 255 printable ASCII characters");
}

export function validateQuantity(name: string, quantity: number, limit = MAX_QUANTITY): void {
  if (!Number.isInteger(quantity) || quantity < 1 || quantity > limit) {
    throw createArgumentError(name, quantity, `an integer from 1 to ${limit}`);
  }
}

export function validateExpiry(expiresAt: string): void {
  const seconds = (typeof expiresAt === "string" && TIMESTAMP_PATTERN.exec(expiresAt)?.[1]) || "";
  // Date accepts a day past the end of the month, which the round trip detects.
  const time = new Date(`${seconds}Z`);
  if (Number.isNaN(time.getTime()) || !time.toISOString().startsWith(seconds)) {
    throw createArgumentError("expiresAt", expiresAt, "that of a hold or offer");
  }
}
