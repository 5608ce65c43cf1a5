// A job's name is good for one run. Each run that finds it unused saves a cancelled key, and the first of those wins for good.
import type { Kestrel } from "./client.ts";
import { KestrelError } from "./errors.ts";
import { type Keys, randomName, shared, unlessUnknown } from "./keys.ts";
import { JobHasRunError } from "./provider-errors.ts";

export class Claim {
  readonly #kestrel: Kestrel;
  readonly #keys: Keys;
  readonly #prefix: string;
  readonly #own: string;
  #state: "unsure" | "held" | "lost" = "unsure";
  #checking?: Promise<boolean>;
  #refusing?: Promise<JobHasRunError>;

  constructor(kestrel: Kestrel, keys: Keys) {
    this.#kestrel = kestrel;
    this.#keys = keys;
    this.#prefix = `${keys.home}run-`;
    this.#own = this.#prefix + randomName();
  }

  /** Must precede the run's first order. It throws for a job that an older client began, whose calls no step can know of. */
  readonly make = shared(async () => {
    const first = await this.#first();
    const orders = first ? [] : await this.#keys.orders();
    // The claim is this run's own if the answer to an earlier try was lost.
    if (first ? first !== this.#own : orders.length > 0) this.lose();
    const unclaimed = orders.some(({ key, adoptedBy }) => !adoptedBy && !key.startsWith(`${this.#keys.home}step-`));
    if (unclaimed && !(await this.#first())) throw new JobHasRunError(this.#keys.job, orders);
    await this.save();
  });

  /** Reports whether the name is still this run's. A restore may have lost the claim. */
  async holds(): Promise<boolean> {
    const kept = this.#state === "held" && (await unlessUnknown(this.#kestrel.get(this.#own)));
    return (kept && this.#state === "held") || this.save();
  }

  /** Saves the claim, and reports whether it is the first. */
  save(): Promise<boolean> {
    this.#checking ??= this.#check().finally(() => {
      this.#checking = undefined;
    });
    return this.#checking;
  }

  lose(): void {
    this.#state = "lost";
  }

  /** Returns the error for an unnamed call of a run that has lost. Sends that overlap share one listing. */
  refusal(): Promise<JobHasRunError> {
    this.#refusing ??= this.#keys
      .orders()
      .then((orders) => new JobHasRunError(this.#keys.job, orders))
      .finally(() => {
        this.#refusing = undefined;
      });
    return this.#refusing;
  }

  async #check(): Promise<boolean> {
    if (this.#isLost()) return false;
    this.#state = "unsure";
    await this.#kestrel.cancel(this.#own);
    const first = (await this.#first()) ?? this.#own;
    this.#state = first === this.#own && !this.#isLost() ? "held" : "lost";
    return !this.#isLost();
  }

  #isLost(): boolean {
    return this.#state === "lost";
  }

  /**
   * A listing has the order in which claims were saved, and their times may not. No run begins during a recovery, since
   * it cannot list the job's orders. So the claims that are known by then are enough.
   */
  async #first(): Promise<string | undefined> {
    let first: string | undefined;
    try {
      for await (const { key } of this.#kestrel.list(this.#prefix, { state: "failed" }))
        if (/^[\da-f]{32}$/.test(key.slice(this.#prefix.length))) first = key;
    } catch (error) {
      if (!(error instanceof KestrelError && error.problem?.code === "recovering")) throw error;
    }
    return first;
  }
}
