// Chooses each order's `oco` set. A restore forgets a failure, but it learns from the chain which sets were won.
import type { Hex, Order } from "./types.ts";

/** One try of a step. */
export interface Try {
  handle: Hex;
  /** The set that it opens, if it takes no other's place. */
  ownSet: string;
  /** The handle of the step's try before it. */
  previous?: Hex;
}

/**
 * A call that is sent after a failure takes the failed call's place: it joins that one's set. If the stores then forget
 * the failure, a rerun's order for the failed call is superseded, and does not run.
 */
export class Places {
  readonly #sets = new Map<Hex | undefined, string>();
  /** The sets whose last member the script has seen fail, oldest first. */
  readonly #vacant = new Set<string>();
  /** The sets whose failures the stores have forgotten. */
  readonly #forgotten = new Set<string | undefined>();

  /** Returns a try's set. `saved` is that of its order, if it has one. */
  take({ handle, ownSet, previous }: Try, saved?: string): string {
    const vacant = [...this.#vacant];
    const last = vacant.find((set) => set === this.#sets.get(previous)) ?? vacant.at(-1);
    const set = saved ?? this.#sets.get(handle) ?? last ?? ownSet;
    this.#sets.set(handle, set);
    this.#vacant.delete(set);
    return set;
  }

  vacate(failed: Try): void {
    this.#vacant.add(this.take(failed));
  }

  /**
   * Reports whether a superseded order stands for a failure. Nothing joins a set until the call that opened it has failed.
   * Any other order only chose a place that an earlier run had given to another call.
   */
  hadFailed({ oco }: Order, ownSet: string): boolean {
    if (oco === ownSet) this.#forgotten.add(oco);
    return this.#forgotten.has(oco);
  }
}
