export { type CallOptions, type ClaimOptions, Client, type Config } from "./client.js";
export { ApiError, ClosedError, UnknownOutcomeError } from "./errors.js";
export type * from "./types.js";
