import type { Problem } from "./types.ts";

/** Any failed call. A failed write is always one of the three subclasses. */
export class KestrelError extends Error {
  override name = "KestrelError";
  /** The last answer, if a server gave one. */
  readonly problem?: Problem;

  constructor({ problem, cause }: Fault) {
    const answer = problem && `${problem.detail ?? "HTTP error"} (${problem.status} ${problem.code ?? "with no code"})`;
    super(answer ?? String(cause), { cause });
    this.problem = problem;
  }

  /**
   * Whether the same request would be refused again. Of an `UnknownOutcomeError`, an earlier try may have been saved
   * all the same: mend the cause and use the same key, or cancel that key.
   */
  get refused(): boolean {
    const { code, status = 0 } = this.problem ?? {};
    return code !== undefined && status < 500 && status !== 409 && isFinal(this.problem);
  }
}

/** No try saved anything, and none still can. */
export class NotSavedError extends KestrelError {
  override name = "NotSavedError";
}

/** A try may have been saved, or may yet be. Submit the same order again, or cancel its key; never use a new key. */
export class UnknownOutcomeError extends KestrelError {
  override name = "UnknownOutcomeError";
}

/** The saved order, in `problem.order`, stands in the way. For a change of settings, their version does. */
export class ConflictError extends KestrelError {
  override name = "ConflictError";
}

/** Why a request did not succeed. */
export interface Fault {
  problem?: Problem;
  cause?: unknown;
  /** Some try may have changed something without saying so. */
  unsure?: boolean;
}

/** A refusal speaks only for its own try: an unanswered one may have met another policy, or still be on its way. */
export function writeError(fault: Fault): KestrelError {
  if (fault.problem?.status === 409 && fault.problem.code) return new ConflictError(fault);
  return fault.unsure ? new UnknownOutcomeError(fault) : new NotSavedError(fault);
}

/** Whether asking again would be pointless. `recovering` lasts until an operator ends the recovery. */
export const isFinal = (problem?: Problem): boolean =>
  problem !== undefined &&
  (problem.code === "recovering" || (problem.status < 500 && problem.status !== 408 && problem.status !== 429));

/**
 * Whether a problem leaves the outcome open. Unless the try was `direct`, any does: a gateway may have made an earlier
 * try by itself, which met a leader, a valid token or another policy.
 */
export const mayHaveApplied = ({ status, code }: Problem, direct = false): boolean =>
  !direct || !code || (status >= 500 && status !== 503);
