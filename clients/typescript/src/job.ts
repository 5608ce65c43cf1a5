// Names a job's orders, so that each run of a script meets the same ones, and sees them end in the same way.
import type { Kestrel } from "./client.ts";
import { ConflictError, KestrelError } from "./errors.ts";
import { tagIn } from "./shards.ts";
import type { Address, Hex, NewOrder, Order } from "./types.ts";

export type Call = Required<Pick<NewOrder, "chainId" | "to" | "data" | "value">> & Pick<NewOrder, "signer">;

export interface Met {
  handle: Hex;
  oco: string;
  order?: Order;
}

interface JobConfig {
  job: string;
  chainId: number;
  signer?: Address;
}

/** Ends the key that withdraws a mark. */
const released = "-x";

export const lower = (hex: Hex) => hex.toLowerCase() as Hex;

/** Whether an order's call is known never to run. Whoever took its nonce may have made the call, and an end that is undone may change. */
export const neverRuns = ({ failure, undone }: Order): boolean =>
  failure !== undefined && failure.reason !== "nonce_taken" && !undone;

/** Gives undefined if the key names no order. */
export const unlessUnknown = (read: Promise<Order>): Promise<Order | undefined> =>
  read.catch((error) => {
    if (error instanceof KestrelError && error.problem?.code === "not_found") return undefined;
    throw error;
  });

/**
 * A step is one call that the script means to run. It gets a new order only once this run has told the script that the
 * last one failed. They form an `oco` set, so only one runs even if the stores forget a failure.
 */
export class Job {
  readonly #kestrel: Kestrel;
  readonly #config: JobConfig;
  /** The handles whose failure this run has shown to the script. */
  readonly #told = new Set<Hex>();
  /** Those of them for which the stores have no failure yet. */
  readonly #unsaved = new Set<Hex>();
  /** The name that each step had while names held the signer. A job that began then keeps it. */
  readonly #formerNames = new Map<Hex, Hex>();
  /** Sends that start together share one choice. */
  #tags?: Promise<string[]>;

  constructor(kestrel: Kestrel, config: JobConfig) {
    if (!/^[^{]*($|\{[^}]+\})/.test(config.job)) throw new TypeError("the job's first { must open a tag, as in {desk}");
    this.#kestrel = kestrel;
    this.#config = config;
  }

  /** `number` counts equal calls. The name leaves the sender out, so that a rerun from another meets the same orders. */
  async step({ chainId, signer, to, data, value }: Call, number: number): Promise<Hex> {
    const name = (sender?: Hex) => digest(this.#config.job, chainId, sender, to, data, String(value), number);
    const step = await name();
    if (signer) this.#formerNames.set(step, await name(lower(signer)));
    return step;
  }

  toldOfFailure(handle: Hex): void {
    this.#told.add(handle);
  }

  toldOfUnsavedFailure(handle: Hex): void {
    this.#told.add(handle);
    this.#unsaved.add(handle);
  }

  /** Returns the keys of the failures that the script was shown, and that the stores have had. */
  savedFailures(): Promise<string[]> {
    return Promise.all([...this.#told].filter((told) => !this.#unsaved.has(told)).map((told) => this.keyOf(told)));
  }

  /**
   * Must precede each new order, which the script may be sending because of a failure that a rerun has to meet too.
   * A script that dies of such a failure leaves none behind, so its rerun can finish the job.
   */
  async saveFailures(): Promise<void> {
    for (const handle of this.#unsaved) {
      const order = await this.bar(handle);
      if (!neverRuns(order)) throw new Error(`an earlier run's ${order.key} has arrived late: run the job again`);
      this.#unsaved.delete(handle);
    }
  }

  /**
   * Reports whether a step belongs to this sender's shard. Keys exclude each other only within a shard, so each sender
   * first leaves a mark in one that they share, and the oldest mark wins. Of two that are equally old, neither does.
   */
  async claim(step: Hex): Promise<boolean> {
    const [own, ...others] = await this.#allTags();
    if (!own || others.length === 0) return true;
    const { endedAt } = await this.#kestrel.cancel(await this.#markOf(step, own));
    const rivals = await Promise.all(
      others.map(async (tag) => unlessUnknown(this.#kestrel.get(await this.#markOf(step, tag)))),
    );
    const won = rivals.every((rival) => !rival || Number(endedAt) < Number(rival.endedAt));
    if (!won) await this.release(step);
    return won;
  }

  /** Withdraws this sender's mark, once it is known to have saved no order. A mark that stays only keeps others out. */
  async release(step: Hex): Promise<void> {
    const [own, ...others] = await this.#allTags();
    if (!own || others.length === 0) return;
    await this.#markOf(step, own)
      .then((mark) => this.#kestrel.cancel(mark + released))
      .catch(() => {});
  }

  /** Returns the key of a shard's first mark on a step that is not withdrawn. */
  async #markOf(step: Hex, tag: string): Promise<string> {
    for (let number = 0; ; number++) {
      const mark = `${this.#config.job}:${tagIn(0, 1)}claim-${step}-for-${tag.slice(1, -1)}-${number}`;
      if (!(await unlessUnknown(this.#kestrel.get(mark + released)))) return mark;
    }
  }

  /** Returns the handle that a send of this step meets, and its order if there is one. It passes the failures of `passed` too. */
  async current(step: Hex, passed: Hex[] = []): Promise<Met> {
    const former = this.#formerNames.get(step);
    const begun = former && (await unlessUnknown(this.#kestrel.get(await this.keyOf(await digest(former, 0)))));
    return this.#current(begun ? former : step, passed);
  }

  async #current(step: Hex, passed: Hex[], rereadFailures = false): Promise<Met> {
    for (let number = 0; ; number++) {
      const handle = await digest(step, number);
      const told = this.#told.has(handle) || passed.includes(handle);
      if (told && !rereadFailures) continue;
      const order = await this.find(handle);
      if (order?.failure?.reason === "superseded") {
        // Another of the step's orders has run. After the reorg of a final block, that can be one which had failed.
        if (!rereadFailures) return this.#current(step, passed, true);
      } else if (!(told && order && neverRuns(order))) return { handle, oco: step.slice(2), order };
    }
  }

  async find(handle: Hex): Promise<Order | undefined> {
    for (const key of await this.#keysOf(handle)) {
      const order = await unlessUnknown(this.#kestrel.get(key));
      if (order) return order;
    }
    return undefined;
  }

  /** Saves a failure under a handle that has no order. It returns any order that got there first. */
  async bar(handle: Hex): Promise<Order> {
    try {
      return await this.#kestrel.cancel(await this.keyOf(handle));
    } catch (error) {
      if (error instanceof ConflictError && error.problem?.order) return error.problem.order;
      throw error;
    }
  }

  async keyOf(handle: Hex): Promise<string> {
    return (await this.#keysOf(handle))[0] as string;
  }

  async #keysOf(handle: Hex): Promise<string[]> {
    return (await this.#allTags()).map((tag) => `${this.#config.job}:${tag}${lower(handle)}`);
  }

  #allTags(): Promise<string[]> {
    this.#tags ??= this.#chooseTags().catch((error) => {
      this.#tags = undefined;
      throw error;
    });
    return this.#tags;
  }

  /**
   * Returns the tag for new orders, and then those that a run from another sender may have used. An order that names its
   * signer must be in that signer's shard. A job with a tag has chosen its own.
   */
  async #chooseTags(): Promise<string[]> {
    const { job, chainId, signer } = this.#config;
    if (job.includes("{")) return [""];
    const own = signer ? (await this.#kestrel.lane(chainId, signer)).shard : 0;
    const { shards } = await this.#kestrel.status().catch((error) => {
      // A confined token cannot learn a signer's shard either, so its runs have all used the guard.
      if (!signer && error instanceof KestrelError && error.problem?.code === "forbidden") return { shards: [] };
      throw error;
    });
    const first = tagIn(own, signer ? shards.length : 1);
    return [...new Set([first, ...shards.map(({ shard }) => tagIn(shard, shards.length))])];
  }
}

async function digest(...parts: unknown[]): Promise<Hex> {
  const bytes = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(JSON.stringify(parts))));
  return `0x${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}
