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
 * Whether a problem of Kestrel's leaves the outcome open. One that passes, such as a 503, says nothing of an earlier
 * try that a gateway made by itself, and `fetch` cannot show that there is no gateway.
 */
export const mayHaveApplied = (problem: Problem): boolean => problem.status >= 500 || !isFinal(problem);
