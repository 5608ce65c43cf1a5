// Keeps a script's sends in order, as a wallet's nonces do. Kestrel's own do not: an order can get a later nonce, or another key.
import { codes, ProviderError } from "./provider-errors.ts";
import { pause } from "./time.ts";
import { hasSucceeded, Told } from "./told.ts";
import type { Address, Order, State } from "./types.ts";

/** How often an order is read while a block holds a try that did not decide it. */
const pollMs = 250;

export interface Turn {
  /**
   * Resolves once the earlier sends have had their turns, with the key to give as `after`, if any.
   * It throws if a reorg has failed a success that the script believes in. `repeated` are the keys of its step's failed tries.
   */
  come(repeated?: readonly string[]): Promise<string | undefined>;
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

/** A send follows those that had returned when it began. Sends that overlap have no order, and can share a carrier. */
export class Turns {
  readonly told = new Told();
  readonly #orders: Orders;
  readonly #signer?: Address;
  /** The keys of the sends that no other follows yet. */
  readonly #last = new Set<string>();
  readonly #waits = new Map<string, Promise<Order | undefined>>();

  constructor(orders: Orders, signer?: Address) {
    this.#orders = orders;
    this.#signer = signer;
  }

  next(): Turn {
    const earlier = [...this.#last];
    let follows = false;
    return {
      come: async (repeated = []) => {
        const after = await this.#follow(earlier);
        const undone = await this.told.undone(repeated, (key) => this.#hadTurn(key));
        const message = `a reorg has failed ${undone}, so no later call is sent until the script makes that step again, or reads that receipt`;
        if (undone) throw new ProviderError({ code: codes.rejected, message });
        follows = true;
        return after;
      },
      taken: (key) => {
        if (follows) for (const followed of earlier) this.#last.delete(followed);
        this.#last.add(key);
      },
    };
  }

  /** Waits until no reorg could put a new order ahead of these. It returns the one that the guard must be told of. */
  async #follow(earlier: string[]): Promise<string | undefined> {
    for (;;) {
      const successes = await Promise.all(earlier.map((key) => this.#shared(key)));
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

  /** Waits until an order has had its turn. Returns it if it succeeded, and otherwise the success that it followed. */
  async #lastSuccess(key: string): Promise<Order | undefined> {
    const order = await this.#hadTurn(key);
    this.#orders.pass(key);
    if (hasSucceeded(order)) return order;
    return order.after ? this.#shared(order.after) : undefined;
  }

  async #hadTurn(key: string): Promise<Order> {
    for (; ; await pause(pollMs)) {
      const order = await this.#orders.wait(key, { state: "included" });
      if (hasSucceeded(order) || failedItsTurn(order)) return order;
    }
  }
}
