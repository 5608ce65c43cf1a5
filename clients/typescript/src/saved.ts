// The provider's part in a recovery. A script has no keys to replay, so this run remembers them.
import type { Kestrel } from "./client.ts";
import { unlessUnknown } from "./job.ts";
import { sentByAnother } from "./provider-errors.ts";
import { pause } from "./time.ts";
import { failedItsTurn } from "./turns.ts";
import type { NewOrder, Order, State } from "./types.ts";

/** How often a wait asks whether its order is held, and the least time between two replays. */
const lookMs = 3000;
/** A replay that nothing waits for any more must not keep the script alive. The next look begins another. */
const replayMs = 60_000;

interface Run {
  /** Returns the keys of the failures that the script was shown, and of its notes. */
  failures(): Promise<string[]>;
  /** Returns those of the keys whose calls another sender has taken. */
  reclaim(keys: string[]): Promise<string[]>;
}

/** The orders that this run has saved. Once it sees one lost, held or found by a recovery, it replays them all, with the failures that it knows. */
export class Saved {
  readonly #kestrel: Kestrel;
  readonly #run: Run;
  readonly #orders = new Map<string, NewOrder>();
  /** Later calls may have gone in their place, so a replay must not let them run. */
  readonly #failed = new Set<string>();
  /** The keys that a recovery has found, and for which a replay has begun. */
  readonly #found = new Set<string>();
  /** The keys whose calls another sender took while they were lost. They are never replayed. */
  readonly #taken = new Set<string>();
  #replayAt = 0;

  constructor(kestrel: Kestrel, run: Run) {
    this.#kestrel = kestrel;
    this.#run = run;
  }

  add(order: NewOrder): void {
    this.#orders.set(order.key, order);
  }

  /** Takes what the stores show under a key. */
  saw(key: string, order?: Order): void {
    if (order && (order.failure || failedItsTurn(order))) this.#failed.add(key);
    if (order?.outcome === "succeeded") this.#failed.delete(key);
    const showsLoss = !order || order.held || (order.adoptedBy && !this.#found.has(key));
    if (!this.#orders.has(key) || !showsLoss || performance.now() < this.#replayAt) return;
    if (order?.adoptedBy) this.#found.add(key);
    this.#replayAt = Infinity;
    const rest = () => {
      this.#replayAt = performance.now() + lookMs;
    };
    this.#replay().then(rest, rest);
  }

  /** Like `Kestrel.wait`, but it outlasts a loss of the order. */
  async wait(key: string, { state }: { state: State }): Promise<Order> {
    const ended = new AbortController();
    void this.#watch(key, ended.signal);
    try {
      for (; ; await pause(lookMs)) {
        const order = await unlessUnknown(this.#kestrel.wait(key, { state }));
        this.saw(key, order);
        if (order) return order;
        if (this.#taken.has(key)) throw sentByAnother(key);
      }
    } finally {
      ended.abort();
    }
  }

  async #watch(key: string, signal: AbortSignal): Promise<void> {
    for (await pause(lookMs, signal); !signal.aborted; await pause(lookMs, signal)) {
      const order = await this.#kestrel.get(key, { signal }).catch(() => undefined); // The wait reports that.
      if (order) this.saw(key, order);
    }
  }

  async #replay(): Promise<void> {
    for (const key of await this.#run.reclaim([...this.#orders.keys()].filter((key) => !this.#failed.has(key)))) {
      this.#orders.delete(key);
      this.#taken.add(key);
    }
    const failed = [...this.#failed, ...(await this.#run.failures())];
    const options = { signal: AbortSignal.timeout(replayMs) };
    const results = await this.#kestrel.replay({ orders: [...this.#orders.values()], cancelled: [], failed }, options);
    // One that is no longer allowed would stay lost, and its wait would never end.
    const refused = results.filter(({ error }) => error?.refused);
    await Promise.allSettled(refused.map(({ key }) => this.#kestrel.cancel(key, options)));
  }
}
