// Kestrel's next try of an order would go behind the calls that followed it. So an ordered call from a signer has `once`,
// and the run sends it again itself, unless a later call has passed it.
import type { Claim } from "./claim.ts";
import type { Kestrel } from "./client.ts";
import { KestrelError } from "./errors.ts";
import { type Keys, neverRuns, shared } from "./keys.ts";
import type { Saved } from "./saved.ts";
import type { NewOrder, Order, Reason, State } from "./types.ts";

/** As for `rearm`, a try that nothing is known against does not count. */
const [maxBlamed, blameless] = [3, new Set<Reason>(["delayed", "fenced"])];
const lasting = new Set<Reason>(["cancelled", "expired", "superseded", "nonce_taken", "reverted"]);

/** Whether an order without `once` could have had another try. */
const gaveWay = (order: Order): boolean =>
  order.once === true && order.attempts.length > 0 && neverRuns(order) && !lasting.has(order.failure?.reason ?? "");

const firstOf = (key: string) => key.replace(/\+\d+$/, "");
const nextOf = (key: string) => `${firstOf(key)}+${Number(key.slice(firstOf(key).length)) + 1}`;

interface Renewable {
  request: NewOrder;
  newest: string;
  blamed: number;
  passed: boolean;
  /** For each key that gave way, the saving of the next. It reports whether there is one. */
  saves: Map<string, () => Promise<boolean>>;
}

/** Reads a call's newest order, by the key of its first. */
export class Renewals {
  readonly #kestrel: Kestrel;
  readonly #keys: Keys;
  readonly #saved: Saved;
  readonly #claim: Claim;
  readonly #calls = new Map<string, Renewable>();

  constructor(kestrel: Kestrel, keys: Keys, saved: Saved, claim: Claim) {
    this.#kestrel = kestrel;
    this.#keys = keys;
    this.#saved = saved;
    this.#claim = claim;
  }

  allow(request: NewOrder): void {
    if (request.once && !this.#calls.has(request.key))
      this.#calls.set(request.key, { request, newest: request.key, blamed: 0, passed: false, saves: new Map() });
  }

  /** A later call may now go, so this one must not go again. */
  pass(key: string): void {
    const call = this.#calls.get(firstOf(key));
    if (call) call.passed = true;
  }

  read(key: string): Promise<Order | undefined> {
    return this.#newest(key, (newest) => this.#saved.read(newest));
  }

  wait(key: string, options: { state: State }): Promise<Order> {
    return this.#newest(key, (newest) => this.#saved.wait(newest, options));
  }

  async #newest<T extends Order | undefined>(first: string, read: (key: string) => Promise<T>): Promise<T> {
    for (let key = this.#calls.get(first)?.newest ?? first; ; key = nextOf(key)) {
      const order = await read(key);
      if (!order || !gaveWay(order) || !(await this.#renewed(order))) return order;
    }
  }

  async #renewed(order: Order): Promise<boolean> {
    const [call, key] = [this.#calls.get(firstOf(order.key)), nextOf(order.key)];
    if (!call) return isOrder(await this.#saved.read(key)); // It is another run's.
    if (!call.saves.has(order.key)) {
      if (!blameless.has(order.failure?.reason ?? "")) call.blamed++;
      const request = { ...call.request, key, expiresAt: order.deadline };
      const goes = !call.passed && call.blamed <= maxBlamed;
      call.saves.set(order.key, goes ? shared(() => this.#save(call, request)) : async () => false);
    }
    return (await call.saves.get(order.key)?.()) === true;
  }

  async #save(call: Renewable, request: NewOrder): Promise<boolean> {
    const saved = (await this.#claim.holds()) && (await this.#kestrel.submit(request).catch(unlessJudged));
    // An unanswered try may still be on its way, so a refusal counts only once the key is barred.
    if (!saved && !isOrder(await this.#keys.bar(request.key))) return false;
    this.#saved.add(request, "unnamed");
    call.newest = request.key;
    return true;
  }
}

const isOrder = (order?: Order) => order !== undefined && !order.unknownKey;

function unlessJudged(error: unknown): void {
  if (!(error instanceof KestrelError && (error.refused || error.problem?.status === 409))) throw error;
}
