export { type CallOptions, type ClaimOptions, Client, type Config } from "./client.js";
export { type CustomerToken, type SigningKey, signCustomerToken } from "./customer_token.js";
export { ApiError, ClosedError, UnknownOutcomeError } from "./errors.js";
export type * from "./types.js";
