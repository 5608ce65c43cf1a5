// The successes that a script has been told of. A reorg can take one back, and the script's later calls must not build on it.
import type { Hex, Order } from "./types.ts";

interface Belief {
  key: string;
  /** Counts the successes that were told before it. */
  number: number;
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

  /** Returns how many successes came before this one, if it was one. */
  failure(key: string): number | undefined {
    const belief = this.#beliefs.get(key);
    if (belief) belief.state = "heard";
    return belief?.number;
  }

  /** Returns one of the first so many successes that has since failed. `read` waits until an order has had its turn. */
  async undone(first: number, read: (key: string) => Promise<Order>): Promise<string | undefined> {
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
      if (belief.state !== "heard") belief.state = hasSucceeded(order) ? "sound" : "undone";
    }
    return believed.find(({ state, number }) => state === "undone" && number < first)?.key;
  }
}
