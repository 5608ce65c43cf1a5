// An EIP-1193 provider, so that a script written for viem or ethers sends through Kestrel.
import type { Kestrel } from "./client.ts";
import { KestrelError } from "./errors.ts";
import { failedReceipt, type NodeReceipt, ownReceipt, quantity, transactionOf } from "./receipts.ts";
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
   * Lets a script send a call again before it has read the first one's receipt, and have both run. It is off because
   * that is also how a retry looks (journal/eip-1193-provider.md). Turn it on for a script that never retries a send.
   */
  repeats?: boolean;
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
 */
export class KestrelProvider {
  readonly #kestrel: Kestrel;
  readonly #config: ProviderConfig;
  readonly #account: Address;
  /** The handles that the script has been given, or is waiting for. */
  readonly #taken = new Set<Hex>();
  /** The handles whose receipts it has been given. */
  readonly #receipted = new Set<Hex>();

  constructor(kestrel: Kestrel, config: ProviderConfig) {
    this.#kestrel = kestrel;
    this.#config = config;
    this.#account = config.signer ?? config.guard;
    if (!config.job || !this.#account) throw new TypeError("a KestrelProvider needs a job, and a signer or a guard");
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
        return this.#send(this.#callOf(params[0] as TransactionRequest));
      case "eth_getTransactionByHash":
        return this.#transaction(params[0] as Hex);
      case "eth_getTransactionReceipt":
        return this.#receipt(params[0] as Hex);
    }
    if (!needsAKey.test(method)) return this.#read(method, params);
    const message = `Kestrel signs only the calls of eth_sendTransaction, and does not serve ${method}`;
    throw new ProviderError({ code: codes.unsupported, message });
  }

  #callOf(request: TransactionRequest): Call {
    const { chainId, signer } = this.#config;
    const refuse = (message: string) => new ProviderError({ code: codes.rejected, message });
    if (request.from && lower(request.from) !== lower(this.#account))
      throw new ProviderError({ code: codes.unauthorized, message: `this provider sends only from ${this.#account}` });
    if (request.chainId && Number(request.chainId) !== chainId) throw refuse(`this provider serves chain ${chainId}`);
    if (!request.to) throw refuse("Kestrel deploys no contracts: give `to`");
    if (request.authorizationList || request.blobVersionedHashes) throw refuse("Kestrel sends only ordinary calls");
    // A script that repeats a nonce expects only one of the two calls to run.
    if (request.nonce) throw refuse("Kestrel numbers its transactions and raises their fees itself: leave `nonce` out");
    const data = lower(request.data ?? request.input ?? "0x");
    return { chainId, signer, to: lower(request.to), data, value: BigInt(request.value ?? 0) };
  }

  /** Equal calls are numbered. A send passes over those that have failed, and those that the script knows to have run. */
  async #send(call: Call): Promise<Hex> {
    for (let number = 0; ; number++) {
      const handle = await handleOf(this.#config.job, call, number);
      if (this.#taken.has(handle)) {
        const meantAgain = this.#receipted.has(handle) || this.#config.repeats;
        if (meantAgain || (await this.#hasFailed(handle))) continue;
        const message = `this call was already sent as ${handle}: wait for that receipt first, or set \`repeats\``;
        throw new ProviderError({ code: codes.rejected, message });
      }
      this.#taken.add(handle);
      try {
        if (await this.#hasFailed(handle)) continue;
        const { key } = await this.#kestrel.submit({ key: this.#keyOf(handle), ...call });
        const { failure } = await this.#kestrel.wait(key, { state: "sent" });
        if (failure) throw errorOf(failure);
        return handle;
      } catch (error) {
        // The script's retry must meet this order, which may have been saved.
        this.#taken.delete(handle);
        throw error;
      }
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
    if (receipt) this.#receipted.add(lower(hash));
    return receipt;
  }

  async #receiptOf(hash: Hex, order: Order): Promise<unknown> {
    if (order.state === "failed") {
      const at = order.blockNumber === undefined ? "latest" : quantity(order.blockNumber);
      return failedReceipt(hash, this.#account, order, await this.#read("eth_getBlockByNumber", [at, false]));
    }
    if (order.outcome !== "succeeded") return null;
    const receipt = await this.#read<NodeReceipt | null>("eth_getTransactionReceipt", [order.txHash]);
    const own = receipt && order.carrier ? await this.#kestrel.get(order.key, { include: "logs" }) : order;
    const agreed = receipt && own.outcome === "succeeded" && receipt.blockHash === own.blockHash;
    return agreed ? ownReceipt(own, receipt) : null;
  }

  #keyOf(handle: Hex): string {
    return `${this.#config.job}:${lower(handle)}`;
  }

  async #hasFailed(handle: Hex): Promise<boolean> {
    return (await this.#find(handle))?.state === "failed";
  }

  async #find(handle: Hex): Promise<Order | undefined> {
    try {
      return await this.#kestrel.get(this.#keyOf(handle));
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

async function handleOf(job: string, { chainId, signer, to, data, value }: Call, number: number): Promise<Hex> {
  const text = JSON.stringify([job, chainId, signer?.toLowerCase(), to, data, String(value), number]);
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text)));
  return `0x${Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** Revert data goes where a node puts it, so that viem and ethers decode it. */
function errorOf({ reason, detail, revertData }: Failure): ProviderError {
  const message = `the order failed as ${reason}: ${detail}`;
  return new ProviderError({ code: revertData ? codes.reverted : codes.rejected, message, data: revertData });
}
