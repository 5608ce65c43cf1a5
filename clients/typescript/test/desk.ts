// A new trader and job on the simulator's contract, whose trades are counted on the chain.
import { encodeFunctionData, type Hex, hexToString, parseAbi, stringToHex } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { type Eip1193Provider, type Kestrel, KestrelProvider, type ProviderConfig } from "../src/index.ts";
import { type Chain, rpcOf, sim } from "./devnet.ts";
import { abi, type Trade } from "./players.ts";

export type From = { signer: Hex } | { guard: Hex };
type Options = Pick<ProviderConfig, "repeats" | "final" | "ordered">;

export const views = parseAbi([
  "function price(uint256 market) view returns (uint256)",
  "function fills(address trader, uint256 market) view returns (uint256)",
]);

export async function setPrice(chain: Chain, market: bigint, price: bigint): Promise<void> {
  const data = encodeFunctionData({ abi, functionName: "setPrice", args: [market, price] });
  await sim(chain, "sim_mineOutside", { to: chain.perps, data });
}

export async function newDesk(chain: Chain, market = 0n, tag = "") {
  const trader = privateKeyToAddress(generatePrivateKey());
  const [job, node] = [tag + trader, rpcOf(chain)];
  const fromBlock = await node.getBlockNumber();
  /** A buy at up to `limit`, which the chain's log shows by `name`. One of size 0 reverts. */
  const trade = (name: string, size = 1n, limit = 0n): Trade => [
    stringToHex(name, { size: 32 }),
    trader,
    market,
    size,
    limit,
  ];
  const call = (...terms: Parameters<typeof trade>) => ({
    to: chain.perps,
    data: encodeFunctionData({ abi, functionName: "execute", args: trade(...terms) }),
  });
  return {
    job,
    trader,
    trade,
    call,
    /** Returns a function that sends a buy through a provider, and so suits a step. */
    buy:
      (...terms: Parameters<typeof trade>) =>
      ({ request }: Eip1193Provider) =>
        request({ method: "eth_sendTransaction", params: [call(...terms)] }) as Promise<Hex>,
    run: (kestrel: Kestrel, from: From, options: Options = {}) =>
      new KestrelProvider(kestrel, { chainId: chain.chain_id, rpc: chain.rpc[0], job, ...from, ...options }),
    /** Waits until the job has no open call, and returns the names of its trades in the chain's order. */
    async trades(kestrel: Kestrel): Promise<string[]> {
      for await (const { key } of kestrel.list(`${job}:`)) if (!key.includes("probe-")) await kestrel.wait(key);
      const filter = { address: chain.perps, abi, eventName: "Executed", args: { trader }, fromBlock } as const;
      return (await node.getContractEvents(filter)).map(({ args }) => hexToString(args.keyHash ?? "0x", { size: 32 }));
    },
  };
}

export type Desk = Awaited<ReturnType<typeof newDesk>>;
