// A script with several chains or senders has a provider for each, and may send through one because of a failure in another.
import type { Kestrel } from "./client.ts";
import type { Hex } from "./types.ts";

/** Saves a provider's failures, but for those of the step that another is about to send. */
type Save = (sending: Hex) => Promise<void>;

const owedByClient = new WeakMap<Kestrel, Map<string, Save>>();

/** The other providers of one client. A new provider with an earlier one's name is its rerun, and takes its place. */
export class Siblings {
  readonly #owed: Map<string, Save>;
  readonly #name: string;

  constructor(kestrel: Kestrel, name: string) {
    this.#owed = owedByClient.get(kestrel) ?? new Map();
    this.#name = name;
    this.#owed.delete(name);
    owedByClient.set(kestrel, this.#owed);
  }

  /** Notes that this provider has shown a failure which may not be saved yet. */
  owe(save: Save): void {
    this.#owed.set(this.#name, save);
  }

  async save(sending: Hex): Promise<void> {
    for (const [name, save] of [...this.#owed]) {
      if (name === this.#name) continue;
      await save(sending);
      if (this.#owed.get(name) === save) this.#owed.delete(name);
    }
  }
}
