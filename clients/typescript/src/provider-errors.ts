// The provider's errors. viem and ethers go by their codes, so a code must claim no more than is known.
import { KestrelError, UnknownOutcomeError } from "./errors.ts";
import type { Failure, Order } from "./types.ts";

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
};

export const unknownError = (cause: unknown) =>
  new ProviderError({ code: codes.unknown, message: String(cause) }, { cause });

/** A receipt that was made up from what is left would lack the call, and under a guard its logs. */
export const shrunkError = (order: Order) =>
  new ProviderError({
    code: codes.unsupported,
    message: `${summary(order)}; it has shrunk, and the archive has the rest`,
  });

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

/** How many orders a message lists. */
const maxListed = 20;

/** Refuses an unnamed call of a job that another run has begun. */
export class JobHasRunError extends ProviderError {
  override name = "JobHasRunError";
  /** The job's orders, oldest first. */
  declare readonly orders: readonly Order[];

  constructor(job: string, orders: readonly Order[]) {
    const lines = orders.slice(-maxListed).map(summary);
    if (orders.length > maxListed) lines.unshift(`${orders.length - maxListed} earlier orders`);
    const message = [
      `the job "${job}" has run before or is running, so this call was not sent. Once that run has stopped, give what is left a new name.`,
      "A script's second provider takes the first as its `job`.",
      `Its orders, but for any that a restore has lost: ${orders.length || "none"}`,
      ...lines,
    ].join("\n");
    super({ code: codes.alreadySent, message });
    // ethers quotes an error's fields in its own message.
    Object.defineProperty(this, "orders", { value: orders });
  }
}

function summary({ key, state, failure, to, data = "0x", txHash }: Order): string {
  const call = to ? `: ${data.slice(0, 10)} to ${to}` : "";
  return `${key} ${failure ? `failed as ${failure.reason}` : `is ${state}`}${call}${txHash ? `, in ${txHash}` : ""}`;
}

/** A step has had all its tries, and none has had an effect or ever will. That is saved, so each run gets this error. */
export class StepFailedError extends ProviderError {
  override name = "StepFailedError";
  /** Its last try. It has `unknownKey` if the function sent nothing that Kestrel saved. */
  readonly order: Order;

  /** `tries` is the least that would give it another try, if any would. */
  constructor(step: string, tries: number | undefined, order: Order, cause?: unknown) {
    const { code, message, data } = failureError(order.failure ?? { reason: "", detail: "" });
    const unsent = cause
      ? `its function threw ${String(cause).split("\n")[0]}`
      : "its function sent no call that Kestrel saved";
    const advice = tries ? `. To try again, give it \`tries: ${tries}\`` : "";
    super(
      { code, data, message: `the step "${step}" has failed: ${order.unknownKey ? unsent : message}${advice}` },
      { cause },
    );
    this.order = order;
  }
}
