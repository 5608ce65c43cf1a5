// Keeps a script's sends in order, as a wallet's nonces do. Kestrel's own do not: an order can get a later nonce, or another key.
import { pause } from "./time.ts";
import type { Order, State } from "./types.ts";

/** How often an order is read while a block holds a try that did not decide it. */
const pollMs = 250;

export interface Turn {
  /** Resolves once the earlier sends have had their turns, with the key to give as `after`, if any. */
  come(): Promise<string | undefined>;
  /** Makes later sends follow this order. */
  taken(key: string): void;
}

interface Orders {
  wait(key: string, options: { state: State }): Promise<Order>;
}

/**
 * A no-op leads to another try, and an open try may yet run. A reorg can undo a revert: one key's nonces then still keep
 * the order, but nothing ties a later carrier to one that failed, so its revert must be final.
 */
export const failedItsTurn = ({ state, outcome, carrier, tries }: Order): boolean =>
  state === "failed" || (outcome === "reverted" && !carrier && !tries?.some(({ open }) => open));

/** A send follows those that had returned when it began. Sends that overlap have no order, and can share a carrier. */
export class Turns {
  readonly #orders: Orders;
  /** The keys of the sends that no other follows yet. */
  readonly #last = new Set<string>();
  readonly #waits = new Map<string, Promise<Order | undefined>>();

  constructor(orders: Orders) {
    this.#orders = orders;
  }

  next(): Turn {
    const earlier = [...this.#last];
    return {
      come: async () => {
        const successes = await Promise.all(earlier.map((key) => this.#shared(key)));
        // A reorg can swap two keys' carriers, unless the guard is told their order. One key's nonces keep theirs.
        const swappable = successes.flatMap((order) => (order?.carrier && order.state === "included" ? order : []));
        return swappable.sort((a, b) => Number(a.blockNumber) - Number(b.blockNumber)).at(-1)?.key;
      },
      taken: (key) => {
        for (const followed of earlier) this.#last.delete(followed);
        this.#last.add(key);
      },
    };
  }

  #shared(key: string): Promise<Order | undefined> {
    const wait = this.#waits.get(key) ?? this.#lastSuccess(key).finally(() => this.#waits.delete(key));
    this.#waits.set(key, wait);
    return wait;
  }

  /** Waits until an order has had its turn. Returns it if it succeeded, and otherwise the success that it followed. */
  async #lastSuccess(key: string): Promise<Order | undefined> {
    for (; ; await pause(pollMs)) {
      const order = await this.#orders.wait(key, { state: "included" });
      if (order.state === "confirmed" || order.outcome === "succeeded") return order;
      if (failedItsTurn(order)) return order.after ? this.#shared(order.after) : undefined;
    }
  }
}
