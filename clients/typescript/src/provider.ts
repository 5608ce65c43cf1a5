// An EIP-1193 provider, so that a script written for viem or ethers sends through Kestrel.
import { Calls, type Sender } from "./calls.ts";
import type { Kestrel } from "./client.ts";
import { Endpoint, Revert } from "./endpoint.ts";
import { Job } from "./job.ts";
import { type Call, handleOf, lower, neverRuns, shared } from "./keys.ts";
import { codes, JobHasRunError, ProviderError, providerError, shrunkError, unknownError } from "./provider-errors.ts";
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
import { Step, type StepOptions } from "./steps.ts";
import { anyTime, type Turn, Turns } from "./turns.ts";
import type { Address, Hex, Order } from "./types.ts";

/** The errors that no wait outlasts. */
const lasting = [codes.unauthorized, codes.unsupported];

export type ProviderConfig = {
  chainId: number;
  /** The URL of an endpoint of that chain, which answers the script's reads. */
  rpc: string;
  /**
   * Names one piece of work, such as "set-fees-2027-03", and starts its keys. A name is good for one run, and a later
   * run can only finish its steps. A script's providers for other chains or senders take the first one here.
   */
  job: string | KestrelProvider;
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
  /**
   * Runs calls in the order of their sends, as a wallet does. It is on unless it is false. That costs a block for each send
   * and at times a finality (journal/bug-221-sends-out-of-order.md), so turn it off if no call depends on another.
   */
  ordered?: boolean;
} & (
  | { /** The cluster's address that sends every call. */ signer: Address; guard?: never }
  | { /** The chain's guard, for a script whose contracts are all guarded. */ guard: Address; signer?: never }
);

/** What viem's `custom` and ethers' `BrowserProvider` take. */
export interface Eip1193Provider {
  request(request: { method: string; params?: unknown }): Promise<unknown>;
}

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
export class KestrelProvider implements Eip1193Provider {
  readonly #config: ProviderConfig;
  readonly #account: Address;
  readonly #endpoint: Endpoint;
  readonly #job: Job;
  readonly #calls: Calls;
  readonly #sender: Sender;
  readonly #turns?: Turns;

  constructor(kestrel: Kestrel, config: ProviderConfig) {
    const { job, signer, repeats = false, ordered = true } = config;
    const chainId = Number(config.chainId); // The environment gives a string, and ethers a bigint.
    if (!Number.isSafeInteger(chainId) || chainId < 1) throw new TypeError("`chainId` must be a whole number above 0");
    this.#config = { ...config, chainId };
    this.#account = signer ?? config.guard;
    if (!job || !this.#account) throw new TypeError("a KestrelProvider needs a job, and a signer or a guard");
    this.#endpoint = new Endpoint(config.rpc, chainId);
    this.#job = job instanceof KestrelProvider ? job.#job : new Job(kestrel, job);
    if (this.#job.kestrel !== kestrel) throw new TypeError("the providers of one job need the same Kestrel client");
    this.#calls = job instanceof KestrelProvider ? job.#calls : new Calls(this.#job);
    const prefixes = shared(() => this.#job.keys.prefixes(chainId, signer));
    this.#sender = { prefixes, repeats, once: ordered && signer !== undefined };
    if (ordered) this.#turns = new Turns(this.#job.orders, signer);
  }

  readonly request = this.#serve((call) => this.#send(call));

  /**
   * Makes one call under a name, at most once in all runs of the job. `send` must send it through the provider that it is
   * given, and does not run if the step has been made. Returns the step's order once its call has succeeded, or throws
   * `StepFailedError`. After any other error the call may yet run: make the same step again.
   */
  async step(name: string, send: (provider: Eip1193Provider) => unknown, options: StepOptions = {}): Promise<Order> {
    if (typeof send !== "function") throw new TypeError("a step needs a function that sends its call");
    const { final = false } = this.#config;
    const step = new Step(this.#job, name, options, {
      run: (sendCall, failed) => send({ request: this.#serve(sendCall, failed) }),
      shows: async (block) => Number(await this.#endpoint.read<Hex>("eth_blockNumber", [])) >= block,
      chainId: this.#config.chainId,
      turn: this.#nextTurn(),
      told: this.#turns?.told,
      once: this.#sender.once && !final, // Nothing follows a step before it has returned.
      final,
    });
    try {
      const [own, ...others] = await this.#sender.prefixes();
      const { job } = this.#job.keys;
      const message = `with several shards, a job that has steps needs a tag, as in "${own.slice(job.length + 1)}${job}"`;
      if (others.length > 0) throw new ProviderError({ code: codes.unsupported, message });
      await this.#endpoint.verify();
      return await step.make();
    } catch (cause) {
      throw providerError(cause);
    }
  }

  /** Returns the order behind a hash that a send or a receipt gave. Its `txHash` is the one on chain. */
  async order(hash: string): Promise<Order | undefined> {
    return (await this.#find(hash as Hex))?.order;
  }

  /** The chain and the account never change, so there are no events. */
  on(_event: string, _listener: unknown): this {
    return this;
  }

  removeListener(_event: string, _listener: unknown): this {
    return this;
  }

  #serve(send: (call: Call) => Promise<Hex>, failed?: (failure: ProviderError) => void): Eip1193Provider["request"] {
    return async ({ method, params }) => {
      try {
        return await this.#answer(method, Array.isArray(params) ? params : [], send);
      } catch (cause) {
        const failure = providerError(cause);
        failed?.(failure);
        throw failure;
      }
    };
  }

  #answer(method: string, params: unknown[], send: (call: Call) => Promise<Hex>): unknown {
    switch (method) {
      case "eth_chainId":
        return quantity(this.#config.chainId);
      case "eth_accounts":
      case "eth_requestAccounts":
        return [this.#account];
      case "eth_sendTransaction":
        return send(this.#callOf(this.#checked(params[0] as TransactionRequest)));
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

  #nextTurn(): Turn {
    return this.#turns?.next() ?? anyTime;
  }

  async #send(call: Call): Promise<Hex> {
    const turn = this.#nextTurn();
    await this.#endpoint.verify();
    return this.#calls.send(call, this.#sender, turn);
  }

  /**
   * Takes a request whose rehearsal has failed, and returns this run's send that a send of it would meet. The script may
   * now make another job's call in its place, so this job has had its run.
   */
  async #afterFailure(request: unknown) {
    const { from, to } = (request ?? {}) as TransactionRequest;
    if (!to || lower(from ?? "0x") !== lower(this.#account)) return undefined;
    await this.#job.claim.make().catch((error) => {
      if (!(error instanceof JobHasRunError)) throw error;
    });
    return this.#calls.earlier(this.#callOf(request as TransactionRequest), this.#sender.repeats);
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

  /** ethers estimates before each send, and calls any error of that a revert. A retry must get as far as its send. */
  async #estimate(params: unknown[]): Promise<unknown> {
    try {
      return await this.#rehearse("eth_estimateGas", params);
    } catch (error) {
      const earlier = await this.#afterFailure(params[0]);
      if (earlier?.request || earlier?.state === "sending") return quantity(0); // A send's gas is ignored.
      throw error;
    }
  }

  /**
   * viem's scripts simulate before they send. A retry must not be told that a call reverts which this run has made or
   * may yet make, so such a call is simulated as it was when it was signed.
   */
  async #simulate(params: unknown[]): Promise<unknown> {
    const [request, block = "latest", ...overrides] = params;
    try {
      return await this.#rehearse("eth_call", params);
    } catch (error) {
      if ((block !== "latest" && block !== "pending") || overrides.length > 0) throw error;
      const earlier = await this.#afterFailure(request);
      if (!(error instanceof Revert)) throw error;
      if (earlier?.state === "sending") throw unknownError("this call is being sent, and may yet run");
      if (!earlier?.request) throw error;
      const { key } = earlier.request;
      if (earlier.state === "unknown") await this.#job.keys.bar(key);
      const order = await this.#job.signed(key);
      if (!wasSigned(order)) throw error;
      return this.#rehearse("eth_call", [request, quantity(signedAt(order))]).catch(() => {
        throw unknownError(`this run made this call as ${order.key}, and it can no longer be simulated`);
      });
    }
  }

  #transaction(hash: Hex): Promise<unknown> {
    return this.#throughOutages(hash, async () => {
      const found = await this.#find(hash);
      return found
        ? transactionOf(hash, this.#account, found.order)
        : this.#endpoint.read("eth_getTransactionByHash", [hash]);
    });
  }

  /** Returns a call's first key and its newest order. Whichever method a script's wait polls, a lost or held order is replayed. */
  async #find(hash: Hex): Promise<{ key: string; order: Order } | undefined> {
    const given = this.#job.given.get(lower(hash));
    for (const key of given ? [given] : (await this.#sender.prefixes()).map((prefix) => prefix + lower(hash))) {
      const order = await this.#job.orders.read(key);
      if (order?.shrunk) throw shrunkError(order);
      if (order) return { key, order };
    }
    return undefined;
  }

  /** The wait for a call that was sent goes on through an outage. An error would end viem's wait, or ethers' process. */
  async #throughOutages(hash: Hex, read: () => Promise<unknown>): Promise<unknown> {
    try {
      return await read();
    } catch (cause) {
      if (this.#job.given.has(lower(hash)) && !lasting.includes(providerError(cause).code)) return null;
      throw cause;
    }
  }

  #receipt(hash: Hex): Promise<unknown> {
    return this.#throughOutages(hash, async () => {
      const found = await this.#find(hash);
      if (!found) return this.#endpoint.read("eth_getTransactionReceipt", [hash]);
      return neverRuns(found.order) ? this.#failure(found.key, found.order) : this.#success(found.key, found.order);
    });
  }

  async #failure(key: string, order: Order): Promise<unknown> {
    // A receipt that moved with the head would never gain confirmations.
    const number = order.blockNumber ?? order.tries?.at(-1)?.blockNumber ?? lastAttempt(order)?.checkedBlock;
    const at = number === undefined ? "latest" : quantity(number);
    const block = await this.#endpoint.read<{ hash: Hex; number: Hex } | null>("eth_getBlockByNumber", [at, false]);
    if (!block) return null;
    this.#calls.toldOfFailure(key);
    this.#turns?.told.failure(key);
    return failedReceipt(handleOf(key), this.#account, order, block);
  }

  async #success(key: string, order: Order): Promise<unknown> {
    const final = order.state === "confirmed" && !order.undone;
    if (order.outcome !== "succeeded" || (this.#config.final && !final)) return null;
    const receipt = await this.#endpoint.read<NodeReceipt | null>("eth_getTransactionReceipt", [order.txHash]);
    if (!receipt || receipt.blockHash !== order.blockHash || Number(receipt.status) !== 1) return null;
    // An order that a recovery has found shows no `carrier`, so only its receipt tells.
    const { guard } = this.#config;
    if (!order.carrier && !(guard && lower(receipt.to) === lower(guard))) {
      this.#job.given.set(lower(receipt.transactionHash), key);
      return receipt;
    }
    const member = await this.#job.kestrel.get(order.key, { include: "logs" });
    const agreed = member.outcome === "succeeded" && member.blockHash === receipt.blockHash;
    if (!agreed) return null;
    this.#turns?.told.success(key, member);
    return memberReceipt(handleOf(key), member, receipt);
  }
}
