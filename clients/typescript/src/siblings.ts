// A script with several chains or senders has a provider for each, and may send through one because of a failure in another.
import type { Kestrel } from "./client.ts";
import { KestrelError } from "./errors.ts";
import type { Sending } from "./simulations.ts";
import type { Hex } from "./types.ts";

/** A provider that has shown a failure. */
interface Failed {
  /** Its client's URLs. */
  api: readonly string[];
  sendBegins(): void;
  /** Refuses a new order of its job, if that may be in place of an earlier run's. */
  admit(): Promise<void>;
  /** Saves its failures before another provider's new order. */
  save(sending: Sending, sameJob: boolean): Promise<void>;
}

/** What the providers of one job share, whatever their clients. */
class Team {
  readonly failed = new Map<string, Failed>();
  /** For each provider's name and each order, the `count` at which it was last met. */
  readonly met = new Map<string, Map<Hex, number>>();
  count = 0;
  /** The newest run's providers, and the `count` at its start. */
  #run = { names: new Set<string>(), start: 0 };

  /** Returns the `count` at the start of a new provider's run. A name that comes again starts another. */
  join(name: string): number {
    if (this.#run.names.has(name)) this.#run = { names: new Set(), start: this.count };
    this.#run.names.add(name);
    return this.#run.start;
  }
}

/** A script may drop one provider before it makes the next, so the newest jobs are kept without any. */
const maxTeams = 1000;
const teams = new Map<string, Team>();
/** The providers of each client whose failures may be unsaved. */
const owing = new WeakMap<Kestrel, Map<string, Failed>>();

function teamOf(job: string): Team {
  const team = teams.get(job) ?? new Team();
  teams.delete(job);
  teams.set(job, team);
  const [oldest = job] = teams.keys();
  if (teams.size > maxTeams) teams.delete(oldest);
  return team;
}

/** The other providers of one job or one client. A new provider with an earlier one's name is its rerun, and takes its place. */
export class Siblings {
  readonly #name: string;
  readonly #api: readonly string[];
  readonly #team: Team;
  readonly #owing: Map<string, Failed>;
  readonly #countAtStart: number;
  readonly #ownMet = new Set<Hex>();

  constructor(kestrel: Kestrel, job: string, chainId: number, account: Hex) {
    this.#name = [job, chainId, account].join();
    this.#api = kestrel.api;
    this.#team = teamOf(job);
    this.#owing = owing.get(kestrel) ?? new Map();
    owing.set(kestrel, this.#owing);
    for (const failed of [this.#team.failed, this.#owing]) failed.delete(this.#name);
    this.#countAtStart = this.#team.join(this.#name);
  }

  meet(handle: Hex): void {
    const { met } = this.#team;
    met.set(this.#name, (met.get(this.#name) ?? new Map()).set(handle, ++this.#team.count));
    this.#ownMet.add(handle);
  }

  /** The orders that this provider has met, or the job's others since its run began. */
  readonly met = {
    has: (handle: Hex) =>
      this.#ownMet.has(handle) ||
      [...this.#team.met].some(([name, met]) => name !== this.#name && (met.get(handle) ?? 0) > this.#countAtStart),
    count: () => this.#team.count,
  };

  owe(failures: Failed): void {
    for (const failed of [this.#team.failed, this.#owing]) failed.set(this.#name, failures);
  }

  sendBegins(): void {
    for (const [, failures] of this.#others()) failures.sendBegins();
  }

  /** Must precede each new order, and its `save`. */
  async admit(): Promise<void> {
    for (const [name, failures] of this.#others())
      if (this.#sameJob(name)) await failures.admit().catch(unlessKeysAreRefused);
  }

  /** Must precede each new order. An order that exists already was not made because of these failures. */
  async save(sending: Sending): Promise<void> {
    for (const [name, failures] of this.#others()) {
      await failures.save(sending, this.#sameJob(name)).catch(unlessKeysAreRefused);
      if (this.#owing.get(name) === failures) this.#owing.delete(name);
    }
  }

  /** On another cluster the name is another job's, whose stores never hold this one's orders. */
  #sameJob(name: string): boolean {
    return this.#team.failed.get(name)?.api.some((url) => this.#api.includes(url)) ?? false;
  }

  #others(): [string, Failed][] {
    return [...new Map([...this.#owing, ...this.#team.failed])].filter(([name]) => name !== this.#name);
  }
}

/** A job whose keys are invalid, or not the token's, can make no call in a rerun either. So it has nothing to save. */
function unlessKeysAreRefused(error: unknown): void {
  if (!(error instanceof KestrelError && (error.problem?.status === 400 || error.problem?.status === 403))) throw error;
}
