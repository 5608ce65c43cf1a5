// Cancels by prefix so that no try, however late, reaches an order that is submitted after the call has returned.
import { type Fault, KestrelError, UnknownOutcomeError, writeError } from "./errors.ts";
import type { Ending, Request } from "./executors.ts";
import { encode } from "./json.ts";
import { cancelAll } from "./replay.ts";
import { pause } from "./time.ts";
import type { CancelSummary, Order, Position, Recovery } from "./types.ts";

/** How often a shard that is down is asked again. */
const retryMs = 250;
/** How long the shards that answer are kept waiting for the others, at first. */
export const everyShardMs = 500;

const cancellation = { method: "POST", path: "/v1/orders/cancel" } as const;

/** The calls that a sweep makes. Each retries until the sweep's signal aborts. */
export interface Calls {
  send<T>(request: Request): Promise<Ending<T>>;
  /** Reads the recovery, but gives up in time to go on without it. */
  recovery(): Promise<Ending<Recovery>>;
  /** Gives the sweep its whole time again, so that no number of orders is too many. */
  progressed(): void;
  list(): AsyncIterable<Order>;
  cancel(key: string): Promise<Order>;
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
      if (knowsNoPosition(swept)) return await cancelListed(calls, prefix, wrote);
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

/** Whether the answer came from an executor or a store of version 4, or from a gateway that does not pass that call on. */
const knowsNoPosition = ({ problem }: Fault) =>
  problem?.status === 404 || problem?.code === "needs_upgrade" || problem?.code === "unknown_field";

/** Slower than a position, and as safe: a late try names only a key that was open during the call. */
async function cancelListed(calls: Calls, prefix: string, wrote: boolean): Promise<CancelSummary> {
  const faultOf = (cause: unknown) => ({ cause, problem: cause instanceof KestrelError ? cause.problem : undefined });
  const recovery = await calls.recovery();
  if (!recovery.reply) {
    // Version 4 lists nothing while a shard is down, and that must not keep the other shards' orders live.
    const swept = await calls.send<CancelSummary>({ ...cancellation, body: encode({ prefix }) });
    if (swept.reply) return swept.reply;
    throw writeError({ ...swept, unsure: wrote || swept.unsure });
  }
  const keys = new Set<string>();
  try {
    for await (const { key } of calls.list()) {
      keys.add(key);
      calls.progressed();
    }
  } catch (cause) {
    throw writeError({ ...faultOf(cause), unsure: wrote });
  }
  const results = await cancelAll(calls, keys).catch((cause) => {
    throw new UnknownOutcomeError(faultOf(cause));
  });
  if (recovery.reply.shards.length > 0) {
    const detail = "a replay may bring back orders under the prefix; cancel it again once every replay has returned";
    throw new UnknownOutcomeError({ problem: { status: 504, code: "recovering", detail } });
  }
  const summary = { cancelled: 0, mayExecute: 0, confirmed: 0 };
  for (const { order } of results.values()) {
    if (!order) summary.confirmed++;
    else if (order.state === "failed") summary.cancelled++;
    else summary.mayExecute++;
  }
  return summary;
}
