// An EIP-1193 provider, so that a script written for viem or ethers sends through Kestrel.
import type { Kestrel } from "./client.ts";
import { Endpoint, isRevert } from "./endpoint.ts";
import { ConflictError, KestrelError, NotSavedError } from "./errors.ts";
import { type Call, Job, lower, neverRuns } from "./job.ts";
import { codes, failureError, ProviderError, providerError, sentByAnother, unknownError } from "./provider-errors.ts";
import {
  failedReceipt,
  lastAttempt,
  memberReceipt,
  type NodeReceipt,
  quantity,
  signedAt,
  transactionOf,
  wasSigned,
} from "./receipts.ts";
import { Saved } from "./saved.ts";
import { Siblings } from "./siblings.ts";
import { type Sending, Simulations } from "./simulations.ts";
import { pause } from "./time.ts";
import { type Turn, Turns } from "./turns.ts";
import type { Address, Hex, NewOrder, Order } from "./types.ts";

export type ProviderConfig = {
  chainId: number;
  /** The URL of an endpoint of that chain, which answers the script's reads. */
  rpc: string;
  /**
   * Names one piece of work, such as "set-fees-2027-03", and starts its keys. A script that is run again under the
   * same name sees the calls that it has made end as they did, and sends only the others.
   */
  job: string;
  /**
   * Lets a script send equal calls, and have them all run. It is off because that is also how a retry looks
   * (journal/eip-1193-provider.md). Turn it on for a script that never sends again after a wait has timed out.
   */
  repeats?: boolean;
  /**
   * Withholds each receipt until its block is final, so that no reorg can undo it. It is off because that takes longer
   * than viem waits (journal/eip-1193-provider.md). Turn it on for a script that books a success anywhere but on chain.
   */
  final?: boolean;
} & (
  | { /** The cluster's address that sends every call. */ signer: Address; guard?: never }
  | { /** The chain's guard, for a script whose contracts are all guarded. */ guard: Address; signer?: never }
);

const askAgainMs = 500;
/** For 250 ms ethers repeats an estimate's answer. A quick retry would get the old failure, and the job would not count it. */
const pastEthersCacheMs = 300;
const needsAKey = /^(eth_sign|eth_sendRaw|eth_fill|personal_|wallet_)/;

interface TransactionRequest {
  from?: Address;
  to?: Address;
  data?: Hex;
  input?: Hex;
  value?: Hex;
  chainId?: Hex;
  nonce?: Hex;
  authorizationList?: unknown;
  blobVersionedHashes?: unknown;
}

/**
 * Makes an order of each `eth_sendTransaction`, and passes reads on to the chain.
 *
 * The hash that it returns is a handle on the order, and is not on chain: a real one would change with each fee bump
 * and try, and is shared by a carrier's members.
 */
export class KestrelProvider {
  readonly #kestrel: Kestrel;
  readonly #config: ProviderConfig;
  readonly #account: Address;
  readonly #endpoint: Endpoint;
  readonly #job: Job;
  readonly #saved: Saved;
  readonly #simulations: Simulations;
  readonly #siblings: Siblings;
  readonly #turns: Turns;
  /** The steps that are taken, each with its handle, which is undefined while its send is under way. */
  readonly #steps = new Map<Hex, Hex | undefined>();
  /** The handle for each hash that the script was given. viem reads a receipt again by the hash that it shows. */
  readonly #handles = new Map<Hex, Hex>();
  /** The keys that this run may have saved without an answer. */
  readonly #unanswered = new Set<string>();

  constructor(kestrel: Kestrel, config: ProviderConfig) {
    this.#kestrel = kestrel;
    this.#config = config;
    this.#account = config.signer ?? config.guard;
    if (!config.job || !this.#account) throw new TypeError("a KestrelProvider needs a job, and a signer or a guard");
    this.#endpoint = new Endpoint(config.rpc, config.chainId);
    this.#job = new Job(kestrel, config);
    this.#siblings = new Siblings(kestrel, config.job, config.chainId, lower(this.#account));
    this.#simulations = new Simulations(kestrel, this.#job, config.chainId, lower(this.#account), this.#siblings.met);
    this.#saved = new Saved(kestrel, {
      failures: async () => [...(await this.#job.savedFailures()), ...this.#simulations.savedKeys()],
      reclaim: (keys) => this.#job.reclaim(keys),
    });
    this.#turns = new Turns(this.#saved);
  }

  readonly request = async ({ method, params }: { method: string; params?: unknown }): Promise<unknown> => {
    try {
      return await this.#answer(method, Array.isArray(params) ? params : []);
    } catch (cause) {
      throw providerError(cause);
    }
  };

  /** Returns the order behind a hash that a send or a receipt gave. Its `txHash` is the one on chain. */
  order(hash: string): Promise<Order | undefined> {
    return this.#job.find(this.#handleOf(hash as Hex));
  }

  /** The chain and the account never change, so there are no events. */
  on(_event: string, _listener: unknown): this {
    return this;
  }

  removeListener(_event: string, _listener: unknown): this {
    return this;
  }

  #answer(method: string, params: unknown[]): unknown {
    switch (method) {
      case "eth_chainId":
        return quantity(this.#config.chainId);
      case "eth_accounts":
      case "eth_requestAccounts":
        return [this.#account];
      case "eth_sendTransaction":
        return this.#send(this.#callOf(this.#checked(params[0] as TransactionRequest)));
      case "eth_estimateGas":
        return this.#estimate(params);
      case "eth_call":
        return this.#simulate(params);
      case "eth_getTransactionByHash":
        return this.#transaction(params[0] as Hex);
      case "eth_getTransactionReceipt":
        return this.#receipt(params[0] as Hex);
    }
    if (!needsAKey.test(method)) return this.#endpoint.read(method, params);
    const message = `Kestrel signs only the calls of eth_sendTransaction, and does not serve ${method}`;
    throw new ProviderError({ code: codes.unsupported, message });
  }

  #checked(request: TransactionRequest): TransactionRequest {
    const { chainId } = this.#config;
    const refuse = (message: string) => new ProviderError({ code: codes.rejected, message });
    if (request.from && lower(request.from) !== lower(this.#account))
      throw new ProviderError({ code: codes.unauthorized, message: `this provider sends only from ${this.#account}` });
    if (request.chainId && Number(request.chainId) !== chainId) throw refuse(`this provider serves chain ${chainId}`);
    if (!request.to) throw refuse("Kestrel deploys no contracts: give `to`");
    if (request.authorizationList || request.blobVersionedHashes) throw refuse("Kestrel sends only ordinary calls");
    // A script that repeats a nonce expects only one of the two calls to run.
    if (request.nonce) throw refuse("Kestrel numbers its transactions and raises their fees itself: leave `nonce` out");
    return request;
  }

  #callOf({ to = "0x", data, input, value }: TransactionRequest): Call {
    const { chainId, signer } = this.#config;
    return { chainId, signer, to: lower(to), data: lower(data ?? input ?? "0x"), value: BigInt(value ?? 0) };
  }

  async #send(call: Call): Promise<Hex> {
    const turn = this.#turns.next();
    this.#simulations.sendBegins();
    this.#siblings.sendBegins();
    let step = await this.#nextStep(call);
    while (this.#config.repeats && this.#steps.has(step)) step = await this.#nextStep(call);
    if (this.#steps.has(step)) {
      const sent = this.#steps.get(step) ? `was already sent as ${this.#steps.get(step)}` : "is being sent";
      const message = `this call ${sent}: wait for that receipt, or set \`repeats\` to run it again`;
      throw new ProviderError({ code: codes.alreadySent, message });
    }
    this.#steps.set(step, undefined);
    const { handle, failure } = await this.#submit(step, call, turn).catch((error) => {
      // The script's retry must meet this step's order, which may have been saved.
      this.#steps.delete(step);
      throw error;
    });
    this.#handles.set(handle, handle);
    this.#steps.set(step, handle);
    if (!failure) return handle;
    await this.#tellOfFailure(handle);
    throw failure;
  }

  /**
   * Lets the script send a failed call again. With `repeats` that is a new step, since which send comes next after a
   * failure depends on timing. But version 6's client used the same step again, and a rerun must meet that order.
   */
  async #tellOfFailure(handle: Hex): Promise<void> {
    this.#job.toldOfFailure(handle);
    const [step] = [...this.#steps].find(([, given]) => given === handle) ?? [];
    if (!step) return;
    const free = !this.#config.repeats || (await untilAnswered(() => this.#job.current(step))).order;
    if (free && this.#steps.get(step) === handle) this.#steps.delete(step);
  }

  /** With `repeats`, equal calls are numbered. */
  async #nextStep(call: Call): Promise<Hex> {
    for (let number = 0; ; number++) {
      const step = await this.#job.step(call, number);
      if (!this.#config.repeats || !this.#steps.has(step)) return step;
    }
  }

  /** An order that was ever signed shows its failure in its receipt, so that a send ends alike in every run. */
  async #submit(step: Hex, call: Call, turn: Turn): Promise<{ handle: Hex; failure?: ProviderError }> {
    await this.#endpoint.verify();
    await this.#job.saveFailures();
    for (;;) {
      const current = await this.#job.current(step);
      const { handle, order: met } = current;
      const ownKey = await this.#job.keyOf(handle);
      const key = met?.key ?? ownKey;
      if (key !== ownKey && !met?.failure) throw sentByAnother(key);
      if (!met && (await this.#job.wasFollowed(handle))) {
        await this.#job.bar(handle);
        continue;
      }
      this.#siblings.meet(handle);
      const prerequisite = await turn.come();
      if (!met) await this.#prepare({ step, handle });
      if (!met && !(await this.#job.claim(handle))) throw sentByAnother(handle);
      const request = { key, oco: this.#job.place(current), after: met ? met.after : prerequisite, ...call };
      const saved = met?.failure ? "saved" : await this.#save(request, met);
      if (saved === "forestalled" && !met) continue;
      if (saved instanceof ProviderError) {
        await this.#job.withdraw(handle);
        const next = await this.#job.current(step);
        if (next.order) continue;
        this.#job.toldOfRefusal(next, request.oco);
        this.#oweFailures();
        return { handle: next.handle, failure: saved };
      }
      this.#saved.add(request);
      if (met) this.#saved.saw(key, met);
      const order = await this.#saved
        .wait(key, { state: "sent" })
        .then(this.#job.judge)
        .catch((cause) => {
          throw unknownError(cause);
        });
      const { failure } = order;
      if (failure?.reason === "superseded" && !met?.failure) continue;
      if (failure && !neverRuns(order))
        throw unknownError(`${key} failed as ${failure.reason}, but its call may have run: ask Kestrel's operator`);
      if (failure && !wasSigned(order)) return { handle, failure: failureError(failure) };
      turn.taken(key);
      return { handle };
    }
  }

  async #prepare(sending: Sending): Promise<void> {
    await this.#simulations.admit(this.#config.repeats ? sending.step : undefined);
    await this.#siblings.admit();
    await this.#simulations.save(sending.handle);
    await this.#siblings.save(sending);
  }

  #oweFailures(): void {
    this.#siblings.owe({
      api: this.#kestrel.api,
      sendBegins: () => this.#simulations.sendBegins(),
      admit: () => this.#simulations.admit(),
      save: async ({ step, handle }, sameJob) => {
        await this.#job.saveFailuresBeside(step);
        this.#simulations.handOver(step);
        await this.#simulations.save(sameJob ? handle : undefined);
      },
    });
  }

  /** Returns the refusal of an order that is known not to be saved. */
  async #save(order: NewOrder, met?: Order): Promise<"saved" | "forestalled" | ProviderError> {
    try {
      await this.#kestrel.submit(order);
      return "saved";
    } catch (cause) {
      const first = cause instanceof ConflictError ? cause.problem?.order : undefined;
      const named = first?.signerNamed ? first.signer : undefined;
      if (first && !first.failure && named?.toLowerCase() !== order.signer?.toLowerCase())
        throw sentByAnother(first.key);
      // A cancellation came first, or another try of this send that followed another order.
      if (first && (first.failure || first.after !== order.after || first.oco !== order.oco)) return "forestalled";
      if (!(cause instanceof NotSavedError)) this.#unanswered.add(order.key);
      const refused = cause instanceof NotSavedError && cause.refused;
      if (met || !refused || this.#unanswered.has(order.key)) throw unknownError(cause);
      return new ProviderError({ code: codes.rejected, message: String(cause) }, { cause });
    }
  }

  /** Returns the step that a send of the request would be, if the provider could send it. */
  async #stepOf(request: unknown): Promise<Hex | undefined> {
    const { from, to } = (request ?? {}) as TransactionRequest;
    if (!to || lower(from ?? "0x") !== lower(this.#account)) return undefined;
    return this.#nextStep(this.#callOf(request as TransactionRequest));
  }

  /** The key that carries a guarded call brings its value, so the guard need not hold that. */
  async #rehearse(method: string, params: unknown[]): Promise<unknown> {
    const [request, block = "latest", ...overrides] = params;
    const { from, value } = (request ?? {}) as TransactionRequest;
    const { guard } = this.#config;
    const brought = guard && lower(from ?? "0x") === lower(guard) && overrides.length === 0 && BigInt(value ?? 0);
    if (!brought) return this.#endpoint.read(method, params);
    const held = BigInt(await this.#endpoint.read<Hex>("eth_getBalance", [guard, block]));
    return this.#endpoint.read(method, [request, block, { [guard]: { balance: quantity(held + brought) } }]);
  }

  /**
   * ethers estimates before each send, and calls any error of that a revert. So the error counts as a failure
   * that a rerun meets, and the estimate of a call that has an order never fails.
   */
  async #estimate(params: unknown[]): Promise<unknown> {
    const step = await this.#stepOf(params[0]);
    const estimate = this.#rehearse("eth_estimateGas", params);
    if (!step) return estimate;
    const error = await estimate.then(() => undefined, providerError);
    const met = error
      ? await untilAnswered(() => this.#failEstimate(step, error))
      : await this.#job.current(step).catch(() => undefined); // The send will report that.
    if (met === "taken") return this.#estimate(params);
    if (error && !met?.order) throw countedError(error);
    if (!met?.order) return estimate;
    const { handle, order } = met;
    if (!order.unknownKey) return error ? quantity(order.gasUsed ?? lastAttempt(order)?.gasLimit) : estimate;
    await pause(pastEthersCacheMs);
    this.#job.toldOfFailure(handle);
    await this.#useUp(step, handle);
    const message =
      "this call reverted or was refused in an earlier run of this job: send the call again to give it another try";
    if (error && isRevert(error)) throw countedError(error);
    throw new ProviderError({ code: codes.reverted, message, data: "0x" });
  }

  async #failEstimate(step: Hex, error: ProviderError): Promise<{ handle: Hex; order?: Order } | "taken"> {
    const { handle, order } = await this.#job.current(step);
    // An equal send has begun meanwhile, so the failure belongs to a later step.
    if (!order && this.#config.repeats && this.#steps.has(step)) return "taken";
    if (order || this.#steps.has(step)) return { handle, order };
    if (isRevert(error)) return { handle, order: await this.#job.bar(handle) };
    this.#job.toldOfUnsavedFailure(handle);
    this.#oweFailures();
    await this.#useUp(step, handle);
    await pause(pastEthersCacheMs);
    return { handle };
  }

  /** A failed estimate must move on to the same step as a failed send, since another run may meet it in either. */
  async #useUp(step: Hex, handle: Hex): Promise<void> {
    if (!this.#config.repeats) return;
    // Equal estimates that overlap share one failure, so the number of steps that they use up depends on timing.
    this.#simulations.doubt();
    this.#oweFailures();
    if (this.#steps.has(step)) return;
    this.#steps.set(step, handle);
    await this.#tellOfFailure(handle);
  }

  /** viem's scripts simulate before they send, and may make another call if that fails. So it fails in a rerun too. */
  async #simulate(params: unknown[]): Promise<unknown> {
    const [request, block = "latest", ...overrides] = params;
    const step = (block === "latest" || block === "pending") && overrides.length === 0 && (await this.#stepOf(request));
    if (!step) return this.#rehearse("eth_call", params);
    const [answer] = await Promise.allSettled([this.#simulateUnlessMade(params)]);
    const passes = await this.#simulations.show(step, answer.status === "fulfilled").finally(() => {
      if (this.#simulations.matter) this.#oweFailures();
    });
    if (answer.status === "rejected") throw answer.reason;
    if (passes) return answer.value;
    const message = "this simulation reverted or failed in an earlier run of this job, which then sent a call";
    throw new ProviderError({ code: codes.reverted, message, data: "0x" });
  }

  /**
   * Like an estimate, a simulation reports no new revert of a call which the job has made or may yet make. Such a call
   * is simulated as it was when it was signed.
   */
  async #simulateUnlessMade(params: unknown[]): Promise<unknown> {
    const [request] = params;
    try {
      return await this.#rehearse("eth_call", params);
    } catch (error) {
      if (!isRevert(error)) throw error;
      const order = await this.#signedOrder(this.#callOf(request as TransactionRequest));
      if (!order) throw error;
      return this.#rehearse("eth_call", [request, quantity(signedAt(order))]).catch(() => {
        throw unknownError(`this job made this call as ${order.key}, and it can no longer be simulated`);
      });
    }
  }

  /** Returns the first signed order that sends of a call would meet, however many fail first. It waits for one that is open. */
  async #signedOrder(call: Call): Promise<Order | undefined> {
    for (let number = 0; number === 0 || this.#config.repeats; number++) {
      const step = await this.#job.step(call, number);
      if (this.#config.repeats && this.#steps.has(step)) continue;
      const failed: Hex[] = [];
      for (;;) {
        let { handle, order } = await this.#job.current(step, failed);
        if (!order && this.#steps.has(step)) throw unknownError("this call is being sent, and may yet run");
        if (!order && this.#unanswered.has(await this.#job.keyOf(handle))) order = await this.#job.bar(handle);
        if (!order) break;
        if (!order.held) order = await this.#kestrel.wait(order.key, { state: "sent" });
        if (wasSigned(order)) return order;
        if (!neverRuns(order)) throw unknownError(`this call has run or may run as ${order.key}: send it to find out`);
        failed.push(handle);
      }
      if (failed.length === 0) break;
    }
    return undefined;
  }

  #transaction(hash: Hex): Promise<unknown> {
    return this.#throughOutages(hash, async () => {
      const order = await this.#poll(hash);
      return order
        ? transactionOf(hash, this.#account, order)
        : this.#endpoint.read("eth_getTransactionByHash", [hash]);
    });
  }

  /** Reads an order for a script's wait. Whichever method that polls, a lost or held order is replayed. */
  async #poll(handle: Hex): Promise<Order | undefined> {
    const order = await this.#job.find(handle);
    this.#saved.saw(order?.key ?? (await this.#job.keyOf(handle)), order);
    return order;
  }

  /** The wait for a call that was sent goes on through an outage. An error would end viem's wait, or ethers' process. */
  async #throughOutages(hash: Hex, read: () => Promise<unknown>): Promise<unknown> {
    try {
      return await read();
    } catch (cause) {
      if (this.#handles.has(lower(hash)) && providerError(cause).code !== codes.unauthorized) return null;
      throw cause;
    }
  }

  #handleOf(hash: Hex): Hex {
    return this.#handles.get(lower(hash)) ?? lower(hash);
  }

  #receipt(hash: Hex): Promise<unknown> {
    const handle = this.#handleOf(hash);
    return this.#throughOutages(hash, async () => {
      const order = await this.#poll(handle);
      if (!order) return this.#endpoint.read("eth_getTransactionReceipt", [hash]);
      return neverRuns(order) ? this.#failure(handle, order) : this.#success(handle, order);
    });
  }

  async #failure(handle: Hex, order: Order): Promise<unknown> {
    // A receipt that moved with the head would never gain confirmations.
    const number = order.blockNumber ?? order.tries?.at(-1)?.blockNumber ?? lastAttempt(order)?.checkedBlock;
    const at = number === undefined ? "latest" : quantity(number);
    const block = await this.#endpoint.read<{ hash: Hex; number: Hex } | null>("eth_getBlockByNumber", [at, false]);
    if (!block) return null;
    await this.#tellOfFailure(handle);
    return failedReceipt(handle, this.#account, order, block);
  }

  async #success(handle: Hex, order: Order): Promise<unknown> {
    const final = order.state === "confirmed" && !order.undone;
    if (order.outcome !== "succeeded" || (this.#config.final && !final)) return null;
    const receipt = await this.#endpoint.read<NodeReceipt | null>("eth_getTransactionReceipt", [order.txHash]);
    if (!receipt || receipt.blockHash !== order.blockHash || Number(receipt.status) !== 1) return null;
    // An order that a recovery has found shows no `carrier`, so only its receipt tells.
    const { guard } = this.#config;
    if (!order.carrier && !(guard && lower(receipt.to) === lower(guard))) {
      this.#handles.set(lower(receipt.transactionHash), handle);
      return receipt;
    }
    const member = await this.#kestrel.get(order.key, { include: "logs" });
    const agreed = member.outcome === "succeeded" && member.blockHash === receipt.blockHash;
    return agreed ? memberReceipt(handle, member, receipt) : null;
  }
}

/** Each failed estimate uses up a try, and viem asks again after some codes only. So all get one of those, and every run asks as often. */
function countedError(error: ProviderError): ProviderError {
  const { message, data } = error;
  const code = isRevert(error) ? codes.reverted : codes.unclassified;
  return [code, codes.wrongChain].includes(error.code)
    ? error
    : new ProviderError({ code, message, data }, { cause: error });
}

/** ethers takes any error of an estimate for a revert, so one that depends on Kestrel waits for it. */
async function untilAnswered<T>(ask: () => Promise<T>): Promise<T> {
  for (; ; await pause(askAgainMs)) {
    try {
      return await ask();
    } catch (error) {
      if (!(error instanceof KestrelError) || error.refused) throw error;
    }
  }
}
