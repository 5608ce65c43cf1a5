// Names a job's orders, so that each run of a script meets the same ones, and sees them end in the same way.
import { Claims } from "./claims.ts";
import type { Kestrel } from "./client.ts";
import { ConflictError, KestrelError } from "./errors.ts";
import { Places, type Try } from "./places.ts";
import { wasSigned } from "./receipts.ts";
import { cancelAll } from "./replay.ts";
import { tagIn } from "./shards.ts";
import { pause } from "./time.ts";
import type { Address, Hex, Lane, NewOrder, Order } from "./types.ts";

export type Call = Required<Pick<NewOrder, "chainId" | "to" | "data" | "value">> & Pick<NewOrder, "signer">;

export interface Met extends Try {
  order?: Order;
}

interface Found {
  order?: Order;
  withdrawn?: "partly" | "wholly";
}

/** Gives a step's name. Version 6's client put the signer in it. */
type Namer = (signer?: Address) => Promise<Hex>;

interface JobConfig {
  job: string;
  chainId: number;
  signer?: Address;
}

/** Ends the key of the note that another key is about to be withdrawn. */
const withdrawal = "-x";
/** The stores show times in milliseconds. */
const tickMs = 2;
/** How many later tries are looked for before a new order, in case its set does not show that one has run. */
const triesAhead = 3;

export const lower = (hex: Hex) => hex.toLowerCase() as Hex;

/** Whether an order's call is known never to run. Whoever took its nonce may have made the call, and an end that is undone may change. */
export const neverRuns = ({ failure, undone, explained = false }: Order): boolean =>
  failure !== undefined && (failure.reason !== "nonce_taken" || explained) && !undone;

const unless =
  (code: string) =>
  <T>(read: Promise<T>): Promise<T | undefined> =>
    read.catch((error) => {
      if (error instanceof KestrelError && error.problem?.code === code) return undefined;
      throw error;
    });

/** Gives undefined if the key names no order. */
export const unlessUnknown = unless("not_found");
const unlessForbidden = unless("forbidden");

/**
 * A step is one call that the script means to run. It gets a new order only once this run has told the script that the
 * last one failed.
 */
export class Job {
  readonly #kestrel: Kestrel;
  readonly #config: JobConfig;
  /** The handles whose failure this run has shown to the script. */
  readonly #told = new Set<Hex>();
  /** Those of them for which the stores have no failure yet. */
  readonly #unsaved = new Set<Hex>();
  readonly #namers = new Map<Hex, Namer>();
  readonly #nextEqual = new Map<Hex, () => Promise<Hex>>();
  /** The steps that no other sender had begun under version 6's names. */
  readonly #searched = new Set<Hex>();
  readonly #tries = new Map<Hex, Try & { name: Hex; number: number }>();
  readonly #claims: Claims;
  readonly #places = new Places();
  readonly #allTags = shared(() => this.#chooseTags());
  readonly #otherLanes = shared(() => this.#listOtherLanes());

  constructor(kestrel: Kestrel, config: JobConfig) {
    if (!/^[^{]*($|\{[^}]+\})/.test(config.job)) throw new TypeError("the job's first { must open a tag, as in {desk}");
    this.#kestrel = kestrel;
    this.#config = config;
    this.#claims = new Claims(kestrel, this.noteKey("claim-"));
  }

  /** `number` counts equal calls. The name leaves the sender out, so that a rerun from another meets the same orders. */
  async step(call: Call, number: number): Promise<Hex> {
    const { chainId, to, data, value } = call;
    const namer: Namer = (signer) =>
      digest(this.#config.job, chainId, signer && lower(signer), to, data, String(value), number);
    const step = await namer();
    this.#namers.set(step, namer);
    this.#nextEqual.set(step, () => this.step(call, number + 1));
    return step;
  }

  toldOfFailure(handle: Hex): void {
    if (!this.#told.has(handle)) this.#vacate(handle);
    this.#told.add(handle);
  }

  toldOfUnsavedFailure(handle: Hex): void {
    this.#told.add(handle);
    this.#unsaved.add(handle);
  }

  /** Only a saved failure gives up its place, since a rerun makes any other call. */
  #vacate(handle: Hex): void {
    const failed = this.#tries.get(handle);
    if (failed) this.#places.vacate(failed);
  }

  /** `set` is the place that the refused order was to have. */
  toldOfRefusal(refused: Try, set: string): void {
    this.#places.take(refused, set);
    this.toldOfUnsavedFailure(refused.handle);
  }

  /** Returns the `oco` set for a send's order. */
  place(met: Met): string {
    return this.#places.take(met, met.order?.oco);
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
      if (this.#unsaved.delete(handle)) this.#vacate(handle);
    }
  }

  /** Is `saveFailures` before another provider's order. It leaves alone a call that one has made, or is `sending`. */
  async saveFailuresBeside(sending: Hex): Promise<void> {
    for (const handle of this.#unsaved) {
      if (this.#tries.get(handle)?.name === sending || (await this.find(handle))) continue;
      if (neverRuns(await this.bar(handle)) && this.#unsaved.delete(handle)) this.#vacate(handle);
    }
  }

  /** Reports whether a try without an order has been followed by another. The stores have then forgotten its failure. */
  async wasFollowed(handle: Hex): Promise<boolean> {
    const { name, number = 0 } = this.#tries.get(handle) ?? {};
    const later = Array.from({ length: triesAhead }, async (_, i) => this.find(await digest(name, number + 1 + i)));
    return (await Promise.all(later)).some(Boolean);
  }

  /** Asks that a try belong to this sender's shard, and reports whether it does. */
  async claim(handle: Hex): Promise<boolean> {
    const [own, ...rivals] = (await this.#allTags()).map((tag) => this.#claims.mark(handle, tag));
    if (!own || rivals.length === 0) return true;
    await this.#kestrel.cancel(own);
    const marked = await Promise.all(rivals.map((rival) => this.#get(rival)));
    return !marked.some(Boolean) || (await this.#claims.winners(handle)).get(handle) === own;
  }

  /** Claims these keys' tries again after a restore. It returns the keys of the calls that another sender has taken since. */
  async reclaim(keys: string[]): Promise<string[]> {
    const [tag, ...others] = await this.#allTags();
    if (!tag || others.length === 0) return [];
    const handleOf = (key: string) => key.slice(key.lastIndexOf("}") + 1) as Hex;
    await cancelAll(this.#kestrel, new Set(keys.map((key) => this.#claims.mark(handleOf(key), tag))));
    const winners = await this.#claims.winners();
    const taken: string[] = [];
    for (const key of keys) {
      const { name, number = 0 } = this.#tries.get(handleOf(key)) ?? {};
      // The restore may have lost the ends of the earlier tries too, and the other sender then began with those.
      for (let i = 0; i <= number; i++) {
        const handle = await digest(name, i);
        const own = this.#claims.mark(handle, tag);
        if ((winners.get(handle) ?? own) !== own && (i === number || (await this.mayRun(handle)))) taken.push(key);
      }
    }
    return taken;
  }

  /**
   * Gives up a claimed try without failing it, so that any sender may claim the next. Its keys are cancelled, since
   * another run's submission may be on its way. A note that is older than the cancellation tells that from a failure.
   */
  async withdraw(handle: Hex): Promise<void> {
    const keys = await this.#keysOf(handle);
    if (keys.length === 1 || (await this.find(handle))) return;
    await Promise.all(keys.map((key) => this.#kestrel.cancel(key + withdrawal)));
    await pause(tickMs);
    await Promise.all(keys.map((key) => this.#cancel(key)));
  }

  /** Returns the try that a send of this step meets, and its order if there is one. It passes the failures of `passed` too. */
  async current(step: Hex, passed: Hex[] = []): Promise<Met> {
    const namer = this.#namers.get(step) as Namer;
    return this.#current((await this.#formerName(step, namer)) ?? step, namer, passed);
  }

  async #current(name: Hex, namer: Namer, passed: Hex[], rereadFailures = false): Promise<Met> {
    for (let number = 0, previous: Hex | undefined; ; number++) {
      const handle = await digest(name, number);
      // A first try opens the set that version 6's client would join, so that one cannot repeat the call under its own key.
      const setOf = async (signer?: Address) => (number === 0 ? await namer(signer) : handle).slice(2);
      const one: Try = { handle, ownSet: await setOf(this.#config.signer), previous };
      this.#tries.set(handle, { ...one, name, number });
      const told = this.#told.has(handle) || passed.includes(handle);
      if (told) previous = handle;
      if (told && !rereadFailures) continue;
      const { order, withdrawn } = await this.#settled(handle);
      if (withdrawn) continue;
      if (order?.failure?.reason === "superseded") {
        // Another order of its set has run. After the reorg of a final block, that can be a try which had failed.
        if (!rereadFailures) return this.#current(name, namer, passed, true);
        const opened = await setOf(order.signerNamed ? order.signer : undefined);
        if (!this.#places.hadFailed(order, opened) && !wasSigned(order)) continue;
      }
      if (!(told && order && neverRuns(order))) return { ...one, order };
    }
  }

  /** Returns the name under which version 6's client began a step, if it did. The step keeps that name. */
  async #formerName(step: Hex, namer: Namer): Promise<Hex | undefined> {
    const { job, signer } = this.#config;
    const tags = await this.#allTags();
    const begun = async (sender: Address, tag = tags[0]) => {
      const name = await namer(sender);
      const order = await this.#get(`${job}:${tag}${await digest(name, 0)}`);
      return order && order.failure?.reason !== "superseded" ? name : undefined;
    };
    const own = signer && (await begun(signer));
    if (own || this.#searched.has(step)) return own;
    const tagOf = (shard: number) => (tags.length > 1 ? tagIn(shard, tags.length) : tags[0]);
    const names = await Promise.all((await this.#otherLanes()).map((lane) => begun(lane.signer, tagOf(lane.shard))));
    const other = names.find(Boolean);
    if (!other) this.#searched.add(step);
    return other;
  }

  async #listOtherLanes(): Promise<Lane[]> {
    const { job, chainId, signer = "0x" } = this.#config;
    // A job with a tag goes on while another shard is down.
    const lanes = (await unlessForbidden(this.#kestrel.lanes({ partial: job.includes("{") }))) ?? [];
    return lanes.filter((lane) => Number(lane.chainId) === Number(chainId) && lower(lane.signer) !== lower(signer));
  }

  async find(handle: Hex): Promise<Order | undefined> {
    return (await this.#look(handle)).order;
  }

  /** Returns the try whose order has run or may, of a step or of the equal ones that followed its failure. */
  async live(step: Hex): Promise<Hex | undefined> {
    for (const failed: Hex[] = []; ; ) {
      const { handle, order, previous } = await this.current(step, failed);
      if (order && !neverRuns(order)) return handle;
      const next = !order && previous && this.#nextEqual.get(step);
      if (!order) return next ? this.live(await next()) : undefined;
      failed.push(handle);
    }
  }

  /** A try without an order may yet get one. */
  async mayRun(handle: Hex): Promise<boolean> {
    const { order, withdrawn } = await this.#settled(handle);
    return !withdrawn && !(order && neverRuns(order));
  }

  /** Like `#look`, but it finishes a withdrawal that has reached only some of the shards. */
  async #settled(handle: Hex): Promise<Found> {
    const found = await this.#look(handle);
    if (found.withdrawn !== "partly") return found;
    await this.withdraw(handle);
    return this.#settled(handle);
  }

  async #look(handle: Hex): Promise<Found> {
    const keys = await this.#keysOf(handle);
    let withdrawn = 0;
    for (const key of keys) {
      const order = await this.#get(key);
      if (!order) continue;
      const note = order.unknownKey && keys.length > 1 && (await this.#get(key + withdrawal));
      if (!note || Number(note.endedAt) >= Number(order.endedAt)) return { order };
      withdrawn++;
    }
    return withdrawn ? { withdrawn: withdrawn < keys.length ? "partly" : "wholly" } : {};
  }

  async #get(key: string): Promise<Order | undefined> {
    const order = await unlessUnknown(this.#kestrel.get(key));
    return order && this.judge(order);
  }

  /** Version 6's executors do not show `explained`, so it looks for the halt itself. Ending that may have confirmed the order. */
  readonly judge = async (order: Order): Promise<Order> => {
    if (order.failure?.reason !== "nonce_taken" || order.explained || !order.signer) return order;
    const { chainId } = this.#config;
    const places = await unlessForbidden(
      Promise.all([this.#kestrel.lane(chainId, order.signer), this.#kestrel.chain(chainId)]),
    );
    if (!places || places.some(({ halt }) => halt)) return order;
    return { ...(await this.#kestrel.get(order.key)), explained: true };
  };

  /** Saves a failure under a handle that has no order. It returns any order that got there first. */
  async bar(handle: Hex): Promise<Order> {
    return this.#cancel(await this.keyOf(handle));
  }

  async #cancel(key: string): Promise<Order> {
    try {
      return await this.#kestrel.cancel(key);
    } catch (error) {
      if (error instanceof ConflictError && error.problem?.order) return error.problem.order;
      throw error;
    }
  }

  /** Returns the key of a note that all of the job's senders share. A note is a cancelled key. */
  noteKey(name: string): string {
    const { job } = this.#config;
    return `${job}:${job.includes("{") ? "" : tagIn(0, 1)}${name}`;
  }

  async keyOf(handle: Hex): Promise<string> {
    return (await this.#keysOf(handle))[0] as string;
  }

  async #keysOf(handle: Hex): Promise<string[]> {
    return (await this.#allTags()).map((tag) => `${this.#config.job}:${tag}${lower(handle)}`);
  }

  /**
   * Returns the tag for new orders, and then those that a run from another sender may have used. An order that names its
   * signer must be in that signer's shard. A job with a tag has chosen its own.
   */
  async #chooseTags(): Promise<string[]> {
    const { job, chainId, signer } = this.#config;
    if (job.includes("{")) return [""];
    const own = signer ? (await this.#kestrel.lane(chainId, signer)).shard : 0;
    // A confined token cannot learn a signer's shard either, so its runs have all used the guard.
    const shards = (await unlessForbidden(this.#kestrel.status()))?.shards ?? [];
    const first = tagIn(own, signer ? shards.length : 1);
    return [...new Set([first, ...shards.map(({ shard }) => tagIn(shard, shards.length))])];
  }
}

/** Sends that start together share one answer. It is asked for again only after an error. */
export function shared<T>(ask: () => Promise<T>): () => Promise<T> {
  let answer: Promise<T> | undefined;
  return () => {
    answer ??= ask().catch((error) => {
      answer = undefined;
      throw error;
    });
    return answer;
  };
}

async function digest(...parts: unknown[]): Promise<Hex> {
  const bytes = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(JSON.stringify(parts))));
  return `0x${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}
