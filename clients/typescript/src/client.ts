import { type BatchResult, type Item, submitAll } from "./batch.ts";
import { ConflictError, KestrelError, NotSavedError, UnknownOutcomeError, writeError } from "./errors.ts";
import { follow } from "./events.ts";
import { type Ending, Executors, type Request } from "./executors.ts";
import { encode, fieldsOf } from "./json.ts";
import { type History, replay } from "./replay.ts";
import { sweep } from "./sweep.ts";
import { Deadline } from "./time.ts";
import type {
  Address,
  CancelSummary,
  Carrier,
  Chain,
  Hex,
  Lane,
  NewOrder,
  Operated,
  Order,
  OrderEvent,
  Reason,
  Recovery,
  Settings,
  State,
  Status,
  SuspendInput,
  Suspension,
  SuspensionList,
} from "./types.ts";

/** How long one executor holds a wait, and so the most that its hanging can cost. */
const pollMs = 2000;
/** How long a cancellation by prefix, or a call about the whole cluster, is left with one executor. */
const bulkPatienceMs = 3000;
const progress: State[] = ["waiting", "queued", "sent", "included", "confirmed", "failed"];

export interface KestrelConfig {
  /** The executors' URLs. Any of them serves any call. */
  api: readonly string[];
  token: string;
  /**
   * How long a try may go unanswered before another executor is asked too. By default that is 250, and for a small
   * write six times what such writes have been taking, from 50 to 250.
   */
  hedgeAfterMs?: number;
  /** How long a call keeps retrying. Default 30,000. `wait`, `events` and `replay` end only with their signal, and `cancelPrefix` has this for each step. */
  timeoutMs?: number;
}

export interface CallOptions {
  signal?: AbortSignal;
}

export interface Choice {
  state?: State;
  reason?: Reason;
}

/**
 * A client for one cluster. Share it: it remembers which executors are down.
 *
 * Every call retries across executors with the same bytes, which an order's key makes safe. A failed write throws
 * `NotSavedError`, `UnknownOutcomeError` or `ConflictError`.
 */
export class Kestrel {
  readonly #executors: Executors;
  readonly #timeoutMs: number;

  constructor({ api, token, hedgeAfterMs, timeoutMs = 30_000 }: KestrelConfig) {
    this.#executors = new Executors(api, token, hedgeAfterMs);
    this.#timeoutMs = timeoutMs;
  }

  /** Resolves once the order is saved, by this call or an earlier one. */
  async submit(order: NewOrder, options?: CallOptions): Promise<Order> {
    return await this.#writeOrder(order.key, { method: "POST", path: "/v1/orders", body: encodeOrder(order) }, options);
  }

  /** Saves each order on its own merits. Check every result: it throws only if it could send nothing. */
  submitBatch(orders: readonly NewOrder[], { signal }: CallOptions = {}): Promise<BatchResult[]> {
    return this.#submitBatch(orders, this.#timeoutMs, signal);
  }

  /**
   * Does a client's whole part in a recovery. It gives the stores the history, waits until the operator has resumed,
   * and asks what has become of each order. It may also be called later. There is one result for each order, which for a cancelled or
   * failed key is that of its cancellation. If it throws, it has not finished: call it again, with a history that is taken anew.
   */
  replay(history: History, { signal }: CallOptions = {}): Promise<BatchResult[]> {
    const send = <T>(request: Request) => this.#executors.send<T>(request, signal);
    return replay(
      {
        recovery: async () =>
          replyOf(await send<Recovery>({ method: "GET", path: "/v1/recovery", patienceMs: bulkPatienceMs })),
        cancel: async (key) => orderOf(key, await send<Order>({ method: "POST", path: `${orderPath(key)}/cancel` })),
        submitBatch: (orders, began) => this.#submitBatch(orders, Infinity, signal, began),
      },
      history,
      signal,
    );
  }

  /**
   * Returns the order as it is now, and with `include: "logs"` its receipt's logs, if it is mined.
   * An unknown key throws with `problem.code` `not_found`.
   */
  async get(key: string, options: CallOptions & { include?: "logs" } = {}): Promise<Order> {
    const { include } = options;
    if (include) return await this.#look(`${orderPath(key)}?${new URLSearchParams({ include })}`, options);
    return replyOf(await this.#send<Order>({ method: "GET", path: orderPath(key) }, options));
  }

  /** Returns the order that has an attempt with this hash. Of a carrier that is the first of its `members`. */
  transaction(hash: Hex, options?: CallOptions): Promise<Order> {
    return this.#look(`/v1/transactions/${encodeURIComponent(hash)}`, options);
  }

  /** Returns the carrier that has an attempt with this hash. It needs a token with no prefix. */
  carrier(hash: Hex, options?: CallOptions): Promise<Carrier> {
    return this.#look(`/v1/carriers/${encodeURIComponent(hash)}`, options);
  }

  /** Returns the order once it has reached or passed `state`, or has ended. Check its `state`: it may have failed. */
  async wait(key: string, { state = "confirmed", signal }: CallOptions & { state?: State } = {}): Promise<Order> {
    const path = `${orderPath(key)}?${new URLSearchParams({ wait: state, timeout: `${pollMs}ms` })}`;
    for (;;) {
      const order = replyOf(await this.#executors.send<Order>({ method: "GET", path, patienceMs: pollMs }, signal));
      if (order.state === "confirmed" || progress.indexOf(order.state) >= progress.indexOf(state)) return order;
    }
  }

  /**
   * Stops an order, or bars its key if it is unknown. If the result is `failed`, the order will never execute.
   * Otherwise it is signed and still may. One that has confirmed throws `ConflictError`.
   */
  async cancel(key: string, options?: CallOptions): Promise<Order> {
    return await this.#writeOrder(key, { method: "POST", path: `${orderPath(key)}/cancel` }, options);
  }

  /**
   * Yields the open orders whose keys start with `prefix`, in key order, or only those in `state`.
   * Orders that have ended, such as those that failed for a `reason`, come newest first.
   * During a recovery orders may be missing, so after the last it throws with `problem.code` `recovering`.
   */
  async *list(prefix: string, options: CallOptions & Choice = {}): AsyncGenerator<Order> {
    const { state, reason } = options;
    const choice = { ...(state && { state }), ...(reason && { reason }) };
    const patienceMs = state || reason ? bulkPatienceMs : 0;
    let recovering = false;
    for (let after: string | undefined = ""; after !== undefined; ) {
      const path: string = `/v1/orders?${new URLSearchParams({ prefix, after, ...choice })}`;
      const request: Request = { method: "GET", path, patienceMs };
      const page = replyOf(
        await this.#send<{ orders: Order[]; next?: string; recovering?: boolean }>(request, options),
      );
      yield* page.orders;
      after = page.next;
      recovering ||= page.recovering === true;
    }
    const detail = "a recovery is under way, so orders may be missing";
    if (recovering) throw new KestrelError({ problem: { status: 504, code: "recovering", detail } });
  }

  /**
   * Cancels every open order whose key starts with `prefix`. No try of it, however late, reaches an order that is
   * submitted after it has returned. The counts leave out what a lost try cancelled.
   */
  cancelPrefix(prefix: string, options?: CallOptions): Promise<CancelSummary> {
    const limit = new Deadline(this.#timeoutMs, options?.signal);
    const { signal } = limit;
    const progressed = () => limit.reset(this.#timeoutMs);
    const send = <T>(request: Request) => this.#executors.send<T>({ ...request, patienceMs: bulkPatienceMs }, signal);
    return sweep({ send, progressed }, prefix, signal).finally(limit.end);
  }

  /**
   * Yields every change of state, at least once and in order per key, until `signal` aborts. `cursor` is an earlier
   * event's, or `"oldest"`; without one the stream starts when it connects. It throws only what no retry can cure,
   * such as `cursor_gone`. With `prefix` it yields only for the keys that start with that.
   */
  events(options: CallOptions & { cursor?: string; prefix?: string } = {}): AsyncGenerator<OrderEvent> {
    return follow(this.#executors, options.cursor ?? "", options.prefix, options.signal);
  }

  /** Returns the state of the cluster, even while a shard has no leader. */
  status(options?: CallOptions): Promise<Status> {
    return this.#look("/v1/status", options);
  }

  /** With `partial`, it leaves out the lanes of a shard that is down. */
  async lanes(options: CallOptions & { partial?: boolean } = {}): Promise<Lane[]> {
    return (await this.#look<{ lanes: Lane[] }>(`/v1/lanes${options.partial ? "?partial=true" : ""}`, options)).lanes;
  }

  lane(chainId: number, signer: Address, options?: CallOptions): Promise<Lane> {
    return this.#look(`/v1/lanes/${chainId}/${signer}`, options);
  }

  chain(chainId: number, options?: CallOptions): Promise<Chain> {
    return this.#look(`/v1/chains/${chainId}`, options);
  }

  /** Needs an admin token. Without `settingsVersion`, it reads the present one first, and will not clear a halt. */
  setLane(chainId: number, signer: Address, settings: Settings, options?: CallOptions): Promise<Lane> {
    return this.#set(`/v1/lanes/${chainId}/${signer}`, settings, options);
  }

  /** `setLane` for a whole chain. */
  setChain(chainId: number, settings: Settings, options?: CallOptions): Promise<Chain> {
    return this.#set(`/v1/chains/${chainId}`, settings, options);
  }

  /** Returns the suspensions that are in force, with their counts. One that a shard lacks, or is silent about, has `trouble`. */
  async suspensions(options?: CallOptions): Promise<Suspension[]> {
    return (await this.#look<SuspensionList>("/v1/suspensions", options)).suspensions;
  }

  /**
   * Needs an admin token. Once it has resolved, no order that it covers is signed, and no late try of it undoes a lift.
   * Returns all suspensions.
   */
  async suspend(suspension: SuspendInput, options?: CallOptions): Promise<Suspension[]> {
    // A shard that had no need to refuse a position has made the change.
    for (let position = "0", wrote = false; ; wrote = true) {
      const ending = await this.#changeSuspensions(`add?position=${encodeURIComponent(position)}`, suspension, options);
      if (!ending.problem?.position)
        return replyOf({ ...ending, unsure: wrote || ending.unsure }, writeError).suspensions;
      position = ending.problem.position;
    }
  }

  /**
   * Ends one that `suspensions` or `suspend` has returned, and releases or cancels the orders that have been due.
   * Needs an admin token. Returns the suspensions that are left.
   */
  async lift({ name, setIn }: Suspension, orders: "release" | "cancel", options?: CallOptions): Promise<Suspension[]> {
    return replyOf(await this.#changeSuspensions("lift", { name, setIn, orders }, options), writeError).suspensions;
  }

  #changeSuspensions(verb: string, input: object, options?: CallOptions): Promise<Ending<SuspensionList>> {
    const path = `/v1/suspensions/${verb}`;
    return this.#send({ method: "POST", path, body: encode(input), patienceMs: bulkPatienceMs }, options);
  }

  async #look<T>(path: string, options?: CallOptions): Promise<T> {
    return replyOf(await this.#send<T>({ method: "GET", path, patienceMs: bulkPatienceMs }, options));
  }

  /** Always sends a version, so that a try that is delayed cannot undo a later change. */
  async #set<T>(path: string, settings: Settings, options?: CallOptions): Promise<T> {
    let { settingsVersion } = settings;
    if (!settingsVersion) {
      const present = await this.#look<Operated>(path, options).catch((cause: KestrelError) => {
        throw new NotSavedError({ cause, problem: cause.problem });
      });
      if (present.halt && (settings.mode === "active" || settings.mode === "draining")) {
        const detail = `clearing a halt needs its settings version, which is ${present.settingsVersion}; the halt is: ${present.halt}`;
        throw new ConflictError({ problem: { status: 409, code: "version_required", detail } });
      }
      settingsVersion = present.settingsVersion;
    }
    const body = encode({ ...Object.fromEntries(fieldsOf(settings)), settingsVersion });
    return replyOf(
      await this.#send<T>({ method: "PATCH", path, body, patienceMs: bulkPatienceMs }, options),
      writeError,
    );
  }

  async #writeOrder(key: string, request: Request, options?: CallOptions): Promise<Order> {
    return orderOf(key, await this.#send<Order>(request, options));
  }

  async #submitBatch(
    orders: readonly NewOrder[],
    timeoutMs: number,
    signal?: AbortSignal,
    history?: string,
  ): Promise<BatchResult[]> {
    const items: Item[] = orders.map((order) => ({ key: order.key, json: encodeOrder(order) }));
    await submitAll(this.#executors, items, timeoutMs, signal, history);
    return items.flatMap((item) => item.result ?? []);
  }

  #send<T>(request: Request, { signal }: CallOptions = {}): Promise<Ending<T>> {
    const deadline = new Deadline(this.#timeoutMs, signal);
    return this.#executors.send<T>(request, deadline.signal).finally(deadline.end);
  }
}

function replyOf<T>(ending: Ending<T>, toError = (fault: Ending<T>) => new KestrelError(fault)): T {
  if (!ending.reply) throw toError(ending);
  return ending.reply;
}

function orderOf(key: string, ending: Ending<Order>): Order {
  const order = replyOf(ending, writeError);
  // A cancellation answers for the newest successor.
  if (typeof order.key !== "string" || firstKey(order.key) !== firstKey(key))
    throw new UnknownOutcomeError({ cause: "the reply is not about this order" });
  return order;
}

/** Returns the key that was submitted for an order, which may be a successor. */
export function firstKey(key: string): string {
  return key.replace(/\/.*/, "");
}

function encodeOrder(order: NewOrder): string {
  try {
    return encode(order);
  } catch (cause) {
    throw new NotSavedError({ cause });
  }
}

function orderPath(key: string): string {
  // A URL parser would resolve these, and the request would reach another route.
  if (/^\.{0,2}$/.test(key)) throw new NotSavedError({ cause: `"${key}" is not a key` });
  return `/v1/orders/${encodeURIComponent(key)}`;
}
