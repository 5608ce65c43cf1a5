// A script with several chains or senders has a provider for each, and may send through one because of a failure in another.
import type { Kestrel } from "./client.ts";
import { KestrelError } from "./errors.ts";
import type { Hex } from "./types.ts";

/** The failures that a provider has shown, and may not have saved. */
interface Owed {
  /** Saves them, but for those of the step that another provider is about to send. */
  save(sending: Hex): Promise<void>;
  /** Notes that the script has gone on from them. It writes nothing. */
  leaveBehind(): void;
}

/** How many of a job's sends have ended, by the provider's name. */
type Sends = Map<string, number>;

/** What the providers of one client share. A job's counts last only as long as its providers. */
class Family {
  readonly owed = new Map<string, Owed>();
  readonly #sends = new Map<string, WeakRef<Sends>>();
  readonly #unused = new FinalizationRegistry<string>((job) => {
    if (!this.#sends.get(job)?.deref()) this.#sends.delete(job);
  });

  sendsOf(job: string): Sends {
    const known = this.#sends.get(job)?.deref();
    if (known) return known;
    const sends: Sends = new Map();
    this.#sends.set(job, new WeakRef(sends));
    this.#unused.register(sends, job);
    return sends;
  }
}

const families = new WeakMap<Kestrel, Family>();

/** The other providers of one client. A new provider with an earlier one's name is its rerun, and takes its place. */
export class Siblings {
  readonly #owed: Map<string, Owed>;
  readonly #name: string;
  readonly #sends: Sends;
  readonly #sendsAtStart: number;

  constructor(kestrel: Kestrel, job: string, chainId: number, account: Hex) {
    const family = families.get(kestrel) ?? new Family();
    families.set(kestrel, family);
    this.#name = [job, chainId, account].join();
    this.#owed = family.owed;
    this.#owed.delete(this.#name);
    this.#sends = family.sendsOf(job);
    this.#sendsAtStart = this.#allSends();
  }

  sendEnded(): void {
    this.#sends.set(this.#name, (this.#sends.get(this.#name) ?? 0) + 1);
  }

  /** Counts the sends that the job's other providers have ended since this one was made. Another job's may not recur in a rerun. */
  sends(): number {
    return this.#allSends() - this.#sendsAtStart;
  }

  #allSends(): number {
    return [...this.#sends].reduce((sum, [name, count]) => (name === this.#name ? sum : sum + count), 0);
  }

  owe(failures: Owed): void {
    this.#owed.set(this.#name, failures);
  }

  /** Must precede each send. */
  leaveBehind(): void {
    for (const [name, failures] of this.#owed) if (name !== this.#name) failures.leaveBehind();
  }

  /** Must precede each new order. An order that exists already was not made because of these failures. */
  async save(sending: Hex): Promise<void> {
    for (const [name, failures] of [...this.#owed]) {
      if (name === this.#name) continue;
      await failures.save(sending).catch((error) => {
        if (!refusesKeys(error)) throw error;
      });
      if (this.#owed.get(name) === failures) this.#owed.delete(name);
    }
  }
}

/** A job whose keys are invalid, or not the token's, can make no call in a rerun either. So it has nothing to save. */
const refusesKeys = (error: unknown) =>
  error instanceof KestrelError && (error.problem?.status === 400 || error.problem?.status === 403);
