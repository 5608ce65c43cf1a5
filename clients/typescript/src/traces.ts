// A restore can lose a job's claim and all its orders, but it learns from the chain which `oco` sets were won.
// So a run's first success is always in one of a few sets that any later run can name, and that run asks about them first.
import type { Kestrel } from "./client.ts";
import { type Call, type Keys, neverRuns, randomName } from "./keys.ts";
import { codes, ProviderError, unknownError } from "./provider-errors.ts";
import { pause } from "./time.ts";
import type { Order } from "./types.ts";

/** How many sets there are, and so how many calls can be under way before one has succeeded. */
const count = 16;
const pollMs = 250;

/** A call that takes a set. */
export interface Holder {
  /** Returns its order, "refused" if it will have none, or "saving" or "unknown" while it may get one. */
  fate(): Promise<Order | "refused" | "saving" | "unknown">;
}

export class Traces {
  readonly #kestrel: Kestrel;
  readonly #keys: Keys;
  readonly #holders: Holder[] = [];
  #state: "unasked" | "clear" | "earlier run" | "left" = "unasked";
  #queue: Promise<unknown> = Promise.resolve();

  constructor(kestrel: Kestrel, keys: Keys) {
    this.#kestrel = kestrel;
    this.#keys = keys;
  }

  /** Reports whether an earlier run has won a set. Only an order can ask that, so the first send lends its call. */
  foundEarlierRun(call: Call, [own, ...others]: [string, ...string[]]): Promise<boolean> {
    return this.#inTurn(async () => {
      if (this.#state !== "unasked") return this.#state === "earlier run";
      const won = [await this.#ask(own, call)];
      won.push(...(await Promise.all(others.map((prefix) => this.#ask(prefix, { ...call, signer: undefined })))));
      this.#state = won.includes(true) ? "earlier run" : "clear";
      return won.includes(true);
    });
  }

  /** Returns the set for a new order, or undefined once it needs none. `former` is the same call's failed try. */
  take(holder: Holder, former?: Holder): Promise<string | undefined> {
    return this.#inTurn(async () => {
      const kept = this.#holders.findIndex((one) => one === holder || one === former);
      const place = kept >= 0 ? kept : await this.#freePlace();
      if (place === undefined) return undefined;
      this.#holders[place] = holder;
      return this.#keys.set("trace", place);
    });
  }

  async #freePlace(): Promise<number | undefined> {
    if (this.#holders.length < count) return this.#holders.length;
    for (; this.#state !== "left"; await pause(pollMs)) {
      const fates = await Promise.all(this.#holders.map((holder) => holder.fate()));
      if (fates.some((fate) => typeof fate === "object" && fate.outcome === "succeeded")) break;
      const free = fates.findIndex((fate) => fate === "refused" || (typeof fate === "object" && neverRuns(fate)));
      if (free >= 0) return free;
      if (fates.every((fate) => fate === "unknown" || (typeof fate === "object" && fate.failure)))
        throw unknownError(`the outcomes of ${count} earlier sends are unknown: send those again first`);
    }
    this.#state = "left";
    return undefined;
  }

  /** One order joins each set in turn, and is superseded if one is won. It follows a key that is never used, so it cannot run. */
  async #ask(prefix: string, call: Call): Promise<boolean> {
    const key = `${prefix}probe-${randomName()}`;
    const sets = await Promise.all(Array.from({ length: count }, (_, place) => this.#keys.set("trace", place)));
    const results = await this.#kestrel.submitBatch(
      sets.map((oco, revision) => ({ ...call, key, after: `${key}-never`, oco, revision })),
    );
    // A conflict means that the order has ended, or that an earlier try of this batch has got further.
    const error = results.find(({ error }) => error && error.problem?.status !== 409)?.error;
    if (error?.refused) throw new ProviderError({ code: codes.rejected, message: String(error) }, { cause: error });
    if (error) throw unknownError(error);
    return (await this.#kestrel.cancel(key)).failure?.reason === "superseded";
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const done = this.#queue.then(work);
    this.#queue = done.catch(() => {});
    return done;
  }
}
