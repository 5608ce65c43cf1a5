// Remembers the simulations that failed before a send, since the script may have sent that in their place.
import type { Kestrel } from "./client.ts";
import { type Job, unlessUnknown } from "./job.ts";
import { cancelAll } from "./replay.ts";
import type { Hex } from "./types.ts";

/** A script that simulates one call more often than this between two sends is polling. viem asks four times for each that fails. */
const maxNumbered = 32;
/** Names the note that a job has some. Without it, a run looks for no others. */
const any = "any";

export interface Simulation {
  /** Reports whether it failed in an earlier run. */
  failedBefore(): Promise<boolean>;
  failed(): void;
  passed(): void;
}

/**
 * A rerun knows a simulation by either of two names. How many sends had ended before it is stable in a script that
 * polls. How many simulations of its step came before it is stable in one whose sends overlap.
 */
export class Simulations {
  readonly #kestrel: Kestrel;
  readonly #job: Job;
  readonly #counts = new Map<Hex, number>();
  /** The names of each step's failures since it last passed, until a send saves them. */
  readonly #unsaved = new Map<Hex, Set<string>>();
  /** The name of each step's last simulation, if that passed. */
  readonly #passes = new Map<Hex, string>();
  /** The keys that this run has saved, or is saving. */
  readonly #keys = new Set<string>();
  /** The names of the failures that this run has gone on from. Their notes apply to no later simulation. */
  readonly #behind = new Set<string>();
  #saving = Promise.resolve();
  #sends = 0;
  #anyBefore?: boolean;

  constructor(kestrel: Kestrel, job: Job) {
    this.#kestrel = kestrel;
    this.#job = job;
  }

  /** `sendsBeside` counts the sends of the job's other providers. */
  begin(step: Hex, sendsBeside: number): Simulation {
    const number = this.#counts.get(step) ?? 0;
    this.#counts.set(step, number + 1);
    const bySends = `${step}-after-${this.#sends}-${sendsBeside}`;
    const byNumber = `${step}-number-${number}`;
    const pass = `${step}-passed-${number}`;
    return {
      failedBefore: async () => {
        this.#anyBefore ??= await this.#savedBefore(any);
        if (!this.#anyBefore) return false;
        const [passed, ...failed] = await Promise.all([pass, bySends, byNumber].map((name) => this.#savedBefore(name)));
        return !passed && failed.includes(true);
      },
      failed: () => {
        const names = new Set(this.#unsaved.get(step)).add(bySends);
        if ([...names].filter((name) => !this.#behind.has(name)).length <= maxNumbered) names.add(byNumber);
        this.#unsaved.set(step, names);
        this.#passes.delete(step);
      },
      passed: () => {
        this.forget(step);
        this.#passes.set(step, pass);
      },
    };
  }

  /** Must precede a step's order. Another's send may have saved a failure of it on which the script never acted. */
  async savePass(step: Hex): Promise<void> {
    const pass = this.#passes.get(step);
    if (!pass || !(this.#anyBefore || this.#keys.size > 0)) return;
    this.#keys.add(this.#key(pass));
    await this.#kestrel.cancel(this.#key(pass));
  }

  forget(step: Hex): void {
    this.#unsaved.delete(step);
  }

  leaveBehind(): void {
    for (const names of this.#unsaved.values()) for (const name of names) this.#behind.add(name);
  }

  sendEnded(): void {
    this.#sends++;
  }

  /** Must precede each order. A script that dies of a failed simulation leaves nothing behind. */
  save(): Promise<void> {
    // Sends that overlap take turns, or each would write all of the others' failures.
    const save = () => this.#save();
    this.#saving = this.#saving.then(save, save);
    return this.#saving;
  }

  async #save(): Promise<void> {
    const unsaved = [...this.#unsaved];
    if (unsaved.length === 0) return;
    const keys = [any, ...unsaved.flatMap(([, names]) => [...names])].map((name) => this.#key(name));
    this.leaveBehind();
    for (const key of keys) this.#keys.add(key);
    await cancelAll(this.#kestrel, new Set(keys));
    for (const [step, names] of unsaved) if (this.#unsaved.get(step) === names) this.#unsaved.delete(step);
  }

  savedKeys(): string[] {
    return [...this.#keys];
  }

  async #savedBefore(name: string): Promise<boolean> {
    return !this.#behind.has(name) && (await unlessUnknown(this.#kestrel.get(this.#key(name)))) !== undefined;
  }

  #key(name: string): string {
    return this.#job.noteKey(`simulation-${name}`);
  }
}
