// What one call's simulations have shown a job's script, over all of its runs.

/** `beside` is a failure that was saved for another job's order, which this job's rerun may never meet. */
export type Outcome = "passed" | "failed" | "beside";

/** The simulations numbered from `from`, and before `to`. */
export interface Streak {
  from: number;
  to: number;
  outcome: Outcome;
  /** Marks the order that followed a poll, which is several failures in a row. */
  until?: string;
}

/** Where the script stands. */
export interface Progress {
  /** It has yet to meet an order that followed a failure. */
  behind: boolean;
  /** It has yet to meet the `awaited` order. */
  polling: boolean;
  /** How many sends it has begun. */
  sends: number;
}

/** Gives a rerun the earlier runs' failures in their order, and collects the outcomes that come after those. */
export class Outcomes {
  #earlier: Streak[] = [];
  #next = 0;
  #savedTo = 0;
  /** How many sends had begun when it last repeated a failure. */
  #repeatedAt?: number;
  /** The streak of that failure. */
  #repeated?: Streak;
  readonly #unsaved: { passed: boolean; count: number; sends: number }[] = [];

  recall(earlier: Streak[]): void {
    this.#earlier = [...earlier].sort((a, b) => a.to - b.to);
    this.#savedTo = Math.max(this.#savedTo, this.#earlier.at(-1)?.to ?? 0);
  }

  get hadPassed(): boolean {
    return this.#earlier.some(({ outcome }) => outcome === "passed");
  }

  get hadFailed(): boolean {
    return this.#earlier.some(({ outcome }) => outcome !== "passed");
  }

  /** Marks the order that ends the poll which is being repeated. */
  get awaited(): string | undefined {
    return this.#repeated?.until;
  }

  /** Takes the chain's answer, and returns whether the script is to see a pass. */
  show(passed: boolean, { behind, polling, sends }: Progress): boolean {
    // A script that polls until a deadline polls more or less often in each run.
    const poll = this.#repeated?.until ? this.#repeated : undefined;
    if (poll && polling && this.#next === poll.to) return false;
    if (poll && !polling && this.#repeatedAt !== sends) this.#next = Math.max(this.#next, poll.to);
    const left = this.#earlier.filter(({ to }) => to > this.#next);
    const [streak] = left;
    const wentOn = !behind && (this.#repeatedAt ?? sends) !== sends;
    if (streak && (!wentOn || left.some(({ outcome }) => outcome === "beside"))) {
      const fails = streak.from <= this.#next && streak.outcome !== "passed";
      if (fails) [this.#repeated, this.#repeatedAt] = [streak, sends];
      if (fails || passed) this.#next++;
      else this.add(false, sends); // The earlier pass may have led to no order, and this failure may lead to one.
      return passed && !fails;
    }
    this.#next = Infinity;
    const last = this.#earlier.at(-1)?.outcome ?? "passed";
    if ((last !== "passed" && behind) || (last === "beside" && this.#repeatedAt === sends)) return false;
    this.add(passed, sends);
    return passed;
  }

  /** Failures that end in a pass before any send were a wait, which a rerun need not sit through. */
  add(passed: boolean, sends: number): void {
    const sinceLastSend = () => (this.#unsaved.at(-1)?.sends === sends ? this.#unsaved.at(-1) : undefined);
    if (passed && sinceLastSend()?.passed === false) this.#unsaved.pop();
    const last = passed ? this.#unsaved.at(-1) : sinceLastSend();
    if (last?.passed === passed) last.count++;
    else this.#unsaved.push({ passed, count: 1, sends });
  }

  /** Another sender makes the call, so its rerun must not be shown this one's failures. */
  handOver(sends: number): void {
    this.#unsaved.length = 0;
    this.add(true, sends);
  }

  /** Returns the new outcomes once, numbered after the saved ones. `order` marks the new order, if it is this job's. */
  take(order?: string): Streak[] {
    const failure = order ? "failed" : "beside";
    return this.#unsaved.splice(0).map(({ passed, count }, i, all) => {
      this.#savedTo += count;
      // The order may have come of any later outcome, and a rerun that awaited it first would never get there.
      const until = !passed && count > 1 && i === all.length - 1 ? order : undefined;
      return { from: this.#savedTo - count, to: this.#savedTo, outcome: passed ? "passed" : failure, until };
    });
  }
}
