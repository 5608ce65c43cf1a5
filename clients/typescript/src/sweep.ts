// Cancels by prefix so that no try, however late, reaches an order that is submitted after the call has returned.
import { writeError } from "./errors.ts";
import type { Ending, Request } from "./executors.ts";
import { encode } from "./json.ts";
import { pause } from "./time.ts";
import type { CancelSummary, Position } from "./types.ts";

/** How often a shard that is down is asked again. */
const retryMs = 250;
/** How long the shards that answer are kept waiting for the others, at first. */
const everyShardMs = 500;

const cancellation = { method: "POST", path: "/v1/orders/cancel" } as const;

/** The calls that a sweep makes. Each retries until the sweep's signal aborts. */
export interface Calls {
  send<T>(request: Request): Promise<Ending<T>>;
  /** Gives the sweep its whole time again, so that no number of orders is too many. */
  progressed(): void;
}

export async function sweep(calls: Calls, prefix: string, signal: AbortSignal): Promise<CancelSummary> {
  const total = { cancelled: 0, mayExecute: 0, confirmed: 0 };
  const path = `/v1/position?${new URLSearchParams({ prefix, partial: "true" })}`;
  for (let [wrote, round] = [false, 0]; ; round++) {
    // The wait for every shard grows, so that one which is only slow is not left out for ever.
    const within = `&within=${everyShardMs << Math.min(round, 2)}ms`;
    const at = await calls.send<Position>({ method: "GET", path: path + within });
    let position = at.reply?.position;
    total.mayExecute = 0; // Signed orders stay open, so each round counts them again.
    do {
      const swept: Ending<CancelSummary> = position
        ? await calls.send({ ...cancellation, body: encode({ prefix, position, stepwise: true }) })
        : { problem: at.problem, cause: at.cause ?? "the reply holds no position" };
      wrote ||= swept.unsure === true || swept.reply !== undefined;
      if (!swept.reply) throw writeError({ ...swept, unsure: wrote });
      total.cancelled += swept.reply.cancelled;
      total.confirmed += swept.reply.confirmed;
      total.mayExecute += swept.reply.mayExecute;
      position = swept.reply.next;
      if (round === 0 || !at.reply?.partial) calls.progressed();
    } while (position);
    if (!at.reply?.partial) return total;
    // The other shards' orders are cancelled, and one that is down gets its turn when it is back.
    await pause(retryMs, signal);
  }
}
