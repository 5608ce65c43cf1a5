import assert from "node:assert/strict";
import { test } from "node:test";
import { createWalletClient, custom, type Hex, publicActions, zeroAddress } from "viem";
import { Kestrel, KestrelProvider } from "../src/index.ts";
import { tagIn } from "../src/shards.ts";
import { buy, openBug, run, sim, startDevnet, until } from "./devnet.ts";

const dev = await startDevnet("--shards", "2");
const [chain] = dev.chains;

/** Returns a client with a new token, which may use keys that begin with the job's name. */
async function withToken(name: string, job: string, ...limits: string[]): Promise<Kestrel> {
  const flags = ["--config", dev.config, "--scope", "submit", ...limits];
  const [token = ""] = /kst_\w+/.exec((await run(dev.binary, ["token", "add", name, ...flags])).stdout) ?? [];
  const connect = (url: string) => new Kestrel({ api: [url], token });
  for (const url of dev.api)
    await until("the token", () =>
      connect(url)
        .cancel(`${job}unused`)
        .catch(() => false),
    );
  return connect(dev.api[0]);
}

openBug(888, "a token for one signer sends through the provider", /must name one of the signers/, async () => {
  const [signer] = dev.addresses;
  const { chainId, to, data } = buy("confined", chain);
  const job = "one-signer";
  const scripts = await withToken("scripts", job, "--signer", signer);
  const provider = new KestrelProvider(scripts, { chainId, rpc: chain.rpc[0], job, signer });
  await provider.request({ method: "eth_sendTransaction", params: [{ to, data }] });
});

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

test("a confined token's wait for a call whose nonce was taken ends once the lane has resumed", async () => {
  const admin = new Kestrel(dev);
  const [signer] = dev.addresses;
  const { chainId, to, data } = buy("taken", chain);
  const job = tagIn((await admin.lane(chainId, signer)).shard, 2);
  const desk = await withToken("desk", job, "--prefix", job);
  const provider = new KestrelProvider(desk, { chainId, rpc: chain.rpc[0], job, signer });

  await sim(chain, "sim_setFaults", { halt_inclusion: true });
  const handle = (await provider.request({ method: "eth_sendTransaction", params: [{ to, data }] })) as Hex;
  await sim(chain, "sim_delegate", signer, zeroAddress);
  await sim(chain, "sim_heal");
  const receipt = () => provider.request({ method: "eth_getTransactionReceipt", params: [handle] });
  const failure = await until("the failure", async () => (await provider.order(handle))?.failure);
  assert.deepEqual([failure.reason, await receipt()], ["nonce_taken", null]);

  const { settingsVersion } = await admin.lane(chainId, signer);
  await admin.setLane(chainId, signer, { mode: "active", settingsVersion });
  assert.equal(((await until("the receipt", receipt)) as { status: Hex }).status, "0x0");
});
