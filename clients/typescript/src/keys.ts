// Names a job's orders, and reads what is saved under those names.
import type { Kestrel } from "./client.ts";
import { ConflictError, KestrelError } from "./errors.ts";
import { tagIn } from "./shards.ts";
import type { Address, Hex, NewOrder, Order } from "./types.ts";

export type Call = Required<Pick<NewOrder, "chainId" | "to" | "data" | "value">> & Pick<NewOrder, "signer">;

export type Note = "barring" | "barred" | "stopped";

/** Every key of a call ends with its handle. */
export const handleOf = (key: string) => key.slice(-66) as Hex;

export const lower = (hex: Hex) => hex.toLowerCase() as Hex;

/** Whether an order's call is known never to run. Whoever took its nonce may have made the call, and an end that is undone may change. */
export const neverRuns = ({ failure, undone, explained = false }: Order): boolean =>
  failure !== undefined && (failure.reason !== "nonce_taken" || explained) && !undone;

/** Whether somebody has cancelled an order. A signed one may have failed for another reason all the same. */
export const wasCancelled = ({ failure, cancelledBy }: Order): boolean =>
  failure?.reason === "cancelled" || cancelledBy !== undefined;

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

/** What follows the prefix in the key of a call or a step. Another job's name may start with this one's. */
const ofACall = /^(step-[\w.-]*-)?0x[\da-f]{64}(\+\d+)?$/;

/** Each key is the job's name, a colon, a tag unless the name has one, and the rest. */
export class Keys {
  readonly job: string;
  /** The prefix of the keys that all of the job's senders share. */
  readonly home: string;
  readonly #kestrel: Kestrel;
  readonly #tagged: boolean;
  // A confined token cannot ask. Nor can it learn a signer's shard, so it has no other prefix than `home`.
  readonly #shards = shared(async () => (await unlessForbidden(this.#kestrel.status()))?.shards.length ?? 1);

  constructor(kestrel: Kestrel, job: string) {
    if (!/^[^{]*($|\{[^}]+\})/.test(job)) throw new TypeError("the job's first { must open a tag, as in {desk}");
    if (job !== job.trim())
      throw new TypeError("the job's name starts or ends with a space, so it would be another job");
    if (/[^ -.0-~]/.test(job)) throw new TypeError("a job's name starts its keys, so it is printable ASCII without /");
    this.#kestrel = kestrel;
    this.#tagged = job.includes("{");
    this.job = job;
    this.home = `${job}:${this.#tagged ? "" : tagIn(0, 1)}`;
  }

  /** Returns the prefix of a sender's calls, and then the other shards'. An order that names its signer must be in that signer's shard. */
  async prefixes(chainId: number, signer?: Address): Promise<[string, ...string[]]> {
    if (this.#tagged) return [this.home];
    const [all, lane] = await Promise.all([this.#all(), signer && this.#kestrel.lane(chainId, signer)]);
    const own = (lane && all[lane.shard]) || this.home;
    return [own, ...all.filter((prefix) => prefix !== own)];
  }

  async #all(): Promise<string[]> {
    if (this.#tagged) return [this.home];
    const shards = await this.#shards();
    return Array.from({ length: shards }, (_, shard) => `${this.job}:${tagIn(shard, shards)}`);
  }

  /** Returns the `oco` set that these words name in this job. */
  async set(...words: unknown[]): Promise<string> {
    return (await digest(this.job, ...words)).slice(2);
  }

  /**
   * Returns the key whose cancellation says who cancelled a step's order. A run is "barring" it, or has "barred" it.
   * A client had "stopped" it, in a history that is lost.
   */
  note(note: Note, key: string): string {
    return `${this.home}${note}-${handleOf(key)}`;
  }

  /** Returns the saved orders of the job's calls and steps. */
  async orders(): Promise<Order[]> {
    const found = new Map<string, Order>();
    const list = async (prefix: string) => {
      // The open ones come first, so that one which ends meanwhile is not missed.
      for (const state of [undefined, "confirmed", "failed"] as const)
        for await (const order of this.#kestrel.list(prefix, { state }))
          if (ofACall.test(order.key.slice(prefix.length))) found.set(order.key, order);
    };
    // Without a whole tag, a listing would go through all of a shard's history.
    await Promise.all((await this.#all()).map(list));
    return [...found.values()].sort((a, b) => Number(a.acceptedAt) - Number(b.acceptedAt));
  }

  /** Saves a failure under a key, unless an order has got there first. It returns what the key then holds, after `hit` if it has cancelled an order. */
  async bar(key: string, hit?: () => Promise<unknown>): Promise<Order> {
    try {
      const found = await unlessUnknown(this.#kestrel.get(key));
      const order = found ?? (await this.#kestrel.cancel(key));
      if (!found && !order.unknownKey) await hit?.();
      return order;
    } catch (error) {
      if (error instanceof ConflictError && error.problem?.order) return error.problem.order;
      throw error;
    }
  }
}

/** Callers that start together share one answer. It is asked for again only after an error. */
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

const hex = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

export const randomName = () => hex(crypto.getRandomValues(new Uint8Array(16)));

export async function digest(...parts: unknown[]): Promise<Hex> {
  return `0x${hex(new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(JSON.stringify(parts)))))}`;
}
