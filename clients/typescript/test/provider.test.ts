// Stock viem and ethers send through the provider, to a real cluster.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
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
  sha256,
  stringToHex,
} from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import {
  Kestrel,
  KestrelProvider,
  type NewOrder,
  NotSavedError,
  type Order,
  type ProviderConfig,
  UnknownOutcomeError,
} from "../src/index.ts";
import { tagIn } from "../src/shards.ts";
import { pause } from "../src/time.ts";
import { rpcOf, sim, startDevnet, until } from "./devnet.ts";
import { openBug } from "./knownbug.ts";
import { startEndpoint } from "./players.ts";

const dev = await startDevnet("--guard", "--shards", "2");
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;
const [signer] = dev.addresses;
const guard = chain.guard ?? assert.fail("no guard");
const lanes = await Promise.all(dev.addresses.map((address) => kestrel.lane(chain.chain_id, address)));
/** An address of the shard that `signer` is not in. */
const other = dev.addresses[lanes.findIndex(({ shard }) => shard !== lanes[0]?.shard)] ?? assert.fail();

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
    job: (sender: Sender): ProviderConfig => ({ chainId: chain.chain_id, rpc: chain.rpc[0], job: trader, ...sender }),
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

    test(`${title}: each call has its own receipt, and a second run of the job sends nothing`, async () => {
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
        for await (const _ of kestrel.list(job(sender).job)) count++;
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

test("a rerun finds a call that has run and could not run again", async () => {
  const { trade, job } = newTrader();
  const [keyHash, trader] = trade(1n);
  const market = 77n;
  const runAt = async (price: bigint) => {
    await setPrice(market, price);
    const send = await ethers(new KestrelProvider(kestrel, job({ signer })));
    return (await send([keyHash, trader, market, 1n, 100n])).mined();
  };
  const first = await runAt(100n);
  assert(first.succeeded);
  assert.deepEqual(await runAt(101n), first);
});

test("with final, a receipt waits until its order has confirmed", async () => {
  const { trade, job } = newTrader();
  const send = await viem(new KestrelProvider(kestrel, { ...job({ signer }), final: true }));
  const { hash } = await (await send(trade(1n))).mined();
  assert.equal((await kestrel.transaction(hash as Hex)).state, "confirmed");
});

/** Answers as stores do after a recovery: a key that failed is free again, and no order shows its carrier. */
class Restored extends Kestrel {
  failed = "";

  #anew = (key: string) => (key === this.failed ? `${key}-anew` : key);

  override submit(order: NewOrder) {
    return super.submit({ ...order, key: this.#anew(order.key) });
  }

  override cancel(key: string) {
    return super.cancel(this.#anew(key));
  }

  override wait(...[key, options]: Parameters<Kestrel["wait"]>) {
    return super.wait(this.#anew(key), options);
  }

  override async get(...[key, options]: Parameters<Kestrel["get"]>): Promise<Order> {
    return { ...(await super.get(this.#anew(key), options)), carrier: undefined };
  }
}

test("a rerun has the same receipt after the stores have forgotten that a call's first order failed", async () => {
  const { trade, fills, job } = newTrader();
  const config = { ...job({ guard }), final: true };
  const connect = (client: Kestrel) => viem(new KestrelProvider(client, config));
  const send = await connect(kestrel);
  const restored = new Restored(dev);

  await kestrel.setChain(chain.chain_id, { mode: "paused" });
  const refused = assert.rejects(send(trade(1n)), /cancelled/);
  restored.failed = await until("an order", async () => (await kestrel.list(config.job).next()).value?.key);
  await kestrel.cancel(restored.failed);
  await refused;
  await kestrel.setChain(chain.chain_id, { mode: "active" });

  const receipt = await (await send(trade(1n))).mined();
  const again = await connect(restored);
  await assert.rejects(again(trade(1n)), /cancelled/);
  const rerun = await again(trade(1n));
  assert.deepEqual([await rerun.mined(), await fills()], [receipt, 1n]);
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

for (const [name, connect] of Object.entries(libraries)) {
  test(`${name}: a rerun sees a call fail as it did, and only a retry after that runs it`, async () => {
    const { trade, fills, job } = newTrader();
    const [keyHash, trader] = trade(1n);
    const limited: Trade = [keyHash, trader, 78n, 1n, 100n];
    const runAt = async (price: bigint) => {
      await setPrice(78n, price);
      const send = await connect(new KestrelProvider(kestrel, job({ signer })));
      await assert.rejects(send(limited), /revert/);
      return { send, fallback: await (await send(trade(1n))).mined() };
    };
    const [first, second] = [await runAt(101n), await runAt(99n)];
    assert.deepEqual([second.fallback, await fills(), await fills(78n)], [first.fallback, 1n, 0n]);

    const retried = await (await second.send(limited)).mined();
    const third = await runAt(101n);
    assert.deepEqual([await (await third.send(limited)).mined(), await fills(78n)], [retried, 1n]);
  });
}

test("a rerun gets the same failed receipt for a call that was signed", async () => {
  const { trade, fills, job } = newTrader();
  const run = async () => (await viem(new KestrelProvider(kestrel, job({ signer }))))(trade(1n));
  await sim(chain, "sim_hold", { sender: signer, calls: 1 });
  const sent = await run();
  await kestrel.cancelPrefix(`${job({ signer }).job}:`);
  const failed = { succeeded: false, hash: sent.hash, logs: 0 };
  assert.deepEqual([await sent.mined(), await (await run()).mined(), await fills()], [failed, failed, 0n]);
});

test("a rerun's simulation of a call that has run passes as it did", async () => {
  const { trade, job } = newTrader();
  const [keyHash, trader] = trade(1n);
  const runAt = async (price: bigint) => {
    await setPrice(79n, price);
    const transport = custom(new KestrelProvider(kestrel, job({ signer })));
    const wallet = createWalletClient({ account: signer, transport, pollingInterval: 100 }).extend(publicActions);
    const args = [keyHash, trader, 79n, 1n, 100n] as const;
    const { request } = await wallet.simulateContract({ ...perps, functionName: "execute", args });
    return wallet.waitForTransactionReceipt({ hash: await wallet.writeContract({ ...request, chain: null }) });
  };
  assert.deepEqual(await runAt(100n), await runAt(101n));
});

const sendOf = (args: Trade) => ({
  method: "eth_sendTransaction",
  params: [{ to: chain.perps, data: encodeFunctionData({ abi: perps.abi, functionName: "execute", args }) }],
});

test("a call whose nonce was taken is neither shown as failed nor sent again until its lane resumes", async (t) => {
  const { trade, job } = newTrader();
  const run = () => new KestrelProvider(kestrel, job({ signer }));
  const first = run();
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
  t.mock.method(kestrel, "wait", async () => taken);
  const lane = t.mock.method(kestrel, "lane", async () => ({ ...lanes[0], halt: "an outside transaction" }));
  assert.equal(await first.request({ method: "eth_getTransactionReceipt", params: [handle] }), null);
  await assert.rejects(first.request(sendOf(trade(1n))), { code: -32002 });
  const rerun = run();
  for (const _ of [1, 2])
    await assert.rejects(rerun.request(sendOf(trade(1n))), { code: 4900, message: /nonce_taken/ });

  lane.mock.restore();
  for (const { request } of [first, rerun]) {
    const receipt = await request({ method: "eth_getTransactionReceipt", params: [handle] });
    assert.equal((receipt as { status: Hex } | null)?.status, "0x0", "its lane has resumed, and it is still pending");
  }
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

const digest = (...parts: unknown[]) => sha256(stringToHex(JSON.stringify(parts)));
const formerStep = (job: string, trade: Trade) =>
  digest(job, chain.chain_id, signer.toLowerCase(), chain.perps.toLowerCase(), sendOf(trade).params[0]?.data, "0", 0);

test("a rerun finds a call under the name that the last release gave it", async () => {
  const { trade, fills, job } = newTrader();
  const config = job({ signer });
  const step = formerStep(config.job, trade(1n));
  await sendAsVersion6(config.job, trade(1n));
  const sent = await (await viem(new KestrelProvider(kestrel, config)))(trade(1n));
  assert.deepEqual([sent.hash, (await sent.mined()).succeeded, await fills()], [digest(step, 0), true, 1n]);
});

test("a rerun from another sender is refused a call that was made, in any shard", async () => {
  const { trade, fills, job } = newTrader();
  const run = async (sender: Sender) => (await viem(new KestrelProvider(kestrel, job(sender))))(trade(1n));
  assert.equal(new Set(lanes.map(({ shard }) => shard)).size, 2);
  await (await run({ signer })).mined();
  for (const sender of [{ guard }, ...dev.addresses.slice(1).map((other) => ({ signer: other }))])
    await assert.rejects(run(sender), /already sent as .* by another sender/);
  await allEnded(job({ signer }).job);
  assert.equal(await fills(), 1n);
});

test("of two senders in different shards, only the first makes a call, though its order arrives last", async (t) => {
  const { trade, fills, job } = newTrader();
  const run = (from: Hex) => new KestrelProvider(kestrel, job({ signer: from })).request(sendOf(trade(1n)));
  t.mock.method(kestrel, "submit", () => Promise.reject(new UnknownOutcomeError({ cause: "delayed" })), { times: 1 });
  await assert.rejects(run(signer), { code: 4900 });
  await assert.rejects(run(other), { code: -32002 });
  await run(signer);
  await allEnded(job({ signer }).job);
  assert.equal(await fills(), 1n);
});

test("a send that was refused leaves its call to a sender in another shard", async (t) => {
  const { trade, fills, job } = newTrader();
  const run = (from: Hex) => new KestrelProvider(kestrel, job({ signer: from })).request(sendOf(trade(1n)));
  const refusal = new NotSavedError({ problem: { status: 403, code: "forbidden", detail: "not this signer" } });
  t.mock.method(kestrel, "submit", () => Promise.reject(refusal), { times: 1 });
  await assert.rejects(run(signer), { code: -32003 });
  t.mock.method(kestrel, "submit", () => Promise.reject(new UnknownOutcomeError({ cause: "delayed" })), { times: 1 });
  await assert.rejects(run(other), { code: 4900 });
  await assert.rejects(run(signer), { code: -32002 });
  await run(other);
  await allEnded(job({ signer }).job);
  assert.equal(await fills(), 1n);
});

test("a refusal lets no other shard's sender run beside a submission that is on its way", async (t) => {
  const { trade, fills, job } = newTrader();
  const run = (from: Hex) => new KestrelProvider(kestrel, job({ signer: from })).request(sendOf(trade(1n)));
  const delay = () => Promise.reject(new UnknownOutcomeError({ cause: "delayed" }));
  const late = t.mock.method(kestrel, "submit", delay, { times: 1 });
  await assert.rejects(run(signer), { code: 4900 });
  const refusal = new NotSavedError({ problem: { status: 403, code: "forbidden", detail: "not this token" } });
  t.mock.method(kestrel, "submit", () => Promise.reject(refusal), { times: 1 });
  await assert.rejects(run(signer), { code: -32003 });
  await run(other);
  await kestrel.submit(late.mock.calls[0]?.arguments[0] ?? assert.fail()).catch(String);
  await allEnded(job({ signer }).job);
  assert.equal(await fills(), 1n);
});

test("of two senders in different shards that start together, one makes the call", async () => {
  const race = async () => {
    const { trade, fills, job } = newTrader();
    const run = (from: Hex) => new KestrelProvider(kestrel, job({ signer: from })).request(sendOf(trade(1n)));
    const ends = await Promise.all(
      [signer, other].map((from) =>
        run(from).then(
          () => "sent",
          ({ code }) => code,
        ),
      ),
    );
    await allEnded(job({ signer }).job);
    assert.deepEqual([ends.sort(), await fills()], [[-32002, "sent"], 1n]);
  };
  await Promise.all(Array.from({ length: 10 }, race));
});

/** Returns a buy that needs a price of at most 100, as a send and as a simulation. */
function limitBuy(market: bigint) {
  const { trade, job } = newTrader();
  const [keyHash, trader] = trade(1n);
  const send = sendOf([keyHash, trader, market, 1n, 100n]);
  const simulate = { method: "eth_call", params: [{ ...send.params[0], from: signer }, "latest"] };
  return { send, simulate, config: job({ signer }) };
}

for (const repeats of [false, true]) {
  test(`a rerun's simulation passes if the call ran on its second send, with repeats ${repeats}`, async () => {
    const { send, simulate, config } = limitBuy(91n);
    const run = () => new KestrelProvider(kestrel, { ...config, repeats }).request;
    const [first, rerun] = [run(), run()];
    await setPrice(91n, 101n);
    await assert.rejects(first(send), { code: 3 });
    await assert.rejects(run()(simulate), { code: 3 });
    await setPrice(91n, 100n);
    const handle = await first(send);
    await allEnded(config.job);
    await setPrice(91n, 101n);
    await rerun(simulate);
    await assert.rejects(rerun(send), { code: 3 });
    await rerun(simulate);
    assert.equal(await rerun(send), handle);
  });
}

test("a simulation reports no revert while the call's order may run", async (t) => {
  const { send, simulate, config } = limitBuy(92n);
  const run = () => new KestrelProvider(kestrel, config).request;
  await setPrice(92n, 101n);
  await kestrel.setChain(chain.chain_id, { mode: "paused" });
  t.mock.method(kestrel, "wait", () => Promise.reject(new Error("the script dies")), { times: 1 });
  await assert.rejects(run()(send), { code: 4900 });
  const simulated = run()(simulate).then(() => "passed", String);
  await pause(500);
  await setPrice(92n, 100n);
  await kestrel.setChain(chain.chain_id, { mode: "active" });
  assert.equal(await simulated, "passed");
});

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

test("with repeats, a rerun meets the same calls, whenever it reads a failed receipt", async () => {
  const { trade, job } = newTrader();
  const run = () => viem(new KestrelProvider(kestrel, { ...job({ signer }), repeats: true }));
  const send = await run();
  await sim(chain, "sim_hold", { sender: signer, calls: 1 });
  await send(trade(1n));
  await kestrel.cancelPrefix(`${job({ signer }).job}:`);
  const second = await send(trade(1n));
  const again = await run();
  assert(!(await (await again(trade(1n))).mined()).succeeded);
  assert.equal((await again(trade(1n))).hash, second.hash);
});

for (const fallsBack of [true, false]) {
  const end = fallsBack ? "fails in a rerun, if the script went on" : "runs in a rerun, if the script ended there";

  test(`a call that was refused ${end}`, async (t) => {
    const { trade, job } = newTrader();
    const run = () => new KestrelProvider(kestrel, job({ signer })).request;
    const refusal = new NotSavedError({ problem: { status: 403, code: "forbidden", detail: "not allowed" } });
    t.mock.method(kestrel, "submit", () => Promise.reject(refusal), { times: 1 });
    const first = run();
    await assert.rejects(first(sendOf(trade(1n))), { code: -32003 });
    if (fallsBack) await first(sendOf(trade(2n)));
    const rerun = run()(sendOf(trade(1n)));
    await (fallsBack ? assert.rejects(rerun, { code: -32003 }) : assert.doesNotReject(rerun));
  });

  test(`a call whose estimate got an error ${end}`, async (t) => {
    const { trade, job } = newTrader();
    const endpoint = await startEndpoint(t, chain.rpc[0]);
    const run = () => ethers(new KestrelProvider(kestrel, { ...job({ signer }), rpc: endpoint.rpc }));
    const errors = ['{"error":{"code":-32000,"message":"busy"}}'];
    endpoint.relay = (response, method, reply) => response.end((method === "eth_estimateGas" && errors.pop()) || reply);
    const first = await run();
    await assert.rejects(first(trade(1n)), { code: "CALL_EXCEPTION" });
    if (fallsBack) await first(trade(2n));
    const rerun = (await run())(trade(1n));
    await (fallsBack ? assert.rejects(rerun, { code: "CALL_EXCEPTION" }) : assert.doesNotReject(rerun));
  });
}

test("each of ethers' quick tries asks for an estimate of its own", async (t) => {
  const { trade, job } = newTrader();
  const endpoint = await startEndpoint(t, chain.rpc[0]);
  let estimates = 0;
  const busy = '{"error":{"code":-32000,"message":"busy"}}';
  endpoint.relay = (response, method, reply) =>
    response.end(method === "eth_estimateGas" && ++estimates ? busy : reply);
  const send = await ethers(new KestrelProvider(kestrel, { ...job({ signer }), rpc: endpoint.rpc }));
  for (const _ of [1, 2, 3]) await assert.rejects(send(trade(1n)), { code: "CALL_EXCEPTION" });
  assert.equal(estimates, 3, "the script has seen a failure that the job has not");
});

test("a refused call fails in a rerun, if the script went on through another provider", async (t) => {
  const { trade, job } = newTrader();
  const run = () => new KestrelProvider(kestrel, job({ signer })).request(sendOf(trade(1n)));
  const refusal = new NotSavedError({ problem: { status: 403, code: "forbidden", detail: "not allowed" } });
  t.mock.method(kestrel, "submit", () => Promise.reject(refusal), { times: 1 });
  await assert.rejects(run(), { code: -32003 });
  await new KestrelProvider(kestrel, newTrader().job({ guard })).request(sendOf(trade(2n)));
  await assert.rejects(run(), { code: -32003 });
});

async function goesOnThroughAnotherClient(t: TestContext, suffix: string): Promise<void> {
  const { trade, job } = newTrader();
  const second = { ...job({ guard }), job: job({ guard }).job + suffix };
  const run = () => new KestrelProvider(kestrel, job({ signer })).request(sendOf(trade(1n)));
  const refusal = new NotSavedError({ problem: { status: 403, code: "forbidden", detail: "not allowed" } });
  t.mock.method(kestrel, "submit", () => Promise.reject(refusal), { times: 1 });
  await assert.rejects(run(), { code: -32003 });
  await new KestrelProvider(new Kestrel(dev), second).request(sendOf(trade(2n)));
  await assert.rejects(run(), Error, "it is sent as well");
}

test("so it does if that provider has another client", (t) => goesOnThroughAnotherClient(t, ""));

openBug(428, "so it does if it has another job too", /it is sent/, (t) => goesOnThroughAnotherClient(t, "-b"));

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

/** Submits a call as version 6's client does. */
async function sendAsVersion6(job: string, trade: Trade): Promise<Order> {
  const [{ to, data } = assert.fail()] = sendOf(trade).params;
  const step = formerStep(job, trade);
  const key = `${job}:${tagIn(lanes[0]?.shard ?? 0, 2)}${digest(step, 0)}`;
  return kestrel.submit({ key, oco: step.slice(2), chainId: chain.chain_id, signer, to, data });
}

test("version 6's client cannot repeat a call that this one made", async () => {
  const { trade, fills, job } = newTrader();
  const config = job({ signer });
  await new KestrelProvider(kestrel, config).request(sendOf(trade(1n)));
  await sendAsVersion6(config.job, trade(1n));
  await allEnded(config.job);
  assert.equal(await fills(), 1n);
});

test("a rerun from another sender is refused a call that version 6's client made", async () => {
  const { trade, job } = newTrader();
  await sendAsVersion6(job({ signer }).job, trade(1n));
  for (const sender of [{ guard }, ...dev.addresses.slice(1).map((from) => ({ signer: from }))])
    await assert.rejects(new KestrelProvider(kestrel, job(sender)).request(sendOf(trade(1n))), { code: -32002 });
});

openBug(301, "version 6's client cannot repeat a call that followed a failure", /it has run twice/, async () => {
  const { trade, fills, job } = newTrader();
  const config = job({ signer });
  const send = await ethers(new KestrelProvider(kestrel, config));
  await send(trade(0n)).catch(() => send(trade(1n)));
  await sendAsVersion6(config.job, trade(1n));
  await allEnded(config.job);
  assert.equal(await fills(), 1n, "it has run twice");
});

test("a simulation passes for a call that a recovery has found, which shows no attempts", async (t) => {
  const { send, simulate, config } = limitBuy(97n);
  const run = () => new KestrelProvider(kestrel, config).request;
  await setPrice(97n, 100n);
  await run()(send);
  await allEnded(config.job);
  await setPrice(97n, 101n);
  const get = kestrel.get.bind(kestrel);
  for (const method of ["get", "wait"] as const)
    t.mock.method(kestrel, method, async (key: string) => ({ ...(await get(key)), attempts: [] }));
  await run()(simulate);
});

test("a rerun's simulations fail up to the send that followed their failure, however many there are", async () => {
  const { send, simulate, config } = limitBuy(94n);
  const fallback = sendOf(newTrader().trade(1n));
  const run = () => new KestrelProvider(kestrel, config).request;
  const [first, rerun] = [run(), run()];
  await setPrice(94n, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  const handle = await first(fallback);
  await setPrice(94n, 100n);
  await first(simulate);
  for (const _ of [1, 2])
    await assert.rejects(
      rerun(simulate).then(() => rerun(send)),
      { code: 3 },
    );
  assert.equal(await rerun(fallback), handle);
  await rerun(simulate);
});

test("a simulation that failed does so in a rerun whose other sends come sooner", async () => {
  const { simulate, config } = limitBuy(95n);
  const beside = sendOf(newTrader().trade(1n));
  const run = () => new KestrelProvider(kestrel, config).request;
  const [first, rerun] = [run(), run()];
  await setPrice(95n, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await first(beside);
  await setPrice(95n, 100n);
  await rerun(beside);
  await assert.rejects(rerun(simulate), { code: 3 });
});

for (const repeats of [false, true]) {
  test(`a simulation that passed on its retry does so in a slower rerun, with repeats ${repeats}`, async () => {
    const { send, simulate, config } = limitBuy(98n);
    const run = () => new KestrelProvider(kestrel, { ...config, repeats }).request;
    const first = run();
    await setPrice(98n, 101n);
    await assert.rejects(first(simulate), { code: 3 });
    await first(sendOf(newTrader().trade(1n)));
    await setPrice(98n, 100n);
    await first(simulate);
    await first(send);
    const rerun = run();
    await rerun(simulate).catch(() => rerun(simulate));
  });
}

test("a simulation's failure is not kept if the script ended there, or polled until it passed", async () => {
  const { simulate, config } = limitBuy(96n);
  const run = () => new KestrelProvider(kestrel, config).request;
  const polling = run();
  await setPrice(96n, 101n);
  for (const request of [run(), polling]) await assert.rejects(request(simulate), { code: 3 });
  await setPrice(96n, 100n);
  await polling(simulate);
  await polling(sendOf(newTrader().trade(1n)));
  await run()(simulate);
});

/** Two providers of one new client. The second has a job of its own if `suffix` is given. */
function twoProviders(config: ProviderConfig, suffix = "") {
  const client = new Kestrel(dev);
  const { chainId, rpc, job } = config;
  const second = new KestrelProvider(client, { chainId, rpc, job: job + suffix, signer: other });
  return [new KestrelProvider(client, config).request, second.request] as const;
}

async function passesThenFails(market: bigint, suffix: string): Promise<void> {
  const { simulate, config } = limitBuy(market);
  const { trade } = newTrader();
  for (const price of [101n, 100n]) {
    const [a, b] = twoProviders(config, suffix);
    await setPrice(market, 100n);
    await assert.doesNotReject(a(simulate), "the first simulation fails");
    await b(sendOf(trade(1n)));
    await setPrice(market, price);
    await assert.rejects(a(simulate), { code: 3 });
    await b(sendOf(trade(2n)));
  }
}

test("siblings: a simulation that passed before another's send and failed after it does both in a rerun", () =>
  passesThenFails(180n, ""));

test("siblings: so it does if the other has a job of its own", () => passesThenFails(181n, "-b"));

for (const suffix of ["", "-b"]) {
  test(`siblings: a rerun's simulations fail for as many rounds as they did, with the job's suffix "${suffix}"`, async () => {
    const { simulate, config } = limitBuy(182n);
    const { trade } = newTrader();
    for (const price of [101n, 100n]) {
      const [a, b] = twoProviders(config, suffix);
      await setPrice(182n, price);
      for (const size of [1n, 2n]) {
        for (let i = 0; i < 20; i++) await assert.rejects(a(simulate), { code: 3 });
        await b(sendOf(trade(size)));
      }
      await setPrice(182n, 100n);
      await a(simulate);
    }
  });
}

/** A job's second leg dies of a refusal, and the job is run again on the same client. */
async function rerunsInProcess(t: TestContext, between: (client: Kestrel) => unknown): Promise<void> {
  const { trade, job } = newTrader();
  const client = new Kestrel(dev);
  const leg = (sender: Sender, size: bigint) => new KestrelProvider(client, job(sender)).request(sendOf(trade(size)));
  const refusal = new NotSavedError({ problem: { status: 403, code: "forbidden", detail: "not allowed" } });
  await leg({ guard }, 1n);
  t.mock.method(client, "submit", () => Promise.reject(refusal), { times: 1 });
  await assert.rejects(leg({ signer }, 2n), { code: -32003 });
  await between(client);
  await leg({ guard }, 1n);
  await assert.doesNotReject(leg({ signer }, 2n), "the refusal is kept");
}

test("siblings: a rerun on the same client finishes a job that died of a refusal", (t) => rerunsInProcess(t, () => {}));

openBug(409, "siblings: so it does after an unrelated job's send", /the refusal is kept/, (t) => {
  const { trade, job } = newTrader();
  return rerunsInProcess(t, (client) => new KestrelProvider(client, job({ guard })).request(sendOf(trade(1n))));
});

test("siblings: a job whose keys are refused stops no other job", async () => {
  const { simulate, config } = limitBuy(183n);
  const { trade, job } = newTrader();
  const client = new Kestrel(dev);
  for (const price of [100n, 101n]) {
    await setPrice(183n, price);
    await assert.rejects(new KestrelProvider(client, { ...config, job: "{desk}ETH/USD" }).request(simulate));
    await new KestrelProvider(client, job({ guard })).request(sendOf(trade(price)));
  }
});

test("a simulation that passed and then failed does both in a rerun", async () => {
  const { simulate, config } = limitBuy(184n);
  const fallback = sendOf(newTrader().trade(1n));
  for (const price of [101n, 100n]) {
    const { request } = new KestrelProvider(kestrel, config);
    await setPrice(184n, 100n);
    await assert.doesNotReject(request(simulate), "the first one fails");
    await setPrice(184n, price);
    await assert.rejects(request(simulate), { code: 3 });
    await request(fallback);
  }
});

test("a poll fails in a rerun until the send that followed it, whenever another provider's sends come", async () => {
  const { simulate, config } = limitBuy(185n);
  const { trade } = newTrader();
  const [a, b] = twoProviders(config);
  await setPrice(185n, 101n);
  for (const size of [1n, 2n]) {
    for (let i = 0; i < 20; i++) await assert.rejects(a(simulate), { code: 3 });
    await b(sendOf(trade(size)));
  }
  const fallback = await a(sendOf(trade(3n)));
  await setPrice(185n, 100n);
  const [again, beside] = twoProviders(config);
  for (const size of [1n, 2n]) await beside(sendOf(trade(size)));
  for (let i = 0; i < 45; i++) await assert.rejects(again(simulate), { code: 3 }, "the poll passes");
  assert.equal(await again(sendOf(trade(3n))), fallback);
  await again(simulate);
});

/** A script samples a limit twice, and sends the limit only if both pass. Its first run saw a failure and a pass. */
async function wavered(market: bigint) {
  const { send, simulate, config } = limitBuy(market);
  const run = () => new KestrelProvider(kestrel, config).request;
  const [first, fallback] = [run(), sendOf(newTrader().trade(1n))];
  await setPrice(market, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await setPrice(market, 100n);
  await first(simulate);
  await first(fallback);
  const rerun = run();
  for (const _ of [1, 2]) await rerun(simulate);
  return { rerun, send, fallback };
}

test("a rerun that takes another path is refused", async () => {
  const { rerun, send } = await wavered(186n);
  await assert.rejects(rerun(send), { code: -32002, message: /another path/ });
});

test("a rerun's new order waits for its other sends to meet the earlier ones", async () => {
  const { rerun, send, fallback } = await wavered(187n);
  await Promise.all([rerun(send), pause(300).then(() => rerun(fallback))]);
});

test("a rerun that sees a failure too soon makes no other call for it", async () => {
  const { simulate, config } = limitBuy(188n);
  const { trade } = newTrader();
  const run = () => new KestrelProvider(kestrel, config).request;
  const first = run();
  await setPrice(188n, 100n);
  await first(simulate);
  await setPrice(188n, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await first(sendOf(trade(1n)));
  const rerun = run();
  await assert.rejects(rerun(simulate), { code: 3 });
  await assert.rejects(rerun(sendOf(trade(2n))), { code: -32002, message: /another path/ });
});

test("a rerun may pass over a call that it finds done, also after a simulation that fails", async () => {
  const { simulate, config } = limitBuy(189n);
  const { trade, fills } = newTrader();
  await setPrice(189n, 101n);
  for (const size of [1n, 2n]) {
    const { request } = new KestrelProvider(kestrel, config);
    await assert.rejects(request(simulate), { code: 3 });
    await request(sendOf(trade(size)));
  }
  await allEnded(config.job);
  assert.equal(await fills(), 2n);
});

test("of two senders in different shards, the first makes a call though the clock has gone back since", async (t) => {
  const { trade, job } = newTrader();
  const run = (from: Hex) => new KestrelProvider(kestrel, job({ signer: from })).request(sendOf(trade(1n)));
  t.mock.method(kestrel, "submit", () => Promise.reject(new UnknownOutcomeError({ cause: "delayed" })), { times: 1 });
  await assert.rejects(run(signer), { code: 4900 });
  const cancel = kestrel.cancel.bind(kestrel);
  t.mock.method(kestrel, "cancel", async (key: string) => ({ ...(await cancel(key)), endedAt: new Date(0) }));
  await assert.rejects(run(other), { code: -32002 });
});

test("a replay leaves out a lost call that a sender in another shard has made since", async (t) => {
  const { trade, fills, job } = newTrader();
  const client = new Kestrel(dev);
  const run = (through: Kestrel, from: Hex) =>
    new KestrelProvider(through, job({ signer: from })).request(sendOf(trade(1n)));
  // The stores lose both the claim and the order.
  t.mock.method(client, "cancel", async () => ({}), { times: 1 });
  t.mock.method(client, "submit", () => run(kestrel, other), { times: 1 });
  await assert.rejects(run(client, signer), /by another sender/);
  await allEnded(job({ signer }).job);
  assert.equal(await fills(), 1n);
});

for (const repeats of [false, true]) {
  test(`a rerun makes no call in place of one that was made, and whose simulation now gets an error, with repeats ${repeats}`, async (t) => {
    const { send, simulate, config } = limitBuy(190n);
    const endpoint = await startEndpoint(t, chain.rpc[0]);
    const first = new KestrelProvider(kestrel, { ...config, repeats }).request;
    await setPrice(190n, 101n);
    await assert.rejects(first(send), { code: 3 });
    await setPrice(190n, 100n);
    await first(send);
    const { request } = new KestrelProvider(kestrel, { ...config, repeats, rpc: endpoint.rpc });
    const busy = '{"error":{"code":-32000,"message":"busy"}}';
    endpoint.relay = (response, method, reply) => response.end(method === "eth_call" ? busy : reply);
    await assert.rejects(request(simulate));
    await assert.rejects(request(sendOf(newTrader().trade(1n))), { code: -32002, message: /another path/ });
  });
}

openBug(365, "a rerun makes no call for the failure of a simulation that only ever passed", /it is sent/, async () => {
  const { simulate, config } = limitBuy(193n);
  const { trade } = newTrader();
  const runAt = async (price: bigint) => {
    await setPrice(193n, price);
    const { request } = new KestrelProvider(kestrel, config);
    const size = await request(simulate).then(
      () => 1n,
      () => 2n,
    );
    return request(sendOf(trade(size)));
  };
  const first = await runAt(100n);
  assert.equal(await runAt(101n).catch(() => first), first, "it is sent as well");
});

for (const sendsIt of [true, false]) {
  const call = sendsIt ? "that call" : "another";

  test(`a pass that led to no order does not let a later rerun add ${call} to the fallback`, async (t) => {
    const { send, simulate, config } = limitBuy(194n);
    const { trade } = newTrader();
    const run = () => new KestrelProvider(kestrel, config).request;
    const [chosen, fallback] = [sendsIt ? send : sendOf(trade(1n)), sendOf(trade(2n))];
    const first = run();
    await setPrice(194n, 101n);
    await assert.rejects(first(simulate), { code: 3 });
    await setPrice(194n, 100n);
    await first(simulate);
    t.mock.method(kestrel, "submit", () => Promise.reject(new Error("the script dies")), { times: 1 });
    await assert.rejects(first(chosen), { code: 4900 });
    const runAt = async (price: bigint) => {
      await setPrice(194n, price);
      const request = run();
      return request(
        await request(simulate).then(
          () => chosen,
          () => fallback,
        ),
      ).catch(({ code }) => code);
    };
    const sent = new Set([await runAt(101n), await runAt(100n)].filter((end) => end !== -32002));
    assert.equal(sent.size, 1, "both are sent, or neither");
    assert.match(String([...sent]), /^0x/);
  });
}

for (const message of ["header not found", "execution reverted"]) {
  test(`viem's estimate fails in a rerun, if the script went on after "${message}"`, async (t) => {
    const { trade, job } = newTrader();
    const endpoint = await startEndpoint(t, chain.rpc[0]);
    const run = async () => {
      const provider = new KestrelProvider(kestrel, { ...job({ signer }), rpc: endpoint.rpc });
      const wallet = createWalletClient({ account: signer, transport: custom(provider) }).extend(publicActions);
      await assert.rejects(wallet.estimateContractGas({ ...perps, functionName: "execute", args: trade(1n) }));
      return provider.request(sendOf(trade(2n)));
    };
    const { relay } = endpoint;
    const error = JSON.stringify({ error: { code: -32000, message } });
    endpoint.relay = (response, method, reply) => response.end(method === "eth_estimateGas" ? error : reply);
    const fallback = await run();
    endpoint.relay = relay;
    assert.equal(await run(), fallback);
  });
}

openBug(460, "a made call is simulated on a pruned node", /no longer be simulated/, async (t) => {
  const { send, simulate, config } = limitBuy(195n);
  const endpoint = await startEndpoint(t, chain.rpc[0]);
  await setPrice(195n, 100n);
  await new KestrelProvider(kestrel, config).request(send);
  const errors = ["missing trie node", "execution reverted"];
  endpoint.relay = (response, method, reply) =>
    response.end(method === "eth_call" ? JSON.stringify({ error: { code: -32000, message: errors.pop() } }) : reply);
  await new KestrelProvider(kestrel, { ...config, rpc: endpoint.rpc }).request(simulate);
});

test("with repeats, a rerun that loses a try to an endpoint's error makes no call in place of the retry", async (t) => {
  const { send, simulate, config } = limitBuy(196n);
  const endpoint = await startEndpoint(t, chain.rpc[0]);
  const run = () => new KestrelProvider(kestrel, { ...config, repeats: true, rpc: endpoint.rpc }).request;
  const [first, rerun] = [run(), run()];
  await setPrice(196n, 101n);
  await assert.rejects(first(send), { code: 3 });
  await setPrice(196n, 100n);
  await first(send);
  const busy = '{"error":{"code":-32000,"message":"busy"}}';
  endpoint.relay = (response, method, reply) => response.end(method === "eth_call" ? busy : reply);
  await assert.rejects(rerun(simulate));
  await assert.rejects(rerun(send), { code: 3 });
  await assert.rejects(rerun(sendOf(newTrader().trade(1n))), { code: -32002, message: /another path/ });
});

test("with repeats, a retry is the same call whether a failure came from its estimate or its send", async () => {
  const { send, simulate, config } = limitBuy(197n);
  const estimate = { ...simulate, method: "eth_estimateGas" };
  const run = () => new KestrelProvider(kestrel, { ...config, repeats: true }).request;
  await setPrice(197n, 101n);
  await assert.rejects(run()(estimate), { code: 3 });
  await setPrice(197n, 100n);
  // ethers makes no estimate if it has just made an equal one.
  const [cached, rerun] = [run(), run()];
  await assert.rejects(cached(send), { code: -32003 });
  const retried = await cached(send);
  await assert.rejects(rerun(estimate), { code: 3 });
  await rerun(estimate);
  assert.equal(await rerun(send), retried);
});

const anotherPath = { code: -32002, message: /another path/ };

test("a second sender of a first run is shown the chain's answer, and its call is made", async () => {
  const { simulate, config } = limitBuy(200n);
  const { trade } = newTrader();
  const first = new KestrelProvider(kestrel, config).request;
  await setPrice(200n, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await first(sendOf(trade(1n)));
  await setPrice(200n, 100n);
  await first(simulate);
  await first(sendOf(trade(2n)));
  const second = new KestrelProvider(kestrel, { ...config, signer: other, guard: undefined }).request;
  await second(simulatedBy(other, simulate));
  await second(sendOf(trade(3n)));
});

function simulatedBy(from: Hex, { method, params }: ReturnType<typeof limitBuy>["simulate"]) {
  return { method, params: [{ ...(params[0] as object), from }, "latest"] };
}

/** A limit fails, and a fallback is sent. Then another sender's rerun finds that the limit passes, and sends it. */
async function rerunsFromAnotherSender(market: bigint, begin: (config: ProviderConfig) => unknown): Promise<unknown> {
  const { send, simulate, config } = limitBuy(market);
  const first = new KestrelProvider(kestrel, config).request;
  await setPrice(market, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await first(sendOf(newTrader().trade(1n)));
  await setPrice(market, 100n);
  begin(config);
  const { request } = new KestrelProvider(kestrel, { ...config, signer: other, guard: undefined });
  await request(simulatedBy(other, simulate));
  return request(send);
}

test("a rerun from another sender makes no call in place of the first one's fallback", () =>
  assert.rejects(
    rerunsFromAnotherSender(201n, (config) => new KestrelProvider(kestrel, config)),
    anotherPath,
  ));

openBug(495, "nor does one in the first run's process", /rejection: it is sent/, () =>
  assert.rejects(
    rerunsFromAnotherSender(202n, () => {}),
    anotherPath,
    "it is sent as well",
  ),
);

/** A job sees a failure through a client with other URLs, which then stops answering. The job starts anew from another sender. */
async function movesOn(t: TestContext, market: bigint, fallsBack: boolean): Promise<void> {
  const { simulate, config } = limitBuy(market);
  const { trade } = newTrader();
  const gone = new Kestrel({ ...dev, api: dev.api.map((url) => `${url}/`) });
  const { request } = new KestrelProvider(gone, config);
  await setPrice(market, 101n);
  await assert.rejects(request(simulate), { code: 3 });
  if (fallsBack) await request(sendOf(trade(1n)));
  for (const method of ["get", "cancel"] as const)
    t.mock.method(gone, method, () => Promise.reject(new Error("the cluster is gone")));
  await new KestrelProvider(kestrel, { ...config, signer: other, guard: undefined }).request(sendOf(trade(2n)));
}

test("a job's new order does not need another cluster on which that name was used", (t) => movesOn(t, 203n, true));

openBug(496, "nor does it if the work there ended with a failure", /is gone/, (t) => movesOn(t, 204n, false));

/** A limit's simulation fails `polls` times, and passes after a hedge. Returns a rerun, which has not begun. */
async function hedged(market: bigint, polls: number) {
  const { send, simulate, config } = limitBuy(market);
  const [first, hedge] = [new KestrelProvider(kestrel, config).request, sendOf(newTrader().trade(1n))];
  await setPrice(market, 101n);
  for (let i = 0; i < polls; i++) await assert.rejects(first(simulate), { code: 3 });
  await first(hedge);
  await setPrice(market, 100n);
  await first(simulate);
  await first(send);
  return async (again: number) => {
    const { request } = new KestrelProvider(kestrel, config);
    for (let i = 0; i < again; i++) await assert.rejects(request(simulate), { code: 3 }, "the poll passes");
    for (const asked of [hedge, simulate, send]) await request(asked);
  };
}

for (const polls of [2, 6]) {
  test(`a poll that failed 4 times ends with the send that followed it, in a rerun that polls ${polls} times`, async () =>
    (await hedged(205n, 4))(polls));
}

openBug(497, "so does a poll that failed once", /the poll passes/, async () => (await hedged(206n, 1))(2));

test("with repeats, a rerun does not make a slice that was skipped, and bought by another call", async () => {
  const { send, simulate, config } = limitBuy(207n);
  const run = () => new KestrelProvider(kestrel, { ...config, repeats: true }).request;
  const first = run();
  await setPrice(207n, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await setPrice(207n, 100n);
  for (const asked of [simulate, send, sendOf(newTrader().trade(1n))]) await first(asked);
  const rerun = run();
  for (const asked of [simulate, send, simulate]) await rerun(asked);
  await assert.rejects(rerun(send), anotherPath);
});

test("a rerun makes no call for the failure of a probe that had failed and then passed", async () => {
  const { simulate, config } = limitBuy(208n);
  const { trade } = newTrader();
  const first = new KestrelProvider(kestrel, config).request;
  await setPrice(208n, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await setPrice(208n, 100n);
  for (const asked of [simulate, sendOf(trade(1n))]) await first(asked);
  await setPrice(208n, 101n);
  const rerun = new KestrelProvider(kestrel, config).request;
  await assert.rejects(rerun(simulate), { code: 3 });
  await assert.rejects(rerun(sendOf(trade(2n))), anotherPath);
});

test("with repeats, a rerun whose flows share a failed estimate makes no call for the one left over", async () => {
  const { send, simulate, config } = limitBuy(209n);
  const [estimate, fallback] = [{ ...simulate, method: "eth_estimateGas" }, sendOf(newTrader().trade(1n))];
  const run = () => new KestrelProvider(kestrel, { ...config, repeats: true }).request;
  const first = run();
  await setPrice(209n, 101n);
  for (const _ of [1, 2]) {
    await assert.rejects(first(estimate), { code: 3 });
    await first(fallback);
  }
  await setPrice(209n, 100n);
  await first(send);
  const rerun = run();
  await assert.rejects(rerun(estimate), { code: 3 }); // ethers gives this answer to both flows.
  for (const _ of [1, 2]) await rerun(fallback);
  await assert.rejects(rerun(estimate), { code: 3 });
  await assert.rejects(rerun(fallback), anotherPath);
});

test("with repeats, an estimate's failure is kept though an equal send has taken its step meanwhile", async (t) => {
  const { send, simulate, config } = limitBuy(210n);
  const endpoint = await startEndpoint(t, chain.rpc[0]);
  const run = () => new KestrelProvider(kestrel, { ...config, repeats: true, rpc: endpoint.rpc }).request;
  await setPrice(210n, 100n);
  let saving = false;
  const reverted = '{"error":{"code":3,"message":"execution reverted"}}';
  endpoint.relay = async (response, method, reply) =>
    response.end(method === "eth_estimateGas" && (await until("the send", () => saving)) ? reverted : reply);
  const first = run();
  const failed = assert.rejects(first({ ...simulate, method: "eth_estimateGas" }), { code: 3 });
  const submit = kestrel.submit.bind(kestrel);
  const afterTheEstimate = async (order: NewOrder) => {
    saving = true;
    await failed;
    return submit(order);
  };
  t.mock.method(kestrel, "submit", afterTheEstimate, { times: 1 });
  await first(send);
  const rerun = run();
  await rerun(send);
  await assert.rejects(rerun(send), { code: -32003 });
});

test("with repeats, a rerun whose flows simulate one slice together does not make the one that had failed", async () => {
  const { send, simulate, config } = limitBuy(211n);
  const run = () => new KestrelProvider(kestrel, { ...config, repeats: true }).request;
  const first = run();
  await setPrice(211n, 100n);
  for (const asked of [simulate, send]) await first(asked);
  await allEnded(config.job);
  await setPrice(211n, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await first(sendOf(newTrader().trade(1n)));
  await setPrice(211n, 100n);
  const rerun = run();
  for (const asked of [simulate, simulate, send]) await rerun(asked);
  await assert.rejects(rerun(send), anotherPath);
});

openBug(501, "a rerun in doubt must repeat a send from before the first failure", /it trades again/, async () => {
  const { simulate, config } = limitBuy(212n);
  const { trade } = newTrader();
  const [first, hedge] = [new KestrelProvider(kestrel, config).request, sendOf(trade(2n))];
  await setPrice(212n, 100n);
  for (const asked of [simulate, sendOf(trade(1n))]) await first(asked);
  await setPrice(212n, 101n);
  await assert.rejects(first(simulate), { code: 3 });
  await first(hedge);
  const rerun = new KestrelProvider(kestrel, config).request;
  for (const _ of [1, 2]) await assert.rejects(rerun(simulate), { code: 3 });
  await rerun(hedge);
  await assert.rejects(rerun(sendOf(trade(3n))), anotherPath, "it trades again");
});

openBug(502, "a rerun's poll ends though the script skips the send that followed it", /it still reverts/, async () => {
  const { send, simulate, config } = limitBuy(213n);
  const first = new KestrelProvider(kestrel, config).request;
  await setPrice(213n, 101n);
  for (const _ of [1, 2]) await assert.rejects(first(simulate), { code: 3 });
  await first(sendOf(newTrader().trade(1n)));
  await setPrice(213n, 100n);
  for (const asked of [simulate, send]) await first(asked);
  const rerun = new KestrelProvider(kestrel, config).request;
  for (const _ of [1, 2, 3]) await rerun(simulate).catch(() => {});
  await pause(11_000); // A rerun waits 10 s for the script's other sends.
  await rerun(simulate).catch(({ code }) => assert.notEqual(code, 3, "it still reverts"));
});
