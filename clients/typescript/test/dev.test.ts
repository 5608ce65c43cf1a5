// The client, and viem on its own, against a real cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  createWalletClient,
  encodeFunctionData,
  http,
  keccak256,
  parseAbi,
  parseEther,
  parseEventLogs,
  stringToHex,
  toHex,
} from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { ConflictError, Kestrel, KestrelError, type NewOrder, NotSavedError } from "../src/index.ts";
import { buy, rpcOf, sim, startDevnet, until } from "./devnet.ts";

const dev = await startDevnet();
const kestrel = new Kestrel(dev);
// A hedged try that is still open would rightly turn a refusal into "unknown".
const unhedged = new Kestrel({ ...dev, hedgeAfterMs: 60_000 });
const [chain] = dev.chains;

const order = (key: string) => buy(key, chain);
const resting = (key: string): NewOrder => ({
  ...order(key),
  notBefore: new Date("2100-01-01"),
  expiresAt: new Date("2100-01-02"),
});
const fails = (kind: typeof KestrelError, code: string) => (error: unknown) =>
  error instanceof kind && error.problem?.code === code;

test("an order confirms, and agrees with viem's receipt", async () => {
  const key = "{a}odd ?#%+&key";
  await kestrel.submit(order(key));
  const done = await kestrel.wait(key);
  assert(done.state === "confirmed" && done.txHash && done.endedAt instanceof Date);
  const receipt = await rpcOf(chain).getTransactionReceipt({ hash: done.txHash });
  assert.deepEqual(
    [done.blockNumber, done.gasUsed, done.feePaid, done.signer?.toLowerCase()],
    [receipt.blockNumber, receipt.gasUsed, receipt.gasUsed * receipt.effectiveGasPrice, receipt.from],
  );
  const logs = receipt.logs.map(({ address, topics, data, logIndex }) => ({ address, topics, data, logIndex }));
  assert.equal(logs.length, 1);
  assert.deepEqual(await kestrel.get(key, { include: "logs" }), { ...done, logs });
  assert.deepEqual(await kestrel.transaction(done.txHash), done);

  assert.deepEqual(await kestrel.submit(order(key)), done);
  await assert.rejects(kestrel.submit({ ...order(key), gasLimit: 99_000n }), fails(ConflictError, "conflict"));
  await assert.rejects(
    kestrel.cancel(key),
    (error) => error instanceof ConflictError && error.problem?.order?.key === key,
  );
});

test("every field comes back as it was sent", async () => {
  const probe = { to: chain.perps, data: "0x01020304", word: 1 } as const;
  const full: NewOrder = {
    ...resting("{b}full"),
    gasLimit: 120_000n,
    maxFee: 2n ** 60n + 1n,
    minBlock: 1n,
    preconditions: [
      { ...probe, op: "gt", signed: true, value: -5n },
      { ...probe, op: "gte", signed: true, value: -(2n ** 255n) },
    ],
    trigger: { ...probe, op: "lt", signed: false, value: 2n ** 256n - 1n },
    simulate: false,
    exclusive: true,
    oco: "exit",
    priority: "urgent",
    rearm: 3,
    revision: 3,
  };
  await kestrel.submit(full);
  const saved = await kestrel.get(full.key);
  assert.deepEqual({ ...saved, ...full }, saved);
  const revision = 2n ** 64n - 1n;
  assert.equal((await kestrel.submit({ ...full, revision })).revision, revision);
});

test("refusals name their cause", async () => {
  const misspelt = { ...order("misspelt"), precondition: [] };
  await assert.rejects(unhedged.submit(misspelt), fails(NotSavedError, "unknown_field"));
  await assert.rejects(unhedged.submit({ ...order("misspelt"), chainId: 5 }), fails(NotSavedError, "unknown_chain"));
  await assert.rejects(kestrel.get("misspelt"), fails(KestrelError, "not_found"));
  await assert.rejects(new Kestrel({ ...dev, token: "wrong" }).events().next(), fails(KestrelError, "unauthorized"));
});

test("a key cancelled in advance never runs", async () => {
  assert.equal((await kestrel.cancel("late")).failure?.reason, "cancelled");
  await assert.rejects(kestrel.submit(order("late")), fails(ConflictError, "cancelled"));
});

test("a batch of more than one request is saved, listed and cancelled by prefix", async () => {
  const keys = Array.from({ length: 2500 }, (_, i) => `many+${String(i).padStart(4, "0")}`);
  await kestrel.cancel("barred");
  const results = await kestrel.submitBatch([...keys, "barred"].map(resting));
  assert(results.pop()?.error instanceof ConflictError);
  assert.deepEqual(
    results.map((result) => result.order?.key),
    keys,
  );

  const listed: string[] = [];
  for await (const { key } of kestrel.list("many+")) listed.push(key);
  assert.deepEqual(listed, keys);

  assert.deepEqual(await unhedged.cancelPrefix("many+"), { cancelled: keys.length, mayExecute: 0, confirmed: 0 });
  assert((await kestrel.list("many+").next()).done);
});

test("failed orders are listed by their reason, and events followed by a prefix", async () => {
  for (const key of ["{c}first", "{d}other", "{c}second"]) await kestrel.cancel(key);
  const listed: string[] = [];
  for await (const { key } of kestrel.list("{c}", { reason: "cancelled" })) listed.push(key);
  assert.deepEqual(listed, ["{c}second", "{c}first"]);
  const streamed: string[] = [];
  for await (const { key } of kestrel.events({ cursor: "oldest", prefix: "{c}" })) if (streamed.push(key) === 2) break;
  assert.deepEqual(streamed, ["{c}first", "{c}second"]);
});

test("the event stream resumes from a cursor", async () => {
  const next = async (cursor: string) => {
    for await (const event of kestrel.events({ cursor })) if (event.key === "streamed") return event;
    assert.fail("the stream ended");
  };
  await kestrel.submit(order("streamed"));
  const states: string[] = [];
  for (let cursor = "oldest"; !states.includes("confirmed"); ) {
    const event = await next(cursor);
    states.push(event.state);
    cursor = event.cursor;
  }
  assert.deepEqual(states, ["queued", "sent", "included", "confirmed"]);
});

// Stores its first argument, logs it under the topic below, and returns the stored value to any call without one.
const abi = parseAbi(["function set(uint256)", "function get() view returns (uint256)", "event Set(uint256 value)"]);
const topic = keccak256(stringToHex("Set(uint256)")).slice(2);
const runtime = `36600410600f575f545f5260205ff35b600435805f555f527f${topic}60205fa100`;
const bytecode = `0x60${(runtime.length / 2).toString(16)}8060095f395ff3${runtime}` as const;

for (const target of dev.chains) {
  test(`an unmodified viem client deploys, calls and reads receipts on chain ${target.chain_id}`, async () => {
    const account = privateKeyToAccount(generatePrivateKey());
    const wallet = createWalletClient({ account, transport: http(target.rpc[0]) });
    const rpc = rpcOf(target);
    await sim(target, "sim_setBalance", account.address, toHex(parseEther("1")));

    const deployed = await rpc.waitForTransactionReceipt({
      hash: await wallet.deployContract({ abi, bytecode, chain: null }),
    });
    const address = deployed.contractAddress;
    assert(address);
    const hash = await wallet.writeContract({ address, abi, functionName: "set", args: [42n], chain: null });
    const receipt = await rpc.waitForTransactionReceipt({ hash, confirmations: 2 });

    assert.equal(receipt.status, "success");
    assert.equal(parseEventLogs({ abi, logs: receipt.logs })[0]?.args.value, 42n);
    assert.equal(await rpc.readContract({ address, abi, functionName: "get" }), 42n);
    assert.equal(
      (await rpc.getTransaction({ hash })).input,
      encodeFunctionData({ abi, functionName: "set", args: [42n] }),
    );
    assert.equal((await rpc.getContractEvents({ address, abi, fromBlock: deployed.blockNumber })).length, 1);
  });
}

test("a change of settings carries a version, and an old one is a conflict", async () => {
  const before = await kestrel.chain(9003);
  const paused = await kestrel.setChain(9003, { mode: "paused", feeCeiling: 50_000_000_000n });
  assert.deepEqual([paused.mode, paused.feeCeiling], ["paused", 50_000_000_000n]);
  assert.equal((await kestrel.status()).health, "degraded");
  const resume = { mode: "active", feeCeiling: 0n } as const;
  await assert.rejects(kestrel.setChain(9003, { ...resume, settingsVersion: before.settingsVersion }), ConflictError);
  assert.equal((await kestrel.setChain(9003, { ...resume, settingsVersion: paused.settingsVersion })).mode, "active");
});

test("a suspension keeps an order unsigned, and its lift cancels what would have gone", async () => {
  const suspension = { name: "held", chainId: chain.chain_id, prefix: "suspended-" };
  await assert.rejects(kestrel.suspend(suspension), NotSavedError);
  await kestrel.suspend({ ...suspension, ahead: true });
  await kestrel.submit(buy("suspended-1", chain));
  const held = await until("its pass", async () => (await kestrel.suspensions()).find((s) => s.stopped?.passed === 1));
  assert.deepEqual(await kestrel.lift(held, "cancel"), []);
  const { failure, wouldHaveGone } = await kestrel.wait("suspended-1");
  assert.deepEqual([failure?.reason, typeof wouldHaveGone?.blockNumber], ["cancelled", "bigint"]);
  const [again] = await kestrel.suspend({ ...suspension, ahead: true }); // The lift has moved the position.
  assert.deepEqual(await kestrel.lift(again ?? assert.fail(), "release"), []);
});
