// The provider's errors. viem and ethers go by their codes, so a code must claim no more than is known.
import { KestrelError, UnknownOutcomeError } from "./errors.ts";
import type { Failure } from "./types.ts";

/** An error as EIP-1193 has it. */
export class ProviderError extends Error {
  override name = "ProviderError";
  readonly code: number;
  readonly data?: unknown;

  constructor({ code, message, data }: { code: number; message: string; data?: unknown }, options?: ErrorOptions) {
    super(message, options);
    this.code = code;
    this.data = data;
  }
}

/** Only the first two say that a call will not run. -32603 is not used, because viem takes it for a revert. */
export const codes = {
  reverted: 3,
  rejected: -32003,
  alreadySent: -32002,
  unauthorized: 4100,
  unsupported: 4200,
  unknown: 4900,
  wrongChain: 4901,
  unclassified: -1,
};

export const unknownError = (cause: unknown) =>
  new ProviderError({ code: codes.unknown, message: String(cause) }, { cause });

export function providerError(cause: unknown): ProviderError {
  if (cause instanceof ProviderError) return cause;
  const refused = cause instanceof KestrelError && cause.refused && !(cause instanceof UnknownOutcomeError);
  if (!refused) return unknownError(cause);
  return new ProviderError({ code: codes.unauthorized, message: String(cause) }, { cause });
}

/** Revert data goes where a node puts it, so that viem and ethers decode it. */
export function failureError({ reason, detail, revertData }: Failure): ProviderError {
  const code = revertData || reason === "simulation_reverted" ? codes.reverted : codes.rejected;
  return new ProviderError({ code, message: `the order failed as ${reason}: ${detail}`, data: revertData });
}

/** A script may mean each sender to make the call, so the other's order is neither repeated nor passed off as this one's. */
export function sentByAnother(key: string): ProviderError {
  const message = `this call was already sent as ${key} by another sender: finish the job with that one, or give each sender a job of its own`;
  return new ProviderError({ code: codes.alreadySent, message });
}
