import { createHmac } from "node:crypto";

import { ApiError } from "./errors.js";
import { createArgumentError, validateSale } from "./validation.js";

const MIN_SIGNING_KEY_LENGTH = 32;

/** The file that `tallytree secrets add-signing-key NAME` has written. */
export interface SigningKey {
  name: string;
  /** The file's contents. Surrounding white space is ignored. */
  text: string;
}

/** Lets one customer's browser claim, look up and release the keys "{customer}..." in one tour. */
export interface CustomerToken {
  customer: string;
  tour: string;
  /** Both times are rounded down to seconds. */
  expiresAt: Date;
  /** Gateways refuse the token before this time. */
  notBefore?: Date;
}

function convertToSeconds(name: string, time: Date): number {
  if (!(time instanceof Date) || Number.isNaN(time.getTime())) {
    throw createArgumentError(name, time, "a valid Date");
  }
  return Math.floor(time.getTime() / 1000);
}

function encodeTokenPart(fields: object): string {
  return Buffer.from(JSON.stringify(fields)).toString("base64url");
}

/** Returns a JSON Web Token, and sends no request. Throws an ApiError for an invalid argument. */
export function signCustomerToken(key: SigningKey, token: CustomerToken): string {
  const secret = key.text.trim();
  if (!key.name || secret.length < MIN_SIGNING_KEY_LENGTH) {
    throw new ApiError(
      "invalid_request",
      `the signing key needs a name, and a text of at least ${MIN_SIGNING_KEY_LENGTH} characters`,
    );
  }
  if (typeof token.customer !== "string" || !/^[ -z|~]{1,64}$/.test(token.customer)) {
    const expected = "1 to 64 printable ASCII characters without a brace";
    throw createArgumentError("customer", token.customer, expected);
  }
  validateSale(token.tour, "tour");
  const exp = convertToSeconds("expiresAt", token.expiresAt);
  const nbf =
    token.notBefore === undefined ? undefined : convertToSeconds("notBefore", token.notBefore);
  if (nbf !== undefined && exp <= nbf) {
    throw createArgumentError("expiresAt", token.expiresAt, "a time after notBefore");
  }
  const header = encodeTokenPart({ alg: "HS256", kid: key.name, typ: "JWT" });
  const text = `${header}.${encodeTokenPart({ aud: token.tour, exp, nbf, sub: token.customer })}`;
  return `${text}.${createHmac("sha256", secret).update(text).digest("base64url")}`;
}
