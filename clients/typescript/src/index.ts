export type { BatchResult } from "./batch.ts";
export { type CallOptions, type Choice, firstKey, Kestrel, type KestrelConfig } from "./client.ts";
export { ConflictError, KestrelError, NotSavedError, UnknownOutcomeError } from "./errors.ts";
export { type Eip1193Provider, KestrelProvider, type ProviderConfig } from "./provider.ts";
export { JobHasRunError, ProviderError, StepFailedError } from "./provider-errors.ts";
export type { History } from "./replay.ts";
export type { StepOptions } from "./steps.ts";
export type * from "./types.ts";
