// The successes that a script has been told of. A reorg can take one back, and the script's later calls must not build on it.
import type { Hex, Order } from "./types.ts";

interface Belief {
  key: string;
  /** Counts the successes that were told before it. */
  number: number;
  /** Counts the successes that had been told when it was found to have failed. Those in between may have rested on it. */
  failedAt?: number;
  block: bigint;
  hash?: Hex;
  /** It is `sound` once those in earlier blocks have been read after it. It is `heard` once the script knows that it has failed. */
  state: "new" | "sound" | "undone" | "heard";
}

export const hasSucceeded = ({ state, outcome }: Order) => state === "confirmed" || outcome === "succeeded";

export class Told {
  readonly #beliefs = new Map<string, Belief>();

  success(key: string, { state, blockNumber: block = 0n, blockHash: hash }: Order): void {
    const number = this.#beliefs.get(key)?.number ?? this.#beliefs.size;
    if (state !== "confirmed") this.#beliefs.set(key, { key, number, block, hash, state: "new" });
  }

  failure(key: string): void {
    const belief = this.#beliefs.get(key);
    if (belief) this.#settle(belief, "heard");
  }

  /**
   * Returns a success that has since failed, but none that followed one of the `repeated` tries, since that must come after their repeat.
   * `read` waits until an order has had its turn.
   */
  async undone(repeated: readonly string[], read: (key: string) => Promise<Order>): Promise<string | undefined> {
    const believed = [...this.#beliefs.values()].filter(({ state }) => state !== "heard");
    let stands = false;
    const found = new Map<Belief, Order>();
    // A block's hash vouches for all earlier blocks, so without a reorg this takes two reads.
    for (const belief of believed.sort((a, b) => Number(b.block - a.block))) {
      if (stands && belief.state === "sound") continue;
      const order = await read(belief.key);
      stands ||= belief.state === "sound" && hasSucceeded(order) && order.blockHash === belief.hash;
      found.set(belief, order);
    }
    for (const [belief, order] of found) {
      [belief.block, belief.hash] = [order.blockNumber ?? belief.block, order.blockHash];
      if (belief.state !== "heard") this.#settle(belief, hasSucceeded(order) ? "sound" : "undone");
    }
    const tries = repeated.flatMap((key) => this.#beliefs.get(key) ?? []);
    const followed = (later: number) => tries.some(({ number, failedAt = 0 }) => number < later && later < failedAt);
    return believed.find(({ state, number }) => state === "undone" && !followed(number))?.key;
  }

  #settle(belief: Belief, state: Belief["state"]): void {
    belief.state = state;
    belief.failedAt = state === "sound" ? undefined : (belief.failedAt ?? this.#beliefs.size);
  }
}
