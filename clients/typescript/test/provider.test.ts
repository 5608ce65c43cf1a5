// Stock viem and ethers send through the provider, to a real cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import { BrowserProvider, Contract, isError } from "ethers";
import { createWalletClient, custom, type Hex, keccak256, parseAbi, publicActions, stringToHex } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { Kestrel, KestrelProvider, type NewOrder, type ProviderConfig, UnknownOutcomeError } from "../src/index.ts";
import { rpcOf, sim, startDevnet, until } from "./devnet.ts";

const dev = await startDevnet("--guard");
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;
const [signer] = dev.addresses;
const guard = chain.guard ?? assert.fail("no guard");

const signatures = [
  "function execute(bytes32 keyHash, address trader, uint256 market, int128 size, uint256 limit)",
  "function fills(address trader, uint256 market) view returns (uint256)",
] as const;
const perps = { address: chain.perps, abi: parseAbi(signatures) };

type Sender = { signer: Hex } | { guard: Hex };
type Trade = readonly [Hex, Hex, bigint, bigint, bigint];

function newTrader() {
  const trader = privateKeyToAddress(generatePrivateKey());
  return {
    trade: (size: bigint): Trade => [keccak256(stringToHex(trader + size)), trader, 0n, size, 0n],
    fills: () => rpcOf(chain).readContract({ ...perps, functionName: "fills", args: [trader, 0n] }),
    job: (sender: Sender): ProviderConfig => ({ chainId: chain.chain_id, rpc: chain.rpc[0], job: trader, ...sender }),
  };
}

interface Sent {
  hash: string;
  mined(): Promise<{ succeeded: boolean; hash: string; logs: number }>;
}

const libraries: Record<string, (provider: KestrelProvider) => Promise<(trade: Trade) => Promise<Sent>>> = {
  async viem(provider) {
    const wallet = createWalletClient({ transport: custom(provider), pollingInterval: 100 }).extend(publicActions);
    const [account = assert.fail()] = await wallet.getAddresses();
    return async (args) => {
      const hash = await wallet.writeContract({ ...perps, functionName: "execute", args, account, chain: null });
      const mined = async () => {
        const { status, transactionHash, logs } = await wallet.waitForTransactionReceipt({ hash });
        return { succeeded: status === "success", hash: transactionHash, logs: logs.length };
      };
      return { hash, mined };
    };
  },
  async ethers(provider) {
    const wallet = await new BrowserProvider(provider, undefined, { pollingInterval: 100 }).getSigner();
    const execute = new Contract(chain.perps, signatures, wallet).getFunction("execute");
    return async (args) => {
      const sent = await execute.send(...args);
      const mined = async () => {
        const receipt = await sent.wait().catch((error) => {
          if (isError(error, "CALL_EXCEPTION")) return error.receipt;
          throw error;
        });
        assert(receipt);
        return { succeeded: receipt.status === 1, hash: receipt.hash, logs: receipt.logs.length };
      };
      return { hash: sent.hash, mined };
    };
  },
};

/** Saves the first order, and loses the answer. */
class Forgetful extends Kestrel {
  #lost = false;

  override async submit(order: NewOrder) {
    const saved = await super.submit(order);
    if (this.#lost) return saved;
    this.#lost = true;
    throw new UnknownOutcomeError({ cause: "the answer was lost" });
  }
}

async function allEnded(job: string): Promise<void> {
  for await (const { key } of kestrel.list(job)) await kestrel.wait(key);
}

for (const [name, connect] of Object.entries(libraries)) {
  for (const sender of [{ signer }, { guard }]) {
    const title = `${name}, from the ${Object.keys(sender)}`;

    test(`${title}: each call has its own receipt, and a second run of the job sends nothing`, async () => {
      const { trade, fills, job } = newTrader();
      const script = async () => {
        const send = await connect(new KestrelProvider(kestrel, job(sender)));
        const together = await Promise.all([1n, 2n, 3n, 4n].map(async (size) => (await send(trade(size))).mined()));
        return [...together, await (await send(trade(1n))).mined()];
      };
      // The pause gathers the four, so that under the guard they share a carrier.
      await kestrel.setChain(chain.chain_id, { mode: "paused" });
      const running = script();
      await until("four orders", async () => {
        let count = 0;
        for await (const _ of kestrel.list(job(sender).job)) count++;
        return count === 4;
      });
      await kestrel.setChain(chain.chain_id, { mode: "active" });

      const receipts = await running;
      assert(receipts.every(({ succeeded, logs }) => succeeded && logs === 1));
      assert.equal(new Set(receipts.map(({ hash }) => hash)).size < 5, "guard" in sender);
      assert.deepEqual(await script(), receipts);
      await allEnded(job(sender).job);
      assert.equal(await fills(), 5n);
    });
  }

  test(`${name}: a retry sends nothing twice`, async () => {
    const { trade, fills, job } = newTrader();
    const send = await connect(new KestrelProvider(new Forgetful(dev), job({ signer })));
    await assert.rejects(send(trade(1n)), /the answer was lost/);
    const sent = await send(trade(1n));
    await assert.rejects(send(trade(1n)), /already sent as 0x/);
    assert((await sent.mined()).succeeded);
    await allEnded(job({ signer }).job);
    assert.equal(await fills(), 1n);
  });

  test(`${name}: with repeats, equal calls all run`, async () => {
    const { trade, fills, job } = newTrader();
    const send = await connect(new KestrelProvider(kestrel, { ...job({ signer }), repeats: true }));
    await Promise.all([1, 2, 3].map(async () => (await send(trade(1n))).mined()));
    assert.equal(await fills(), 3n);
  });

  test(`${name}: a call that would revert throws its reason`, async () => {
    const { trade, job } = newTrader();
    const send = await connect(new KestrelProvider(kestrel, job({ signer })));
    await assert.rejects(send(trade(0n)), /zero size/);
  });

  test(`${name}: the receipt is that of the fee bump that was mined`, async () => {
    const { trade, job } = newTrader();
    const send = await connect(new KestrelProvider(kestrel, job({ signer })));
    await sim(chain, "sim_hold", { sender: signer, outbid_percent: 5 });
    const { succeeded, hash } = await (await send(trade(1n))).mined();
    const { attempts } = await kestrel.transaction(hash as Hex);
    assert.deepEqual([succeeded, attempts.find(({ txHash }) => txHash === hash)?.kind], [true, "fee_bump"]);
  });

  test(`${name}: a cancelled call has failed, though its no-op succeeded, and can be sent anew`, async () => {
    const { trade, fills, job } = newTrader();
    const send = await connect(new KestrelProvider(kestrel, job({ signer })));
    await sim(chain, "sim_hold", { sender: signer, calls: 1 });
    const sent = await send(trade(1n));
    const mined = sent.mined();
    await kestrel.cancel(`${job({ signer }).job}:${sent.hash}`);
    assert.deepEqual([(await mined).succeeded, await fills()], [false, 0n]);
    assert.deepEqual([(await (await send(trade(1n))).mined()).succeeded, await fills()], [true, 1n]);
  });
}

test("what Kestrel cannot do is refused with its cause", async () => {
  const { request } = new KestrelProvider(kestrel, newTrader().job({ signer }));
  const send = (fields: object) => request({ method: "eth_sendTransaction", params: [{ to: chain.perps, ...fields }] });
  await assert.rejects(request({ method: "personal_sign" }), { code: 4200 });
  await assert.rejects(send({ from: chain.perps }), { code: 4100 });
  await assert.rejects(send({ nonce: "0x0" }), /leave `nonce` out/);
  await assert.rejects(send({ to: undefined }), /deploys no contracts/);
  await assert.rejects(send({ chainId: "0x1" }), /serves chain/);
  await assert.rejects(send({ to: privateKeyToAddress(generatePrivateKey()) }), { code: -32003, message: /policy/ });
});
