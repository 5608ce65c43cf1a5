// What the examples share: a new trader on one market of the simulator's contract, and a client for `kestrel dev`.
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { type Condition, Kestrel, type NewOrder } from "@kestrel-perps/client";
import {
  type Address,
  createPublicClient,
  encodeFunctionData,
  type Hex,
  http,
  keccak256,
  parseAbi,
  stringToHex,
} from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";

export const abi = parseAbi([
  "function price(uint256 market) view returns (uint256)",
  "function position(address trader, uint256 market) view returns (int256)",
  "function fills(address trader, uint256 market) view returns (uint256)",
  "function setPrice(uint256 market, uint256 price)",
  "function execute(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice)",
]);

const { values: flags } = parseArgs({
  options: {
    dir: { type: "string", default: ".kestrel" },
    chain: { type: "string", default: "9001" },
    market: { type: "string", default: "0" },
  },
});
const file = `${flags.dir}/cluster.json`;
assert(existsSync(file), `there is no ${file}: start \`kestrel dev --dir ${flags.dir}\` first`);
const cluster: {
  api: string[];
  token: string;
  config: string;
  addresses: [Address];
  chains: { chain_id: number; rpc: [string]; control: string; perps: Address; guard?: Address }[];
} = JSON.parse(readFileSync(file, "utf8"));
const chain = cluster.chains.find((c) => c.chain_id === Number(flags.chain));
assert(chain, `${file} has no chain ${flags.chain}`);
export const { chain_id: chainId, perps, guard, control } = chain;
export const [endpoint] = chain.rpc;
export const [signer] = cluster.addresses;
export const configFile = cluster.config;
export const market = BigInt(flags.market);
export const trader = privateKeyToAddress(generatePrivateKey());
const rpc = createPublicClient({ transport: http(endpoint) });

export const kestrel = new Kestrel({ api: cluster.api, token: cluster.token });

/** Starts every key of this trader's position, so that `oco` and `exclusive` apply among them. */
export const tag = `{${trader}:${market}}`;

/** An order that buys `size`, or sells if it is negative, at any price. */
export function trade(name: string, size: bigint): NewOrder {
  const key = tag + name;
  const args = [keccak256(stringToHex(key)), trader, market, size, 0n] as const;
  return { key, chainId, to: perps, data: encodeFunctionData({ abi, functionName: "execute", args }) };
}

export function priceIs(op: "lte" | "gte", value: bigint): Condition {
  const data = encodeFunctionData({ abi, functionName: "price", args: [market] });
  return { to: perps, data, op, signed: false, value };
}

export function positionIs(value: bigint): Condition {
  const data = encodeFunctionData({ abi, functionName: "position", args: [trader, market] });
  return { to: perps, data, op: "eq", value };
}

/** Plays the oracle: the simulator mines the new price at once. */
export async function movePrice(price: bigint): Promise<void> {
  const data = encodeFunctionData({ abi, functionName: "setPrice", args: [market, price] });
  await rpc.request<{ Parameters: [{ to: Address; data: Hex }]; ReturnType: Hex }>({
    method: "sim_mineOutside",
    params: [{ to: perps, data }],
  });
  console.log(`price ${price}`);
}

/** Buys at a known price, so that there is a position to protect. */
export async function openPosition(size: bigint, price: bigint): Promise<void> {
  await movePrice(price);
  const { key } = await kestrel.submit(trade("open", size));
  assert.equal((await kestrel.wait(key)).state, "confirmed");
}

/** Asks the chain, not Kestrel, what happened. The contract counts a repeated order twice. */
export async function expectOnChain(want: { position: bigint; fills: bigint }): Promise<void> {
  const read = (functionName: "position" | "fills") =>
    rpc.readContract({ address: perps, abi, functionName, args: [trader, market] });
  assert.deepEqual({ position: await read("position"), fills: await read("fills") }, want);
  console.log(`on chain: position ${want.position} after ${want.fills} fills`);
}
