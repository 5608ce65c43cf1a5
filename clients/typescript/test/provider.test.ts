// Stock viem and ethers send through the provider, to a real cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { BrowserProvider, Contract, isError } from "ethers";
import {
  createWalletClient,
  custom,
  encodeFunctionData,
  type Hex,
  keccak256,
  parseAbi,
  publicActions,
  stringToHex,
} from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import {
  Kestrel,
  KestrelProvider,
  type NewOrder,
  NotSavedError,
  type Order,
  UnknownOutcomeError,
} from "../src/index.ts";
import { rpcOf, sim, startDevnet, until } from "./devnet.ts";
import { startEndpoint } from "./players.ts";

const dev = await startDevnet("--guard", "--shards", "2");
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;
const [signer] = dev.addresses;
const guard = chain.guard ?? assert.fail("no guard");

const signatures = [
  "function execute(bytes32 keyHash, address trader, uint256 market, int128 size, uint256 limit)",
  "function fills(address trader, uint256 market) view returns (uint256)",
  "function setPrice(uint256 market, uint256 price)",
] as const;
const perps = { address: chain.perps, abi: parseAbi(signatures) };

type Sender = { signer: Hex } | { guard: Hex };
type Trade = readonly [Hex, Hex, bigint, bigint, bigint];

function newTrader() {
  const trader = privateKeyToAddress(generatePrivateKey());
  return {
    trade: (size: bigint): Trade => [keccak256(stringToHex(trader + size)), trader, 0n, size, 0n],
    fills: (market = 0n) => rpcOf(chain).readContract({ ...perps, functionName: "fills", args: [trader, market] }),
    job: (sender: Sender) => ({ chainId: chain.chain_id, rpc: chain.rpc[0], job: trader, ...sender }),
  };
}

async function setPrice(market: bigint, price: bigint): Promise<void> {
  const data = encodeFunctionData({ abi: perps.abi, functionName: "setPrice", args: [market, price] });
  await sim(chain, "sim_mineOutside", { to: chain.perps, data });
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

    test(`${title}: each call has its own receipt, and a second run of the job is refused`, async () => {
      const { trade, fills, job } = newTrader();
      const provider = () => new KestrelProvider(kestrel, { ...job(sender), repeats: true });
      const script = async () => {
        const send = await connect(provider());
        const together = await Promise.all([1n, 2n, 3n, 4n].map(async (size) => (await send(trade(size))).mined()));
        return [...together, await (await send(trade(1n))).mined()];
      };
      // The pause gathers the four, so that under the guard they share a carrier.
      await kestrel.setChain(chain.chain_id, { mode: "paused" });
      const running = script();
      await until("four orders", async () => {
        let count = 0;
        for await (const _ of kestrel.list(job(sender).job, { state: "queued" })) count++;
        return count === 4;
      });
      await kestrel.setChain(chain.chain_id, { mode: "active" });

      const receipts = await running;
      assert(receipts.every(({ succeeded, logs }) => succeeded && logs === 1));
      const onChain = async (hash: string) =>
        "guard" in sender ? (await provider().order(hash))?.txHash : (hash as Hex);
      const hashes = new Set(await Promise.all(receipts.map(({ hash }) => onChain(hash))));
      assert.equal(hashes.size < 5, "guard" in sender);
      for (const hash of hashes) await rpcOf(chain).getTransactionReceipt({ hash: hash ?? assert.fail() });
      await assert.rejects(script(), /has run before/);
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
    // A wait for confirmations can time out after it has read the receipt.
    await assert.rejects(send(trade(1n)), /already sent as 0x/);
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
    await kestrel.cancelPrefix(`${job({ signer }).job}:`);
    assert.deepEqual([(await mined).succeeded, await fills()], [false, 0n]);
    assert.deepEqual([(await (await send(trade(1n))).mined()).succeeded, await fills()], [true, 1n]);
  });
}

const { viem = assert.fail(), ethers = assert.fail() } = libraries;

test("with final, a receipt waits until its order has confirmed", async () => {
  const { trade, job } = newTrader();
  const send = await viem(new KestrelProvider(kestrel, { ...job({ signer }), final: true }));
  const { hash } = await (await send(trade(1n))).mined();
  assert.equal((await kestrel.transaction(hash as Hex)).state, "confirmed");
});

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

test("requests that start together look up the signer's shard once, and again if that fails", async (t) => {
  const lane = t.mock.method(kestrel, "lane");
  lane.mock.mockImplementationOnce(() => Promise.reject(new Error("no answer")));
  const { request } = new KestrelProvider(kestrel, newTrader().job({ signer }));
  const receipt = (name: string) =>
    request({ method: "eth_getTransactionReceipt", params: [keccak256(stringToHex(name))] });
  await assert.rejects(Promise.all(["a", "b"].map(receipt)), /no answer/);
  assert.deepEqual(await Promise.all(["a", "b"].map(receipt)), [null, null]);
  assert.equal(lane.mock.callCount(), 2);
});

const sendOf = (args: Trade) => ({
  method: "eth_sendTransaction",
  params: [{ to: chain.perps, data: encodeFunctionData({ abi: perps.abi, functionName: "execute", args }) }],
});

test("a call whose nonce was taken is neither shown as failed nor sent again until its lane resumes", async (t) => {
  const { trade, job } = newTrader();
  const first = new KestrelProvider(kestrel, job({ signer }));
  const handle = (await first.request(sendOf(trade(1n)))) as Hex;
  const order = (await first.order(handle)) ?? assert.fail();
  const taken: Order = {
    ...order,
    state: "failed",
    outcome: undefined,
    failure: { reason: "nonce_taken", detail: "" },
  };
  const get = kestrel.get.bind(kestrel);
  t.mock.method(kestrel, "get", async (key: string) => (key === order.key ? taken : get(key)));
  t.mock.method(kestrel, "submit", () => assert.fail("it was sent again"));
  const receipt = () => first.request({ method: "eth_getTransactionReceipt", params: [handle] });
  assert.equal(await receipt(), null);
  await assert.rejects(first.request(sendOf(trade(1n))), { code: -32002 });

  taken.explained = true;
  assert.equal(((await receipt()) as { status: Hex } | null)?.status, "0x0", "its lane has resumed");
});

test("ethers' wait outlasts an outage of Kestrel", async (t) => {
  const { trade, job } = newTrader();
  const sent = await (await ethers(new KestrelProvider(kestrel, job({ signer }))))(trade(1n));
  t.mock.method(kestrel, "get", () => Promise.reject(new Error("no answer")), { times: 3 });
  assert((await sent.mined()).succeeded);
});

test("an endpoint of another chain is refused before anything is sent", async () => {
  const { trade, job } = newTrader();
  const config = { ...job({ signer }), rpc: dev.chains[1]?.rpc[0] ?? "" };
  const { request } = new KestrelProvider(kestrel, config);
  for (const asked of [{ method: "eth_blockNumber" }, sendOf(trade(1n))])
    await assert.rejects(request(asked), { code: 4901, message: /chain 9002/ });
  assert((await kestrel.list(config.job).next()).done);
});

test("a `chainId` may be text or a bigint", async () => {
  for (const chainId of ["9001", 9001n] as unknown as number[]) {
    const { trade, job } = newTrader();
    const { request } = new KestrelProvider(kestrel, { ...job({ signer }), chainId });
    assert.equal(await request({ method: "eth_chainId" }), "0x2329");
    await request(sendOf(trade(1n)));
  }
  assert.throws(() => new KestrelProvider(kestrel, { ...newTrader().job({ signer }), chainId: Number.NaN }), /chainId/);
});

test("no error holds the endpoint's password or key", async (t) => {
  const endpoint = await startEndpoint(t, chain.rpc[0]);
  const rpc = `${endpoint.rpc}/v2/PATHKEY1?key=QUERYKEY`;
  const config = newTrader().job({ signer });
  const { request } = new KestrelProvider(kestrel, { ...config, rpc });
  const clean = (error: unknown) => !/secret|PATHKEY|QUERYKEY/.test(inspect(error, { depth: null }));
  assert.match(String(await request({ method: "eth_blockNumber" })), /^0x/);
  endpoint.relay = (response) => response.end(JSON.stringify({ error: { code: -32000, message: rpc, data: { rpc } } }));
  await assert.rejects(request({ method: "eth_blockNumber" }), clean);
  endpoint.relay = (response) => response.destroy();
  await assert.rejects(request({ method: "eth_blockNumber" }), clean);
  assert.throws(() => new KestrelProvider(kestrel, { ...config, rpc: rpc.replace("http://", "") }), clean);
});

/** Returns a buy that needs a price of at most 100, as a send and as a simulation. */
function limitBuy(market: bigint) {
  const { trade, job } = newTrader();
  const [keyHash, trader] = trade(1n);
  const send = sendOf([keyHash, trader, market, 1n, 100n]);
  const simulate = { method: "eth_call", params: [{ ...send.params[0], from: signer }, "latest"] };
  return { send, simulate, config: job({ signer }) };
}

test("a retry's simulation reports no revert of a call that this run has sent", async () => {
  const { send, simulate, config } = limitBuy(191n);
  const { request } = new KestrelProvider(kestrel, config);
  await setPrice(191n, 100n);
  await request(send);
  await allEnded(config.job);
  await setPrice(191n, 101n);
  await request(simulate);
  await assert.rejects(request(send), { code: -32002 });
});

test("a retry's simulation reports no revert of a call that this run is still saving", async (t) => {
  const { send, simulate, config } = limitBuy(192n);
  const { request } = new KestrelProvider(kestrel, config);
  await setPrice(192n, 101n);
  const submit = kestrel.submit.bind(kestrel);
  let meanwhile: unknown;
  const simulateFirst = async (order: NewOrder) => {
    meanwhile = await request(simulate).catch(({ code }) => code);
    return submit(order);
  };
  t.mock.method(kestrel, "submit", simulateFirst, { times: 1 });
  await assert.rejects(request(send), { code: 3 });
  assert.equal(meanwhile, 4900);
  await assert.rejects(request(simulate), { code: 3 });
});

test("a simulation that reverts bars an order which may still be on its way", async (t) => {
  const { send, simulate, config } = limitBuy(93n);
  const { request } = new KestrelProvider(kestrel, config);
  await setPrice(93n, 101n);
  const delay = () => Promise.reject(new UnknownOutcomeError({ cause: "delayed" }));
  const submit = t.mock.method(kestrel, "submit", delay, { times: 1 });
  await assert.rejects(request(send), { code: 4900 });
  await assert.rejects(request(simulate), { code: 3 });
  await assert.rejects(kestrel.submit(submit.mock.calls[0]?.arguments[0] ?? assert.fail()), { name: "ConflictError" });
});

test("a call through the guard is rehearsed with the value that a key will bring", async () => {
  const { trade, job } = newTrader();
  const { request } = new KestrelProvider(kestrel, job({ guard }));
  for (const method of ["eth_estimateGas", "eth_call"])
    await request({ method, params: [{ from: guard, to: trade(1n)[1], value: "0x100" }] });
});

test("a sent call's transaction is only not found while Kestrel is away", async (t) => {
  const { trade, job } = newTrader();
  const { request } = new KestrelProvider(kestrel, job({ signer }));
  const handle = await request(sendOf(trade(1n)));
  t.mock.method(kestrel, "get", () => Promise.reject(new Error("away")));
  assert.equal(await request({ method: "eth_getTransactionByHash", params: [handle] }), null);
});

test("an endpoint's error is no verdict on a send", async (t) => {
  const { trade, job } = newTrader();
  const endpoint = await startEndpoint(t, chain.rpc[0]);
  const { request } = new KestrelProvider(kestrel, { ...job({ signer }), rpc: endpoint.rpc });
  for (const code of [3, -32003, -32603]) {
    endpoint.relay = (response) => response.end(JSON.stringify({ error: { code, message: "internal error" } }));
    const error = await request(sendOf(trade(1n))).catch((thrown) => thrown);
    assert.deepEqual(inspect(error, { depth: null }).match(/code: -?\d+/g), ["code: 4900"]); // viem reads causes too.
  }
});

test("a refusal is no verdict on a call that may be saved, or is", async (t) => {
  const { trade, job } = newTrader();
  const { request } = new KestrelProvider(kestrel, job({ signer }));
  const refusal = new NotSavedError({ problem: { status: 401, code: "unauthorized", detail: "no such token" } });
  for (const [method, error] of [
    ["submit", new UnknownOutcomeError({ cause: "delayed" })],
    ["submit", refusal],
    ["wait", refusal],
  ] as const) {
    t.mock.method(kestrel, method, () => Promise.reject(error), { times: 1 });
    await assert.rejects(request(sendOf(trade(1n))), { code: 4900 });
  }
});
