// An ordinary viem script and an ordinary ethers script, which send through Kestrel. Start `kestrel dev` first.
import { KestrelProvider } from "@kestrel-perps/client";
import { BrowserProvider, Contract, id } from "ethers";
import { createWalletClient, custom, keccak256, publicActions, stringToHex } from "viem";
import { abi, chainId, endpoint, expectOnChain, kestrel, market, perps, signer, trader } from "./venue.ts";

async function buyWithViem(provider: KestrelProvider): Promise<void> {
  const wallet = createWalletClient({ account: signer, transport: custom(provider) }).extend(publicActions);
  const args = [keccak256(stringToHex(`${trader} buy`)), trader, market, 10n, 0n] as const;
  const hash = await wallet.writeContract({ address: perps, abi, functionName: "execute", args, chain: null });
  const receipt = await wallet.waitForTransactionReceipt({ hash, pollingInterval: 200 });
  console.log(`viem bought in ${receipt.transactionHash}`);
}

async function sellWithEthers(provider: KestrelProvider): Promise<void> {
  const wallet = await new BrowserProvider(provider, chainId, { pollingInterval: 200 }).getSigner();
  const execute = new Contract(perps, abi, wallet).getFunction("execute");
  const sent = await execute.send(id(`${trader} sell`), trader, market, -4n, 0n);
  console.log(`ethers sold in ${(await sent.wait())?.hash}`);
}

// The second run stands for a restart after a crash. It has the same job, so it finds both trades and makes no more.
for (let run = 0; run < 2; run++) {
  const provider = new KestrelProvider(kestrel, { chainId, rpc: endpoint, signer, job: `rebalance-${trader}` });
  await buyWithViem(provider);
  await sellWithEthers(provider);
}
await expectOnChain({ position: 6n, fills: 2n });
