export type { BatchResult } from "./batch.ts";
export { type CallOptions, type Choice, firstKey, Kestrel, type KestrelConfig } from "./client.ts";
export { ConflictError, KestrelError, NotSavedError, UnknownOutcomeError } from "./errors.ts";
export { KestrelProvider, type ProviderConfig } from "./provider.ts";
export { ProviderError } from "./provider-errors.ts";
export type { History } from "./replay.ts";
export type * from "./types.ts";
