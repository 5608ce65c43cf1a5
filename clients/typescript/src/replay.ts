// A client's whole part in a recovery: see docs/recovery-reference.md.
import type { BatchResult } from "./batch.ts";
import { ConflictError, type KestrelError, UnknownOutcomeError } from "./errors.ts";
import { pause } from "./time.ts";
import type { NewOrder, Order, Recovery } from "./types.ts";

/** How many cancellations are under way at once. */
const cancelsAtOnce = 64;
/** How often a replay asks whether the recovery has ended. */
const pollMs = 500;
/** The keys of the treasury's orders and of watches' runs. A stream shows those too, and no client may cancel them. */
const kestrelsOwn = /^kestrel-top-up-|^\{kestrel-watch:.*\}/;

/** What a client did in the time that the stores may have lost. Too long a time does no harm. */
export interface History {
  /**
   * All that were open at any moment of that time, whatever became of them. Each comes in its last revision that was
   * accepted, and then in each later one whose outcome is unknown: any of those may have run.
   */
  orders: readonly NewOrder[];
  /** The keys that were cancelled, singly or by a prefix. None of them will run. */
  cancelled: readonly string[];
  /** The keys that were seen to fail without a successor. None of them will run either. */
  failed: readonly string[];
  /** Called once the recovery has heard all of it, and only waits for its operator. */
  onHeard?: () => void;
}

/** The calls that a replay makes. Each retries until the replay's signal aborts. */
export interface Calls {
  recovery(): Promise<Recovery>;
  cancel(key: string): Promise<Order>;
  /** The orders count only in the stores' history that `began` names. */
  submitBatch(orders: readonly NewOrder[], began?: string): Promise<BatchResult[]>;
}

export async function replay(calls: Calls, history: History, signal?: AbortSignal): Promise<BatchResult[]> {
  const { orders, cancelled, failed, onHeard } = history;
  // A list that is left out, or is one key, would let cancelled orders run.
  if (![orders, cancelled, failed].every(Array.isArray)) {
    throw new TypeError("orders, cancelled and failed must each be an array, even if it is empty");
  }
  const stopped = new Set([...cancelled, ...failed].filter((key) => !kestrelsOwn.test(key)));
  const wanted = orders.filter(({ key }) => !stopped.has(key));
  const unwanted = orders.filter(({ key }) => stopped.has(key));
  let began: string | undefined;
  const recoveries = async () => {
    const recovery = await calls.recovery();
    began ??= recovery.history;
    if (began !== recovery.history) throw stale();
    return recovery.shards.map((s) => `${s.shard}:${s.generation}`).join();
  };

  for (let now = await recoveries(); ; ) {
    const before = now;
    // Cancellations go first, since a held order is freed by its submission.
    const cancels = await cancelAll(calls, stopped);
    const submits = answered(await newestFirst(calls, wanted, began), before !== "");
    if (before) {
      // One of these may have been mined before its cancellation, and then shows its call.
      answered(await calls.submitBatch(unwanted, began), true);
      onHeard?.();
    }
    // The stores may go back in time again at any moment, and then need everything once more.
    now = await recoveries();
    if (!before && !now && !submits.some(({ error }) => isRecovering(error))) {
      const rest = submits.values();
      return orders.flatMap(({ key }) => cancels.get(key) ?? rest.next().value ?? []);
    }
    while (now === before) {
      await pause(pollMs, signal);
      now = await recoveries();
      if (!before) break;
    }
    if (now.split(",").some((recovery) => recovery && !before.split(",").includes(recovery))) {
      throw stale();
    }
  }
}

/** Gives all of a key's revisions at the place of its first, so that it keeps its age. The newest leads, since an older one could expire and end the key. */
async function newestFirst(calls: Calls, orders: readonly NewOrder[], began?: string): Promise<BatchResult[]> {
  const places = new Map<string, number>();
  const turns = orders.map((order, i) => {
    const place = places.get(order.key) ?? i;
    places.set(order.key, place);
    return {
      order,
      i,
      place,
      revision: typeof order.revision === "bigint" ? order.revision : Number(order.revision ?? 0),
    };
  });
  turns.sort((a, b) => a.place - b.place || Number(b.revision > a.revision) - Number(b.revision < a.revision));
  const answers = await calls.submitBatch(
    turns.map(({ order }) => order),
    began,
  );
  const results = turns.map(({ i }, at) => ({ i, answer: answers[at] }));
  return results.sort((a, b) => a.i - b.i).flatMap(({ answer }) => answer ?? []);
}

/** The stores may have lost cancellations that came after this history was taken. */
function stale() {
  const cause = "the stores have gone back in time again; replay a history that includes what was done since";
  return new UnknownOutcomeError({ cause });
}

async function cancelAll(calls: Pick<Calls, "cancel">, keys: Set<string>): Promise<Map<string, BatchResult>> {
  const [results, left] = [new Map<string, BatchResult>(), keys.values()];
  const work = async () => {
    for (const key of left) {
      try {
        results.set(key, { key, order: await calls.cancel(key) });
      } catch (error) {
        if (!(error instanceof ConflictError)) throw error;
        results.set(key, { key, error });
      }
    }
  };
  const ends = await Promise.allSettled(Array.from({ length: cancelsAtOnce }, work));
  for (const end of ends) if (end.status === "rejected") throw end.reason;
  return results;
}

const isRecovering = (error?: KestrelError) => error?.problem?.code === "recovering";

// A recovery has not heard of an order that the token may not submit.
const isJudged = ({ problem }: KestrelError, recovering: boolean) =>
  problem?.code && ([400, 409, 422].includes(problem.status) || (problem.status === 403 && !recovering));

/** Throws if a result says nothing about its order. That order may have run, whatever became of this try. */
function answered(results: BatchResult[], recovering: boolean): BatchResult[] {
  for (const { error } of results) {
    if (error && !isRecovering(error) && !isJudged(error, recovering)) {
      throw new UnknownOutcomeError({ problem: error.problem, cause: error });
    }
  }
  return results;
}
