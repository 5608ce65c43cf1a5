// One script's world, six times over: viem and ethers, each with a wallet on a node and with Kestrel's two kinds of sender.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { BrowserProvider, Contract, isError, JsonRpcProvider, type TransactionReceipt, Wallet } from "ethers";
import {
  BaseError,
  ContractFunctionRevertedError,
  createWalletClient,
  custom,
  type Hex,
  http,
  parseAbi,
  publicActions,
  type TransactionReceipt as ViemReceipt,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import type { Eip1193Provider } from "../src/index.ts";

const signatures = [
  "function execute(bytes32 keyHash, address trader, uint256 market, int128 size, uint256 limit)",
  "function setPrice(uint256 market, uint256 price)",
  "event Executed(bytes32 indexed keyHash, address indexed trader, uint256 market, int256 size, uint256 price, int256 position)",
] as const;
export const abi = parseAbi(signatures);
const pollingInterval = 100;

export type Trade = readonly [Hex, Hex, bigint, bigint, bigint];
export type Sender = Eip1193Provider | { key: Hex; rpc: string };

export interface Receipt {
  hash: string;
  succeeded: boolean;
  fee: bigint;
  /** The first indexed field of each log. */
  logs: (string | undefined)[];
}

export interface Library {
  send(trade: Trade): Promise<{ hash: string; wait(confirmations: number): Promise<Receipt> }>;
  receipt(hash: string): Promise<Receipt>;
  /** The reason, if the library calls this error a revert. */
  revertOf(error: unknown): string | undefined;
}

export async function viem(sender: Sender, address: Hex): Promise<Library> {
  const transport = "key" in sender ? http(sender.rpc) : custom(sender);
  const wallet = createWalletClient({ transport, pollingInterval }).extend(publicActions);
  const account =
    "key" in sender ? privateKeyToAccount(sender.key) : ((await wallet.getAddresses())[0] ?? assert.fail());
  const read = ({ transactionHash, status, gasUsed, effectiveGasPrice, logs }: ViemReceipt): Receipt => ({
    hash: transactionHash,
    succeeded: status === "success",
    fee: gasUsed * effectiveGasPrice,
    logs: logs.map(({ topics }) => topics[1]),
  });
  return {
    async send(args) {
      const hash = await wallet.writeContract({ address, abi, functionName: "execute", args, account, chain: null });
      return { hash, wait: (confirmations) => wallet.waitForTransactionReceipt({ hash, confirmations }).then(read) };
    },
    receipt: (hash) => wallet.getTransactionReceipt({ hash: hash as Hex }).then(read),
    revertOf(error) {
      const revert = error instanceof BaseError && error.walk((e) => e instanceof ContractFunctionRevertedError);
      return revert instanceof ContractFunctionRevertedError ? String(revert.reason) : undefined;
    },
  };
}

export async function ethers(sender: Sender, address: Hex): Promise<Library> {
  // With its cache, ethers gives one nonce to two sends in a row.
  const options = { pollingInterval, cacheTimeout: -1 };
  const wallet =
    "key" in sender
      ? new Wallet(sender.key, new JsonRpcProvider(sender.rpc, undefined, { ...options, batchMaxCount: 1 }))
      : await new BrowserProvider(sender, undefined, options).getSigner();
  const read = (receipt?: TransactionReceipt | null): Receipt => {
    const { hash, status, fee, logs } = receipt ?? assert.fail("no receipt");
    return { hash, succeeded: status === 1, fee, logs: logs.map(({ topics }) => topics[1]) };
  };
  const failed = (error: unknown) => {
    if (isError(error, "CALL_EXCEPTION")) return error.receipt;
    throw error;
  };
  return {
    async send(args) {
      const sent = await new Contract(address, signatures, wallet).getFunction("execute").send(...args);
      return { hash: sent.hash, wait: (confirmations) => sent.wait(confirmations).catch(failed).then(read) };
    },
    receipt: async (hash) => read(await wallet.provider?.getTransactionReceipt(hash)),
    revertOf: (error) => (isError(error, "CALL_EXCEPTION") ? String(error.reason) : undefined),
  };
}

/** Answers a request, which the node has run. */
export type Relay = (response: ServerResponse, method: string, reply: string) => void;

/** An endpoint that needs a password, and whose answers a test can spoil. */
export async function startEndpoint(t: TestContext, node: string) {
  const server = createServer(async (request, response) => {
    if (request.headers.authorization !== `Basic ${btoa("desk:secret")}`) return void response.writeHead(401).end();
    try {
      const body = await text(request);
      const reply = await fetch(node, { method: "POST", headers: { "content-type": "application/json" }, body });
      endpoint.relay(response, JSON.parse(body).method, await reply.text());
    } catch {
      response.destroy();
    }
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => void server.unref()); // ethers may still have a poll under way, and cannot survive its failure.
  const relay: Relay = (response, _, reply) => response.end(reply);
  const endpoint = { rpc: `http://desk:secret@127.0.0.1:${(server.address() as AddressInfo).port}`, relay };
  return endpoint;
}
