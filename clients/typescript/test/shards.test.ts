import assert from "node:assert/strict";
import { test } from "node:test";
import { createWalletClient, custom, publicActions } from "viem";
import { Kestrel, KestrelProvider } from "../src/index.ts";
import { buy, startDevnet } from "./devnet.ts";

const dev = await startDevnet("--shards", "2");
const [chain] = dev.chains;

test("the provider sends from a signer of any shard", async () => {
  const kestrel = new Kestrel(dev);
  const { chainId, to, data } = buy("any", chain);
  for (const signer of dev.addresses) {
    const provider = new KestrelProvider(kestrel, { chainId, rpc: chain.rpc[0], job: signer, signer });
    const wallet = createWalletClient({ transport: custom(provider), pollingInterval: 100 }).extend(publicActions);
    const hash = await wallet.sendTransaction({ account: signer, to, data, chain: null });
    const { status, from } = await wallet.waitForTransactionReceipt({ hash });
    assert.deepEqual([status, from], ["success", signer]);
  }
});
