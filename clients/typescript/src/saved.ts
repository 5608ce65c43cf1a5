// The provider's part in a recovery. A script has no keys to replay, so this run remembers them.
import type { Claim } from "./claim.ts";
import type { Kestrel } from "./client.ts";
import { type Keys, unlessUnknown, wasCancelled } from "./keys.ts";
import { unknownError } from "./provider-errors.ts";
import { pause } from "./time.ts";
import { failedItsTurn } from "./turns.ts";
import type { NewOrder, Order, State } from "./types.ts";

/** How often a wait asks whether its order is held, and the least time between two replays. */
const lookMs = 3000;
/** A replay that nothing waits for any more must not keep the script alive. The next look begins another. */
const replayMs = 60_000;

/** The orders that this run has saved. Once it sees one lost, held or found by a recovery, it replays them all, with the failures that it knows. */
export class Saved {
  readonly #kestrel: Kestrel;
  readonly #keys: Keys;
  readonly #claim: Claim;
  readonly #orders = new Map<string, NewOrder>();
  /** Later calls may have gone in their place, so a replay must not let them run. */
  readonly #failed = new Set<string>();
  /** Those of them that are steps, and failed with no cancellation. The one in a replay must not end their tries. */
  readonly #retriable = new Set<string>();
  /** The steps that a client has cancelled. A restore may lose that, and it must still end their tries. */
  readonly stopped = new Set<string>();
  /** The keys that a recovery has found, and for which a replay has begun. */
  readonly #found = new Set<string>();
  /** The keys of the unnamed calls. They are not replayed if another run has taken the job's name since the loss. */
  readonly #unnamed = new Set<string>();
  #replayAt = 0;

  constructor(kestrel: Kestrel, keys: Keys, claim: Claim) {
    this.#kestrel = kestrel;
    this.#keys = keys;
    this.#claim = claim;
  }

  add(order: NewOrder, kind: "step" | "unnamed"): void {
    if (!this.#orders.has(order.key)) this.#orders.set(order.key, order);
    if (kind === "unnamed") this.#unnamed.add(order.key);
  }

  hadFailed(key: string): boolean {
    return this.#failed.has(key);
  }

  async read(key: string): Promise<Order | undefined> {
    const order = await unlessUnknown(this.#kestrel.get(key));
    this.saw(key, order);
    return order;
  }

  /** Takes what the stores show under a key. */
  saw(key: string, order?: Order): void {
    if (order && (order.failure || failedItsTurn(order))) {
      this.#failed.add(key);
      const isLast = wasCancelled(order) || order.failure?.reason === "superseded";
      if (!isLast && key.startsWith(`${this.#keys.home}step-`)) this.#retriable.add(key);
    }
    if (order?.outcome === "succeeded") for (const keys of [this.#failed, this.#retriable]) keys.delete(key);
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
        if (!this.#orders.has(key) && this.#unnamed.has(key)) throw await this.#claim.refusal();
        if (!this.#orders.has(key)) throw unknownError(`the stores have lost ${key}`);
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
    if (!(await this.#claim.save())) for (const key of this.#unnamed) this.#orders.delete(key);
    const failed = [...this.#failed];
    const options = { signal: AbortSignal.timeout(replayMs) };
    const notes = [
      ["stopped", this.stopped],
      ["barring", this.#retriable],
      ["barred", this.#retriable],
    ] as const;
    for (const [note, keys] of notes)
      await Promise.all([...keys].map((key) => this.#kestrel.cancel(this.#keys.note(note, key), options)));
    const results = await this.#kestrel.replay({ orders: [...this.#orders.values()], cancelled: [], failed }, options);
    // One that is no longer allowed would stay lost, and its wait would never end.
    const refused = results.filter(({ error }) => error?.refused);
    await Promise.allSettled(refused.map(({ key }) => this.#kestrel.cancel(key, options)));
  }
}
