// A run's unnamed calls. Each is known by its content, so that a script's retry of a send meets the same order.
import { ConflictError, NotSavedError } from "./errors.ts";
import { type Job, sendError } from "./job.ts";
import { type Call, digest, handleOf } from "./keys.ts";
import { codes, ProviderError, unknownError } from "./provider-errors.ts";
import { type Holder, Traces } from "./traces.ts";
import type { Turn } from "./turns.ts";
import type { Hex, NewOrder, Order } from "./types.ts";

/** How a provider sends. */
export interface Sender {
  prefixes(): Promise<[string, ...string[]]>;
  repeats: boolean;
  once: boolean;
}

interface Send extends Holder {
  /** It is `unknown` once it has thrown without a verdict, and `failed` once the script was told that it will not run. */
  state: "sending" | "unknown" | "sent" | "failed";
  call: Call;
  /** Counts the equal calls that the script means to run, and then this one's tries. */
  number: number;
  attempt: number;
  former?: Send;
  /** Is set once it may have been saved, and never changes from then on. */
  request?: NewOrder;
}

const contentOf = ({ chainId, to, data, value }: Call) => [chainId, to, data, value].join();

export class Calls {
  readonly #job: Job;
  readonly #traces: Traces;
  readonly #byContent = new Map<string, Send[]>();
  readonly #byKey = new Map<string, Send>();

  constructor(job: Job) {
    this.#job = job;
    this.#traces = new Traces(job.kestrel, job.keys);
  }

  /** Returns the earlier send that a send of this call would meet, or be refused for. */
  earlier(call: Call, repeats: boolean): Send | undefined {
    const sends = this.#byContent.get(contentOf(call)) ?? [];
    return sends.find(({ state }) => (repeats ? state === "unknown" : state !== "failed"));
  }

  /** Lets the script send a failed call again. */
  toldOfFailure(key: string): void {
    const send = this.#byKey.get(key);
    if (send?.state === "sent") send.state = "failed";
  }

  async send(call: Call, sender: Sender, turn: Turn): Promise<Hex> {
    const send = this.#begin(call, sender.repeats);
    try {
      const key = await this.#save(send, sender, turn);
      const order = await this.#job.signed(key);
      if (order.failure?.reason === "superseded") throw await this.#lose();
      const failure = sendError(order);
      send.state = failure ? "failed" : "sent";
      if (failure) throw failure;
      turn.taken(key);
      this.#job.given.set(handleOf(key), key);
      return handleOf(key);
    } finally {
      if (send.state === "sending") send.state = "unknown";
    }
  }

  #begin(call: Call, repeats: boolean): Send {
    const earlier = this.earlier(call, repeats);
    const [step] = this.#job.running;
    if (step !== undefined) {
      const message = `no unnamed call is made while the function of the step "${step}" runs: send through the provider that it is given`;
      if (earlier) throw unknownError(`an earlier send of this call may run, but ${message}`);
      throw new ProviderError({ code: codes.rejected, message });
    }
    if (earlier?.state === "unknown" && earlier.call.signer === call.signer) return Object.assign(earlier, sending);
    if (earlier) {
      const sent = earlier.request ? `was already sent as ${handleOf(earlier.request.key)}` : "is being sent";
      const message = `this call ${sent}: wait for that receipt, or set \`repeats\` to run it again`;
      throw new ProviderError({ code: codes.alreadySent, message });
    }
    const sends = this.#byContent.get(contentOf(call)) ?? [];
    const place = repeats
      ? { number: sends.length, attempt: 0 }
      : { number: 0, attempt: sends.length, former: sends.at(-1) };
    const send: Send = { ...sending, ...place, call, fate: () => this.#fate(send) };
    sends.push(send);
    this.#byContent.set(contentOf(call), sends);
    return send;
  }

  async #fate({ state, request }: Send): Promise<Order | "refused" | "saving" | "unknown"> {
    if (!request) return state === "sending" ? "saving" : "refused";
    return (await this.#job.orders.read(request.key)) ?? (state === "unknown" ? "unknown" : "saving");
  }

  /** Returns the order's key. */
  async #save(send: Send, sender: Sender, turn: Turn): Promise<string> {
    const isFirstTry = !send.request;
    if (!isFirstTry && !(await this.#job.claim.holds().catch(unknown))) throw await this.#lose();
    const request = send.request ?? (await this.#prepare(send, sender, turn));
    send.request = request;
    this.#byKey.set(request.key, send);
    try {
      const order = await this.#job.kestrel.submit(request);
      if (isFirstTry && order.adoptedBy) throw await this.#lose();
    } catch (cause) {
      if (cause instanceof ProviderError) throw cause;
      if (isFirstTry && cause instanceof NotSavedError && cause.refused) {
        [send.state, send.request] = ["failed", undefined];
        throw new ProviderError({ code: codes.rejected, message: String(cause) }, { cause });
      }
      if (!(cause instanceof ConflictError)) throw unknownError(cause);
      if (!cause.problem?.order?.unknownKey) throw await this.#lose();
    }
    this.#job.saved.add(request, "unnamed");
    this.#job.orders.allow(request);
    return request.key;
  }

  async #prepare(send: Send, { prefixes, once }: Sender, turn: Turn): Promise<NewOrder> {
    const { claim, keys } = this.#job;
    const { call, number, attempt, former } = send;
    const all = await prefixes();
    await claim.make();
    const after = await turn.come();
    if (!(await claim.holds()) || (await this.#traces.foundEarlierRun(call, all))) throw await this.#lose();
    const name = await digest(keys.job, call.chainId, null, call.to, call.data, String(call.value), number);
    const key = all[0] + (await digest(name, attempt));
    // A call's tries share a set, in case the reorg of a final block brings a failed one back.
    const oco = (await this.#traces.take(send, former)) ?? name.slice(2);
    return { ...call, key, oco, after, once };
  }

  /** Another run has made a call, so this one makes no more. */
  #lose(): Promise<ProviderError> {
    this.#job.claim.lose();
    return this.#job.claim.refusal();
  }
}

const sending = { state: "sending" } as const;

function unknown(cause: unknown): never {
  throw unknownError(cause);
}
