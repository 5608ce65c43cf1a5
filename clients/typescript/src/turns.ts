// Keeps a script's sends in order, as a wallet's nonces do. Kestrel's own do not: an order can get a later nonce, or another key.
import { pause } from "./time.ts";
import type { Address, Order, State } from "./types.ts";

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
  /** Is told that a later call may go. */
  pass(key: string): void;
}

/** The turn of a script whose sends need no order. */
export const anyTime: Turn = { come: async () => undefined, taken() {} };

/**
 * A no-op leads to another try, and an open try may yet run. A reorg can undo a revert: one key's nonces then still keep
 * the order, but nothing ties a later call to one that failed from another key, so that revert must be final.
 */
export const failedItsTurn = ({ state, outcome, signerNamed, tries }: Order): boolean =>
  state === "failed" || (outcome === "reverted" && signerNamed === true && !tries?.some(({ open }) => open));

/** The steps and guarded calls that the script believes to have succeeded. A reorg can fail them later. */
export class Told {
  /** Oldest first. */
  readonly #successes = new Set<string>();

  success(key: string): void {
    this.#successes.add(key);
  }

  /** A script that hears of a reorg knows that what followed this call is in doubt too. */
  failure(key: string): void {
    if (!this.believes(key)) return;
    const keys = [...this.#successes];
    for (const doubted of keys.slice(keys.indexOf(key))) this.#successes.delete(doubted);
  }

  believes(key: string): boolean {
    return this.#successes.has(key);
  }
}

const hasSucceeded = ({ state, outcome }: Order) => state === "confirmed" || outcome === "succeeded";

/** A send follows those that had returned when it began. Sends that overlap have no order, and can share a carrier. */
export class Turns {
  readonly #orders: Orders;
  readonly #told: Told;
  readonly #signer?: Address;
  /** The keys of the sends that no other follows yet. */
  readonly #last = new Set<string>();
  readonly #waits = new Map<string, Promise<Order | undefined>>();

  constructor(orders: Orders, told: Told, signer?: Address) {
    this.#orders = orders;
    this.#told = told;
    this.#signer = signer;
  }

  next(): Turn {
    const earlier = [...this.#last];
    let follows = false;
    return {
      come: async () => {
        const after = await this.#follow(earlier);
        follows = true;
        return after;
      },
      taken: (key) => {
        if (follows) for (const followed of earlier) this.#last.delete(followed);
        this.#last.add(key);
      },
    };
  }

  /** Waits until no reorg could put a new order ahead of these. It returns the one that the order must name. */
  async #follow(earlier: string[]): Promise<string | undefined> {
    for (;;) {
      const successes = await Promise.all(earlier.map((key) => this.#shared(key)));
      // The script builds on a success that is gone, so its call must fail with that one.
      const undone = successes.find((order) => order && !hasSucceeded(order));
      if (undone) return undone.key;
      // One key's nonces keep their order.
      const swappable = successes.flatMap((order) => (order?.state === "included" && !this.#isOwn(order) ? order : []));
      const members = swappable.filter(({ carrier }) => carrier && !this.#signer);
      const last = members.sort((a, b) => Number(a.blockNumber) - Number(b.blockNumber)).at(-1);
      // An order has one `after`, so the others must be final.
      const untied = swappable.filter(({ key }) => key !== last?.key && key !== last?.after);
      if (untied.length === 0) return last?.key;
      await Promise.all(untied.map(({ key }) => this.#orders.wait(key, { state: "confirmed" })));
    }
  }

  #isOwn({ signer, signerNamed }: Order): boolean {
    return signerNamed === true && signer?.toLowerCase() === this.#signer?.toLowerCase();
  }

  #shared(key: string): Promise<Order | undefined> {
    const wait = this.#waits.get(key) ?? this.#lastSuccess(key).finally(() => this.#waits.delete(key));
    this.#waits.set(key, wait);
    return wait;
  }

  /** Waits until an order has had its turn. Returns it if it succeeded or the script believes so, and otherwise the success that it followed. */
  async #lastSuccess(key: string): Promise<Order | undefined> {
    for (; ; await pause(pollMs)) {
      const order = await this.#orders.wait(key, { state: "included" });
      const succeeded = hasSucceeded(order);
      if (!succeeded && !failedItsTurn(order)) continue;
      this.#orders.pass(key);
      if (succeeded || this.#told.believes(key)) return order;
      return order.after ? this.#shared(order.after) : undefined;
    }
  }
}
