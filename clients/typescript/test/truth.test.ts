// A script hears only the truth about its own call, whatever its endpoint says, and beside other runs and reorgs.
import assert from "node:assert/strict";
import { describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createWalletClient, custom, encodeFunctionData, type Hex, publicActions, sha256, stringToHex } from "viem";
import {
  type Eip1193Provider,
  Kestrel,
  KestrelProvider,
  NotSavedError,
  type Order,
  StepFailedError,
  UnknownOutcomeError,
} from "../src/index.ts";
import { type Desk, type From, newDesk, setPrice } from "./desk.ts";
import { rpcOf, sim, startDevnet, until } from "./devnet.ts";
import { abi, startEndpoint, viem } from "./players.ts";

const dev = await startDevnet("--guard");
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;
const [signer, guard] = [{ signer: dev.addresses[0] }, { guard: chain.guard ?? assert.fail() }];
const lost = () => Promise.reject(new UnknownOutcomeError({ cause: "the answer was lost" }));
const willNotRun = (error: unknown) => [3, -32003].includes((error as { code: number }).code);

/** The codes that real endpoints give for quotas, sizes and their own faults, and each of the provider's. */
const endpointCodes = [-32000, -32002, -32003, -32005, -32601, -32603, 4100, 4200, 4900, 4901];

/** A provider whose endpoint gives the error that `spoil` returns, if any. */
async function behind(t: TestContext, desk: Desk, from: From, spoil: (method: string) => unknown, client = kestrel) {
  const endpoint = await startEndpoint(t, chain.rpc[0]);
  endpoint.relay = (response, method, reply) => {
    const error = spoil(method);
    response.end(error ? JSON.stringify({ error }) : reply);
  };
  return new KestrelProvider(client, { chainId: chain.chain_id, rpc: endpoint.rpc, job: desk.job, ...from });
}

/** Simulates a buy and then sends it, as viem's scripts do. */
const rehearsed = (desk: Desk, name: string) => async (via: Eip1193Provider) => {
  const wallet = createWalletClient({ transport: custom(via, { retryCount: 0 }) }).extend(publicActions);
  const [account] = await wallet.getAddresses();
  await wallet.simulateContract({
    address: chain.perps,
    abi,
    functionName: "execute",
    args: desk.trade(name),
    account,
  });
  return desk.buy(name)(via);
};

describe("an endpoint's errors", { concurrency: true }, () => {
  for (const code of endpointCodes)
    test(`${code} fails no step, and is no revert`, async (t) => {
      const desk = await newDesk(chain);
      let spoilt = "eth_call";
      const provider = await behind(t, desk, signer, (method) => method === spoilt && { code, message: "limit" });
      const library = await viem(provider, chain.perps);
      await assert.rejects(rehearsed(desk, "a")(provider), (error) => library.revertOf(error) === undefined);
      await assert.rejects(provider.step("a", rehearsed(desk, "a")), { name: "ProviderError", code: 4900 });
      spoilt = "eth_blockNumber";
      await assert.rejects(provider.step("a", rehearsed(desk, "a")), (error) => !willNotRun(error));
      assert.deepEqual(await desk.trades(kestrel), ["a"]);
    });

  test("only a method that runs a call can revert", async (t) => {
    const desk = await newDesk(chain);
    const error = { code: 3, message: "the plan was reverted to the free tier" };
    const provider = await behind(t, desk, signer, (method) => method === "eth_gasPrice" && error);
    await assert.rejects(
      provider.step("a", ({ request }) => request({ method: "eth_gasPrice" })),
      { name: "ProviderError", code: 4900 },
    );
  });
});

describe("a call that may be saved", { concurrency: true }, () => {
  test("is not said to fail while a step's function runs", async (t) => {
    const [desk, client] = [await newDesk(chain), new Kestrel(dev)];
    const provider = desk.run(client, signer);
    t.mock.method(client, "submit", (...args: Parameters<Kestrel["submit"]>) => kestrel.submit(...args).then(lost), {
      times: 1,
    });
    await assert.rejects(desk.buy("a")(provider), { code: 4900 });
    let retried: unknown;
    await provider.step("b", async (via) => {
      retried = await desk
        .buy("a")(provider)
        .catch(({ code }) => code);
      await desk.buy("b")(via);
    });
    assert.equal(retried, 4900);
    await desk.buy("a")(provider);
    assert.deepEqual((await desk.trades(kestrel)).sort(), ["a", "b"]);
  });

  test("is not said to fail when a function's retry is refused", async (t) => {
    const [desk, client] = [await newDesk(chain), new Kestrel(dev)];
    const refusal = new NotSavedError({ problem: { status: 403, code: "forbidden" } });
    const answers = [lost, () => Promise.reject(refusal)];
    t.mock.method(client, "submit", (...args: Parameters<Kestrel["submit"]>) =>
      kestrel.submit(...args).then(answers.shift()),
    );
    const heard: unknown[] = [];
    await desk.run(client, signer).step("a", async (via) => {
      for (const _ of ["first", "retry"])
        await desk
          .buy("a")(via)
          .catch(({ code }) => heard.push(code));
    });
    assert.deepEqual([heard, await desk.trades(kestrel)], [[4900], ["a"]]);
  });

  test("ends only one try if another run's failure cancels it", async (t) => {
    const [desk, client] = [await newDesk(dev.chains[1] ?? assert.fail()), new Kestrel(dev)];
    const { chain_id } = dev.chains[1] ?? assert.fail();
    await kestrel.setChain(chain_id, { mode: "draining" });
    let other: Promise<Order> | undefined;
    t.mock.method(client, "cancel", async (key: string) => {
      if (other || !key.includes("step-")) return kestrel.cancel(key);
      other = desk.run(kestrel, signer).step("a", desk.buy("a"), { tries: 2 });
      await until("the other run's order", () => kestrel.get(key).catch(() => undefined));
      return kestrel.cancel(key).finally(() => kestrel.setChain(chain_id, { mode: "active" }));
    });
    await desk.run(client, signer).step("a", (via) => other && desk.buy("a")(via), { tries: 2 });
    await other;
    assert.deepEqual(await desk.trades(kestrel), ["a"]);
  });
});

test("a run that died as it saved a failure does not undo a later cancellation", async (t) => {
  const paused = dev.chains[2] ?? assert.fail();
  const [desk, client] = [await newDesk(paused), new Kestrel(dev)];
  t.mock.method(client, "cancel", (key: string) => (key.includes("step-") ? lost() : kestrel.cancel(key)));
  await assert.rejects(
    desk.run(client, signer).step("a", () => {}),
    { code: 4900 },
  );
  await kestrel.setChain(paused.chain_id, { mode: "draining" });
  const step = desk.run(kestrel, signer).step("a", desk.buy("a"), { tries: 2 });
  const ended = assert.rejects(step, { name: "StepFailedError", message: /cancelled/ });
  const queued = async () => (await kestrel.list(`${desk.job}:`, { state: "queued" }).next()).value;
  await kestrel.cancel((await until("its order", queued)).key);
  await kestrel.setChain(paused.chain_id, { mode: "active" });
  await ended;
});

test("a step whose signed order is cancelled has no further try, though its call reverts", async (t) => {
  const halted = dev.chains[2] ?? assert.fail();
  const desk = await newDesk(halted);
  await sim(halted, "sim_setFaults", { halt_inclusion: true });
  t.after(() => sim(halted, "sim_heal"));
  await setPrice(halted, 0n, 100n);
  const step = desk.run(kestrel, signer).step("a", desk.buy("a", 1n, 100n), { tries: 2 });
  const ended = assert.rejects(step, (error: StepFailedError) => error.order.cancelledBy !== undefined);
  const sent = async () => (await kestrel.list(`${desk.job}:`, { state: "sent" }).next()).value;
  const { key } = await until("its order", sent);
  await setPrice(halted, 0n, 101n);
  await sim(halted, "sim_setFaults", { halt: true });
  await until("its revert", async () => {
    await sim(halted, "sim_mine", 1);
    return (await kestrel.wait(key, { state: "included", signal: AbortSignal.timeout(3000) }).catch(() => {}))?.outcome;
  });
  await kestrel.cancel(key);
  await sim(halted, "sim_heal");
  await ended;
  assert.equal((await kestrel.get(key)).failure?.reason, "reverted");
});

test("a name is refused wherever a mistyped value stands in it", async () => {
  const provider = (await newDesk(chain)).run(kestrel, signer);
  for (const name of ["pay_undefined", "payundefined", "7null", "NaN_2"])
    await assert.rejects(
      provider.step(name, () => assert.fail()),
      /mistyped/,
    );
});

/** Returns a draw from 0 up to 1, which only the seed and the count of earlier draws decide. */
function drawsOf(seed: string): () => number {
  let count = 0;
  return () => Number.parseInt(sha256(stringToHex(`${seed}/${count++}`)).slice(2, 10), 16) / 2 ** 32;
}

/** A run in which any reply may be lost, late or an error. */
async function troubledRun(t: TestContext, desk: Desk, from: From, draw: () => number): Promise<KestrelProvider> {
  const client = new Kestrel(dev);
  for (const method of ["submit", "cancel", "get"] as const) {
    const real = kestrel[method].bind(kestrel) as (...args: unknown[]) => Promise<Order>;
    t.mock.method(client, method, async (...args: unknown[]) => {
      const [fate, answer] = [draw(), sleep(draw() < 0.2 ? 300 : 0).then(() => real(...args))];
      if (fate > 0.1) return answer;
      const ended = answer.catch(() => {});
      return fate < 0.05 ? lost() : ended.then(lost);
    });
  }
  const code = () => endpointCodes[Math.floor(draw() * endpointCodes.length)];
  return behind(t, desk, from, () => draw() < 0.25 && { code: code(), message: "limit reached" }, client);
}

/** Does as the manual says: it makes the same call again, unless it hears that this will not run. */
async function insist(call: () => Promise<unknown>, instead: () => Promise<unknown>): Promise<unknown> {
  const failed = await until("a verdict", () =>
    call().then(
      () => "no",
      (error) => (error instanceof StepFailedError || willNotRun(error) ? "yes" : undefined),
    ),
  );
  return failed === "yes" && insist(instead, assert.fail);
}

test("no seeded script of sound calls makes a fallback, or any call twice", { concurrency: true }, async (t) => {
  const play = async (seed: number) => {
    const [desk, from] = [await newDesk(chain), seed % 2 ? signer : guard];
    const first = await troubledRun(t, desk, from, drawsOf(`first ${seed}`));
    const second = await troubledRun(t, desk, from, drawsOf(`second ${seed}`));
    const step = (run: KestrelProvider) =>
      insist(
        () => run.step("limit", rehearsed(desk, "limit")),
        () => run.step("market", desk.buy("market")),
      );
    await Promise.all([step(first), step(second)]);
    assert.deepEqual(await desk.trades(kestrel), ["limit"], `seed ${seed}`);
  };
  await Promise.all(Array.from({ length: 24 }, (_, seed) => play(seed)));
});

describe("after a reorg has failed a call that the script saw succeed", () => {
  const market = 5n;
  const undone = { name: "ProviderError", code: 4900, message: /a reorg has failed \S+step-buy/ };

  /** Mines a block whenever a transaction waits, and no other, until a call has succeeded. */
  async function mining(call: Promise<Order>): Promise<Order> {
    const waits = async (address: Hex) => {
      const count = (blockTag: "pending" | "latest") => rpcOf(chain).getTransactionCount({ address, blockTag });
      return (await count("pending")) > (await count("latest"));
    };
    for (;;) {
      const order = await Promise.race([call, sleep(100)]);
      if (order) return order;
      if ((await Promise.all(dev.addresses.map(waits))).includes(true)) await sim(chain, "sim_mine", 1);
    }
  }

  /** Mines a buy with a limit by hand. It returns the reorg that puts a rise of the price before that buy. */
  async function bought(buy: () => Promise<Order>): Promise<() => Promise<void>> {
    await setPrice(chain, market, 100n);
    await sim(chain, "sim_setFaults", { halt: true });
    const { key, blockNumber } = await mining(buy());
    return async () => {
      const depth = Number((await rpcOf(chain).getBlockNumber({ cacheTime: 0 })) + 1n - (blockNumber ?? 0n));
      const data = encodeFunctionData({ abi, functionName: "setPrice", args: [market, 101n] });
      await sim(chain, "sim_reorg", { depth, first: [{ to: chain.perps, data }] });
      await sim(chain, "sim_setFaults", {});
      assert.equal((await kestrel.wait(key)).state, "failed");
    };
  }

  for (const [name, from] of Object.entries({ signer, guard }))
    test(`no try of a later step runs, nor its fallback, until the script has heard of it: ${name}`, async () => {
      const desk = await newDesk(chain, market);
      const provider = desk.run(kestrel, from);
      const reorg = await bought(() => provider.step("buy", desk.buy("buy", 1n, 100n)));
      await reorg();
      await assert.rejects(provider.step("sell", desk.buy("sell", -1n), { tries: 2 }), undone);
      await assert.rejects(provider.step("fallback", desk.buy("fallback", -1n)), undone);
      await provider.step("buy", desk.buy("buy"), { tries: 2 });
      await provider.step("sell", desk.buy("sell", -1n));
      assert.deepEqual(await desk.trades(kestrel), ["buy", "sell"]);
    });

  for (const [name, from] of Object.entries({ signer, guard }))
    test(`a newer success does not hide it: ${name}`, async () => {
      const desk = await newDesk(chain, market);
      const provider = desk.run(kestrel, from);
      // Under the guard "buy" fails with the step before it, which is then made again. From a signer, a later step stands.
      const [first, second] = name === "guard" ? ["open", "buy"] : ["buy", "other"];
      const reorg = await bought(() => provider.step(`${first}`, desk.buy(`${first}`, 1n, 100n)));
      await mining(provider.step(`${second}`, desk.buy(`${second}`)));
      await reorg();
      if (name === "guard") await provider.step("open", desk.buy("open"), { tries: 2 });
      await assert.rejects(provider.step("sell", desk.buy("sell", -1n)), undone);
    });

  test("a step that two reorgs have failed holds back later calls until it is made again, and no longer", async () => {
    const desk = await newDesk(chain, market);
    const provider = desk.run(kestrel, guard);
    const buy = (limit?: bigint) => provider.step("buy", desk.buy("buy", 1n, limit), { tries: 3 });
    const hedge = () => provider.step("hedge", desk.buy("hedge"), { tries: 2 });
    const first = await bought(() => buy(100n));
    await mining(hedge());
    await first();
    const second = await bought(() => buy(100n));
    await second();
    await assert.rejects(hedge(), undone);
    await buy();
    await hedge();
    assert.deepEqual(await desk.trades(kestrel), ["buy", "hedge"]);
  });

  test("no later guarded send runs until the script has read the failure", async () => {
    const desk = await newDesk(chain, market);
    const provider = desk.run(kestrel, guard);
    let handle: Hex = "0x";
    const receipt = () =>
      until("a receipt", () => provider.request({ method: "eth_getTransactionReceipt", params: [handle] }));
    const reorg = await bought(async () => {
      handle = await desk.buy("buy", 1n, 100n)(provider);
      await receipt();
      return (await provider.order(handle)) ?? assert.fail();
    });
    await reorg();
    for (const _ of ["first", "retry"]) await assert.rejects(desk.buy("sell", -1n)(provider), /a reorg has failed/);
    await receipt();
    await desk.buy("other")(provider);
    assert.deepEqual(await desk.trades(kestrel), ["other"]);
  });
});
