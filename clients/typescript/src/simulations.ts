// A script may send one call because another's simulation failed. Its rerun must not send both.
import type { Kestrel } from "./client.ts";
import { type Job, shared, unlessUnknown } from "./job.ts";
import { type Outcome, Outcomes, type Streak } from "./outcomes.ts";
import { codes, ProviderError } from "./provider-errors.ts";
import { cancelAll } from "./replay.ts";
import { pause } from "./time.ts";
import type { Hex } from "./types.ts";

/** How long a new order waits for the script's other sends to meet one more of the earlier orders. */
const patienceMs = 10_000;
const lookMs = 250;
/** Names the note that a job has some. Without it, a run lists none. */
const any = "any";

/** An order that is about to be made. */
export interface Sending {
  step: Hex;
  handle: Hex;
}

/** The orders that the script has met or made. */
interface Met {
  has(handle: Hex): boolean;
  count(): number;
}

const nameOf = (step: Hex) => step.slice(2, 34);
/** Stands for a sender or an order in a note, whose key must stay short. */
const markOf = (hex: Hex) => hex.slice(-8);

/**
 * Once a simulation has failed, each new order first saves notes of that call's outcomes, and of itself. A rerun is
 * shown those outcomes until it has met those orders. Where it may have acted on another outcome than an earlier run
 * did, it makes no new order until it has met that run's.
 */
export class Simulations {
  readonly #kestrel: Kestrel;
  readonly #job: Job;
  readonly #met: Met;
  readonly #prefix: string;
  readonly #sender: string;
  readonly #outcomes = new Map<string, Outcomes>();
  /** Those of the calls that this run has simulated, and that have failed in any run. */
  readonly #noted = new Map<string, Outcomes>();
  /** The steps whose simulations have failed in this run, until it has looked for their orders. */
  readonly #failed = new Set<Hex>();
  /** The orders that it found for them. */
  readonly #madeYetFailed = new Set<Hex>();
  readonly #earlier = shared(() => this.#readNotes());
  /** The keys that this run has saved, or is to save. */
  readonly #keys = new Set<string>();
  readonly #unsaved = new Set<string>();
  #saving = Promise.resolve();
  #sends = 0;
  #doubted = false;

  constructor(kestrel: Kestrel, job: Job, chainId: number, sender: Hex, met: Met) {
    this.#kestrel = kestrel;
    this.#job = job;
    this.#met = met;
    this.#sender = markOf(sender);
    this.#prefix = job.noteKey(`path-${chainId}-`);
  }

  /** Whether the script's later orders may follow from a failure. */
  get matter(): boolean {
    return this.#doubted || this.#noted.size > 0;
  }

  /** The script was shown a failure that another run may not be shown at the same place. */
  doubt(): void {
    this.#doubted = true;
  }

  /** Takes the chain's answer, and returns whether the script is to see a pass. If it throws, the script sees a failure. */
  async show(step: Hex, passed: boolean): Promise<boolean> {
    const name = nameOf(step);
    const outcomes = this.#outcomes.get(name) ?? new Outcomes();
    this.#outcomes.set(name, outcomes);
    if (!passed) this.#failed.add(step);
    try {
      const { handles, streaks, ofOthers } = await this.#earlier();
      const earlier = streaks.get(name);
      if (earlier) outcomes.recall(earlier);
      if (earlier || ofOthers.has(name) || !passed) this.#noted.set(name, outcomes);
      const behind = outcomes.hadFailed && (await this.#unmet(handles)) !== undefined;
      const { awaited } = outcomes;
      const polling = behind && awaited !== undefined && (await this.#isUnmet(awaited));
      return outcomes.show(passed, { behind, polling, sends: this.#sends });
    } catch (error) {
      this.#noted.set(name, outcomes);
      this.#failed.add(step);
      outcomes.add(false, this.#sends);
      if (passed) throw error;
      return false;
    }
  }

  handOver(step: Hex): void {
    this.#noted.get(nameOf(step))?.handOver(this.#sends);
  }

  sendBegins(): void {
    this.#sends++;
  }

  /**
   * Must precede each new order of the job, whose step is given if it is this provider's. It refuses one that may be in
   * place of an earlier run's.
   */
  async admit(step?: Hex): Promise<void> {
    if (step && (await this.#missedFailure(step))) this.doubt();
    if (!this.matter) return;
    await this.#recall();
    for (const failed of this.#failed) await this.#lookForOrder(failed);
    const { handles, ofOthers } = await this.#earlier();
    // Only a call that has failed has notes, so a noted pass means both outcomes. Another sender's are not repeated.
    const wavers = ([name, { hadPassed }]: [string, Outcomes]) => hadPassed || ofOthers.has(name);
    const followers = this.#doubted || [...this.#noted].some(wavers) ? handles : new Set<Hex>();
    for (let met = -1, deadline = 0; ; await pause(lookMs)) {
      const unmet = (await this.#unmet(this.#madeYetFailed)) ?? (await this.#unmet(followers));
      if (!unmet) return;
      if (met !== this.#met.count()) [met, deadline] = [this.#met.count(), performance.now() + patienceMs];
      if (performance.now() < deadline) continue;
      const message = `this run may have taken another path, since a simulation or an estimate has failed: the job already sent ${unmet}, and this run has not. Rerun it, or look at what it did and give the rest a new name`;
      throw new ProviderError({ code: codes.alreadySent, message });
    }
  }

  /**
   * Must precede each new order, whose handle is given if it is this job's. A script that dies of a failed simulation
   * leaves nothing behind.
   */
  save(handle?: Hex): Promise<void> {
    // Sends that overlap take turns, or each would write all of the others' notes.
    const save = () => this.#save(handle);
    this.#saving = this.#saving.then(save, save);
    return this.#saving;
  }

  savedKeys(): string[] {
    return [...this.#keys];
  }

  async #save(handle?: Hex): Promise<void> {
    if (!this.matter) return;
    await this.#recall();
    for (const [name, outcomes] of this.#noted)
      for (const { from, to, outcome, until = "" } of outcomes.take(handle && markOf(handle)))
        this.#unsaved.add(this.#prefix + [name, from, to, outcome, this.#sender, until].join("-"));
    if (handle) this.#unsaved.add(this.#prefix + handle);
    if (this.#unsaved.size === 0) return;
    const first = this.#prefix + any;
    if (!this.#keys.has(first)) await this.#kestrel.cancel(first);
    for (const key of [first, ...this.#unsaved]) this.#keys.add(key);
    await cancelAll(this.#kestrel, this.#unsaved);
    this.#unsaved.clear();
  }

  /** With `repeats`, flows that simulate an equal call together are all shown one step, and then send several. */
  async #missedFailure(step: Hex): Promise<boolean> {
    const name = nameOf(step);
    return this.#outcomes.size > 0 && !this.#outcomes.has(name) && (await this.#earlier()).streaks.has(name);
  }

  /** A simulation may have failed because the notes could not be read. */
  async #recall(): Promise<void> {
    for (const [name, outcomes] of this.#noted) outcomes.recall((await this.#earlier()).streaks.get(name) ?? []);
  }

  async #lookForOrder(step: Hex): Promise<void> {
    const handle = await this.#job.live(step);
    if (handle) this.#madeYetFailed.add(handle);
    this.#failed.delete(step);
  }

  /** Returns one of these orders that has run or may, and that this run has not met. It drops the others that it passes. */
  async #unmet(handles: Set<Hex>): Promise<Hex | undefined> {
    for (const handle of handles) {
      if (!this.#met.has(handle) && (await this.#job.mayRun(handle))) return handle;
      handles.delete(handle);
    }
    return undefined;
  }

  async #isUnmet(mark: string): Promise<boolean> {
    const marked = [...(await this.#earlier()).handles].filter((handle) => markOf(handle) === mark);
    return (await this.#unmet(new Set(marked))) !== undefined;
  }

  /** `streaks` are this sender's, and `ofOthers` names the calls of which another has some. */
  async #readNotes() {
    const notes = { handles: new Set<Hex>(), streaks: new Map<string, Streak[]>(), ofOthers: new Set<string>() };
    if (!(await unlessUnknown(this.#kestrel.get(this.#prefix + any)))) return notes;
    for await (const { key } of this.#kestrel.list(this.#prefix, { state: "failed" })) {
      const [name = "", from, to, outcome, sender, until] = key.slice(this.#prefix.length).split("-");
      if (name.startsWith("0x")) notes.handles.add(name as Hex);
      if (!outcome) continue;
      const streak = { from: Number(from), to: Number(to), outcome: outcome as Outcome, until: until || undefined };
      if (sender !== this.#sender) notes.ofOthers.add(name);
      else notes.streaks.set(name, [...(notes.streaks.get(name) ?? []), streak]);
    }
    return notes;
  }
}
