// An EIP-1193 provider, so that a script written for viem or ethers sends through Kestrel.
import type { Kestrel } from "./client.ts";
import { KestrelError } from "./errors.ts";
import { failedReceipt, memberReceipt, type NodeReceipt, quantity, transactionOf } from "./receipts.ts";
import { tagIn } from "./shards.ts";
import type { Address, Failure, Hex, NewOrder, Order } from "./types.ts";

export type ProviderConfig = {
  chainId: number;
  /** The URL of an endpoint of that chain, which answers the script's reads. */
  rpc: string;
  /**
   * Names one piece of work, such as "set-fees-2027-03", and starts its keys. A script that is run again under the
   * same name finds the calls that it has made, and sends only the others.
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

/** An error as EIP-1193 has it. */
export class ProviderError extends Error {
  override name = "ProviderError";
  readonly code: number;
  readonly data?: unknown;

  constructor({ code, message, data }: { code: number; message: string; data?: unknown }, options?: ErrorOptions) {
    super(message, options);
    this.code = code;
    this.data = data;
  }
}

const codes = { reverted: 3, unauthorized: 4100, unsupported: 4200, rejected: -32003, internal: -32603 };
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

type Call = Required<Pick<NewOrder, "chainId" | "to" | "data" | "value">> & Pick<NewOrder, "signer">;

/**
 * Makes an order of each `eth_sendTransaction`, and passes reads on to the chain.
 *
 * The hash that it returns is a handle on the order, and is not on chain: a real one would change with each fee bump
 * and try, and is shared by a carrier's members. The receipt has the real one.
 *
 * A step is one call that the script means to run. It gets a new order whenever the last has failed, and they form an
 * `oco` set, so only one runs even if the stores forget a failure.
 */
export class KestrelProvider {
  readonly #kestrel: Kestrel;
  readonly #config: ProviderConfig;
  readonly #account: Address;
  /** The handle that the script was given for each step, which is undefined while its send is under way. */
  readonly #steps = new Map<Hex, Hex | undefined>();
  /** Sends that start together share one choice. */
  #tag?: Promise<string>;

  constructor(kestrel: Kestrel, config: ProviderConfig) {
    this.#kestrel = kestrel;
    this.#config = config;
    this.#account = config.signer ?? config.guard;
    if (!config.job || !this.#account) throw new TypeError("a KestrelProvider needs a job, and a signer or a guard");
    if (!/^[^{]*($|\{[^}]+\})/.test(config.job)) throw new TypeError("the job's first { must open a tag, as in {desk}");
  }

  readonly request = async ({ method, params }: { method: string; params?: unknown }): Promise<unknown> => {
    try {
      return await this.#answer(method, Array.isArray(params) ? params : []);
    } catch (cause) {
      if (cause instanceof ProviderError) throw cause;
      const code = cause instanceof KestrelError && cause.refused ? codes.rejected : codes.internal;
      throw new ProviderError({ code, message: String(cause) }, { cause });
    }
  };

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
      case "eth_getTransactionByHash":
        return this.#transaction(params[0] as Hex);
      case "eth_getTransactionReceipt":
        return this.#receipt(params[0] as Hex);
    }
    if (!needsAKey.test(method)) return this.#read(method, params);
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
    let step = await this.#nextStep(call);
    while (this.#config.repeats && this.#steps.has(step)) step = await this.#nextStep(call);
    if (this.#steps.has(step)) {
      const sent = this.#steps.get(step) ? `was already sent as ${this.#steps.get(step)}` : "is being sent";
      const message = `this call ${sent}: wait for that receipt, or set \`repeats\` to run it again`;
      throw new ProviderError({ code: codes.rejected, message });
    }
    this.#steps.set(step, undefined);
    try {
      const handle = await this.#submit(step, call);
      this.#steps.set(step, handle);
      return handle;
    } catch (error) {
      // The script's retry must meet this step's order, which may have been saved.
      this.#steps.delete(step);
      throw error;
    }
  }

  /** With `repeats`, equal calls are numbered. */
  async #nextStep({ chainId, signer, to, data, value }: Call): Promise<Hex> {
    for (let number = 0; ; number++) {
      const step = await digest(this.#config.job, chainId, signer?.toLowerCase(), to, data, String(value), number);
      if (!this.#config.repeats || !this.#steps.has(step)) return step;
    }
  }

  /** Returns the first of a step's handles whose order has not failed, and that order if there is one. */
  async #live(step: Hex): Promise<{ handle: Hex; order?: Order }> {
    for (let number = 0; ; number++) {
      const handle = await digest(step, number);
      const order = await this.#find(handle);
      if (order?.state !== "failed") return { handle, order };
    }
  }

  async #submit(step: Hex, call: Call): Promise<Hex> {
    for (;;) {
      const { handle } = await this.#live(step);
      const { key } = await this.#kestrel.submit({ key: await this.#keyOf(handle), oco: step.slice(2), ...call });
      const { failure } = await this.#kestrel.wait(key, { state: "sent" });
      if (!failure) return handle;
      if (failure.reason !== "superseded") throw errorOf(failure);
    }
  }

  /** ethers estimates before each send. A call that has run often cannot run again, which must not stop a rerun. */
  async #estimate(params: unknown[]): Promise<unknown> {
    try {
      return await this.#read("eth_estimateGas", params);
    } catch (error) {
      const request = params[0] as TransactionRequest;
      if (lower(request.from ?? "0x") !== lower(this.#account)) throw error;
      const { order } = await this.#live(await this.#nextStep(this.#callOf(request)));
      if (!order) throw error;
      return quantity(order.gasUsed ?? order.attempts.at(-1)?.gasLimit);
    }
  }

  async #transaction(hash: Hex): Promise<unknown> {
    const order = await this.#find(hash);
    return order ? transactionOf(hash, this.#account, order) : this.#read("eth_getTransactionByHash", [hash]);
  }

  async #receipt(hash: Hex): Promise<unknown> {
    const order = await this.#find(hash);
    if (!order) return this.#read("eth_getTransactionReceipt", [hash]);
    const receipt = await this.#receiptOf(hash, order);
    if (receipt && order.state === "failed") this.#reopen(lower(hash));
    return receipt;
  }

  /** Lets the script send a step again, once it knows that its order has failed. */
  #reopen(failed: Hex): void {
    for (const [step, handle] of this.#steps) if (handle === failed) this.#steps.delete(step);
  }

  async #receiptOf(hash: Hex, order: Order): Promise<unknown> {
    if (order.state === "failed") {
      // A receipt that moved with the head would never gain confirmations.
      const mined = order.blockNumber ?? order.tries?.at(-1)?.blockNumber;
      const at = mined === undefined ? "latest" : quantity(mined);
      return failedReceipt(hash, this.#account, order, await this.#read("eth_getBlockByNumber", [at, false]));
    }
    if (order.outcome !== "succeeded" || (this.#config.final && order.state !== "confirmed")) return null;
    const receipt = await this.#read<NodeReceipt | null>("eth_getTransactionReceipt", [order.txHash]);
    if (!receipt || receipt.blockHash !== order.blockHash) return null;
    // An order that a recovery has found shows no `carrier`, so only its receipt tells.
    const { guard } = this.#config;
    if (!order.carrier && !(guard && lower(receipt.to) === lower(guard))) return receipt;
    const member = await this.#kestrel.get(order.key, { include: "logs" });
    const agreed = member.outcome === "succeeded" && member.blockHash === receipt.blockHash;
    return agreed ? memberReceipt(member, receipt) : null;
  }

  async #keyOf(handle: Hex): Promise<string> {
    this.#tag ??= this.#chooseTag().catch((error) => {
      this.#tag = undefined;
      throw error;
    });
    return `${this.#config.job}:${await this.#tag}${lower(handle)}`;
  }

  /** An order that names its signer must be in that signer's shard. A job with a tag has chosen its own. */
  async #chooseTag(): Promise<string> {
    const { job, chainId, signer } = this.#config;
    if (job.includes("{")) return "";
    if (!signer) return tagIn(0, 1);
    const [{ shard }, { shards }] = await Promise.all([this.#kestrel.lane(chainId, signer), this.#kestrel.status()]);
    return tagIn(shard, shards.length);
  }

  async #find(handle: Hex): Promise<Order | undefined> {
    try {
      return await this.#kestrel.get(await this.#keyOf(handle));
    } catch (error) {
      if (error instanceof KestrelError && error.problem?.code === "not_found") return undefined;
      throw error;
    }
  }

  async #read<T>(method: string, params: unknown[]): Promise<T> {
    const response = await fetch(this.#config.rpc, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    });
    if (!response.ok) throw new Error(`the chain's endpoint answered ${method} with HTTP ${response.status}`);
    const { result, error } = await response.json();
    if (error) throw new ProviderError(error);
    return result;
  }
}

const lower = (hex: Hex) => hex.toLowerCase() as Hex;

async function digest(...parts: unknown[]): Promise<Hex> {
  const bytes = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(JSON.stringify(parts))));
  return `0x${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** Revert data goes where a node puts it, so that viem and ethers decode it. */
function errorOf({ reason, detail, revertData }: Failure): ProviderError {
  const message = `the order failed as ${reason}: ${detail}`;
  return new ProviderError({ code: revertData ? codes.reverted : codes.rejected, message, data: revertData });
}
