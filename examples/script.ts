// A script that sends through Kestrel with viem and with ethers, and names its steps. Start `kestrel dev` first.
import assert from "node:assert/strict";
import { type Eip1193Provider, KestrelProvider } from "@kestrel-perps/client";
import { BrowserProvider, Contract, id } from "ethers";
import { createWalletClient, custom, keccak256, stringToHex } from "viem";
import { abi, chainId, endpoint, expectOnChain, kestrel, market, perps, signer, tag, trader } from "./venue.ts";

async function buyWithViem(provider: Eip1193Provider): Promise<void> {
  const wallet = createWalletClient({ account: signer, transport: custom(provider) });
  const args = [keccak256(stringToHex(`${trader} buy`)), trader, market, 10n, 0n] as const;
  await wallet.writeContract({ address: perps, abi, functionName: "execute", args, chain: null });
}

/** Sells half of what the chain shows, so each run of it would make another call. */
async function sellHalfWithEthers(provider: Eip1193Provider): Promise<void> {
  const venue = new Contract(perps, abi, await new BrowserProvider(provider, chainId).getSigner());
  const position: bigint = await venue.getFunction("position")(trader, market);
  await venue.getFunction("execute").send(id(`${trader} sell`), trader, market, -position / 2n, 0n);
}

const newRun = () => new KestrelProvider(kestrel, { chainId, rpc: endpoint, signer, job: `${tag}rebalance` });

// The first run dies after one step. The second finishes the job, and the third finds nothing left to do.
await newRun().step("buy", buyWithViem);
for (const provider of [newRun(), newRun()]) {
  const bought = await provider.step("buy", buyWithViem);
  const sold = await provider.step("sell half", sellHalfWithEthers);
  console.log(`viem bought in ${bought.txHash}, and ethers sold in ${sold.txHash}`);
}

// Outside a step, only a job's first run may send.
await assert.rejects(buyWithViem(newRun()), /has run before/);
await expectOnChain({ position: 5n, fills: 2n });
