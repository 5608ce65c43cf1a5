// A job runs once, and its steps have at most one effect each, on a real cluster with two shards.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { describe, test } from "node:test";
import { createPublicClient, custom, encodeFunctionData, type Hex, sha256, stringToHex } from "viem";
import {
  type Eip1193Provider,
  type JobHasRunError,
  Kestrel,
  KestrelProvider,
  StepFailedError,
  UnknownOutcomeError,
} from "../src/index.ts";
import { tagIn } from "../src/shards.ts";
import { type Desk, newDesk, setPrice, views } from "./desk.ts";
import { run, startDevnet, until } from "./devnet.ts";
import { abi, ethers, viem } from "./players.ts";

const dev = await startDevnet("--guard", "--shards", "2");
const kestrel = new Kestrel(dev);
const [chain, otherChain = assert.fail()] = dev.chains;
const json = { "content-type": "application/json" };
const lanes = (await kestrel.lanes()).filter(({ chainId }) => Number(chainId) === chain.chain_id);
const signerOf = (shard: number) => ({ signer: lanes.find((lane) => lane.shard === shard)?.signer ?? assert.fail() });
const [signer, other, guard] = [signerOf(0), signerOf(1), { guard: chain.guard ?? assert.fail() }];
const tag = tagIn(0, 2);

const tagged = (market = 0n) => newDesk(chain, market, tag);
const hasRun = { name: "JobHasRunError", code: -32002 };
const failed = { name: "StepFailedError" };
const notRun = () => assert.fail("the function has run");
const lost = () => Promise.reject(new UnknownOutcomeError({ cause: "the answer was lost" }));
const digest = (...parts: unknown[]) => sha256(stringToHex(JSON.stringify(parts)));

/** The key and the set that version 7's client gives to a first call. */
function asVersion7({ job, call }: Desk, name: string) {
  const step = digest(job, chain.chain_id, null, chain.perps.toLowerCase(), call(name).data, "0", 0);
  return { key: `${job}:${job.includes("{") ? "" : tagIn(1, 2)}${digest(step, 0)}`, oco: step.slice(2) };
}

describe("unnamed calls", { concurrency: true }, () => {
  test("a second run makes none, from any sender or shard, and its error lists the first run's", async () => {
    const desk = await newDesk(chain);
    const first = desk.run(kestrel, other);
    await assert.rejects(desk.buy("zero", 0n)(first), { code: 3 });
    const handle = await desk.buy("a")(first);
    assert.equal((await first.order(handle))?.key, asVersion7(desk, "a").key);
    for (const from of [other, signer, guard])
      for (const name of ["a", "b"])
        await assert.rejects(desk.buy(name)(desk.run(kestrel, from)), ({ orders, message }: JobHasRunError) => {
          assert.deepEqual(
            orders.map(({ data }) => data),
            [desk.call("zero", 0n).data, desk.call("a").data],
          );
          return message.includes("failed as simulation_reverted") && message.includes(handle);
        });
    await desk.buy("c")(first);
    assert.deepEqual(await desk.trades(kestrel), ["a", "c"]);
  });

  test("of runs that start together, exactly one makes them", async () => {
    const race = async () => {
      const desk = await newDesk(chain);
      const sends = [signer, other, guard].map((from, i) => desk.buy(`run ${i}`)(desk.run(kestrel, from)));
      const ends = await Promise.all(
        sends.map((send) =>
          send.then(
            () => "sent",
            ({ name }) => name,
          ),
        ),
      );
      assert.deepEqual(ends.sort(), [hasRun.name, hasRun.name, "sent"]);
      assert.equal((await desk.trades(kestrel)).length, 1);
    };
    await Promise.all(Array.from({ length: 10 }, race));
  });

  test("a run keeps its name while its first order is on its way", async (t) => {
    const [desk, client] = [await newDesk(chain), new Kestrel(dev)];
    const first = desk.run(client, signer);
    t.mock.method(client, "submit", lost, { times: 1 });
    await assert.rejects(desk.buy("a")(first), { code: 4900 });
    await assert.rejects(desk.buy("b")(desk.run(kestrel, other)), { ...hasRun, message: /has lost: none/ });
    await desk.buy("a")(first);
    assert.deepEqual(await desk.trades(kestrel), ["a"]);
  });

  test("no listing goes through a shard's whole history, and later sends need none", async (t) => {
    const [desk, client] = [await newDesk(chain), new Kestrel(dev)];
    const [provider, { mock }] = [desk.run(client, signer), t.mock.method(client, "list")];
    await desk.buy("a")(provider);
    assert(mock.calls.every(({ arguments: [prefix] }) => /\{.+\}/.test(prefix)));
    mock.resetCalls();
    await desk.buy("b")(provider);
    assert.equal(mock.callCount(), 0);
  });

  test("a job whose simulation or estimate has failed has had its run, since another job's call may follow", async () => {
    for (const method of ["eth_call", "eth_estimateGas"]) {
      const desk = await newDesk(chain);
      const params = [{ ...desk.call("a", 0n), from: signer.signer }];
      await assert.rejects(desk.run(kestrel, signer).request({ method, params }), /zero size/);
      await assert.rejects(desk.buy("a")(desk.run(kestrel, signer)), hasRun);
    }
  });

  test("a run needs nothing of an earlier one's client, whose failure it does not keep", async (t) => {
    const [desk, gone] = [await tagged(), new Kestrel(dev)];
    const params = [{ ...desk.call("a", 0n), from: signer.signer }];
    await assert.rejects(desk.run(gone, signer).request({ method: "eth_call", params }), /zero size/);
    for (const method of ["get", "cancel"] as const) t.mock.method(gone, method, lost);
    await desk.run(kestrel, guard).step("a", desk.buy("a"));
  });

  test("a run whose claim got no answer is still the first", async (t) => {
    const [desk, client] = [await newDesk(chain), new Kestrel(dev)];
    const first = desk.run(client, signer);
    t.mock.method(client, "cancel", (key: string) => kestrel.cancel(key).then(lost), { times: 1 });
    await assert.rejects(desk.buy("a")(first), { code: 4900 });
    await desk.buy("a")(first);
  });

  test("a run that only reads leaves the name unused, and so does a job whose name starts with it", async () => {
    const desk = await tagged();
    await desk.run(kestrel, signer).request({ method: "eth_call", params: [desk.call("a"), "latest"] });
    for (const job of [`${desk.job}:run-2`, `${desk.job}:${desk.trader}`])
      await desk.buy("b")(new KestrelProvider(kestrel, { chainId: chain.chain_id, rpc: chain.rpc[0], job, ...signer }));
    await desk.buy("a")(desk.run(kestrel, signer));
  });

  test("a job that version 7's client began is refused, and so are its steps", async () => {
    const [untagged, desk] = [await newDesk(chain), await tagged()];
    for (const one of [untagged, desk]) {
      await kestrel.submit({ ...asVersion7(one, "a"), chainId: chain.chain_id, ...one.call("a") });
      for (const name of ["a", "b"]) await assert.rejects(one.buy(name)(one.run(kestrel, signer)), hasRun);
    }
    await assert.rejects(desk.run(kestrel, signer).step("a", notRun), hasRun);
    assert.deepEqual([await untagged.trades(kestrel), await desk.trades(kestrel)], [["a"], ["a"]]);
  });

  test("a provider that is given another as its job is of the same run", async () => {
    const desk = await newDesk(chain);
    const job = desk.run(kestrel, signer);
    const config = { chainId: chain.chain_id, rpc: chain.rpc[0], job, ...other };
    const second = new KestrelProvider(kestrel, config);
    await Promise.all([desk.buy("a")(job), desk.buy("b")(second)]);
    await assert.rejects(desk.buy("a")(second), /already sent/);
    assert.throws(() => new KestrelProvider(new Kestrel(dev), config), /same Kestrel/);
    assert.deepEqual((await desk.trades(kestrel)).sort(), ["a", "b"]);
  });

  test("any number that overlap are made, also behind many that fail", async () => {
    const desk = await newDesk(chain);
    const provider = desk.run(kestrel, guard);
    await Promise.allSettled(Array.from({ length: 60 }, (_, i) => desk.buy(`${i}`, i < 20 ? 0n : 1n)(provider)));
    assert.equal((await desk.trades(kestrel)).length, 40);
  });
});

describe("steps", { concurrency: true }, () => {
  for (const [i, library] of [viem, ethers].entries()) {
    test(`${library.name}: a rerun skips what is made, meets a failure again, and retries only when told to`, async () => {
      const market = 300n + BigInt(i);
      const desk = await tagged(market);
      const ran: string[] = [];
      const payout = async (tries = 1) => {
        const provider = desk.run(kestrel, signer);
        for (const name of ["a", "b", "c"]) {
          const send = async (via: Eip1193Provider) => {
            ran.push(name);
            return (await library(via, chain.perps)).send(desk.trade(name, 1n, name === "b" ? 100n : 0n));
          };
          assert.equal((await provider.step(name, send, { tries })).outcome, "succeeded");
        }
      };
      await setPrice(chain, market, 101n);
      await assert.rejects(payout(), /price beyond limit.*`tries: 2`/);
      await setPrice(chain, market, 100n);
      await assert.rejects(payout(), failed);
      for (const tries of [2, 2, 1]) await payout(tries);
      assert.deepEqual([ran.join(""), (await desk.trades(kestrel)).join("")], ["abbc", "abc"]);
    });

    test(`${library.name}: a revert that the function has caught does not make a later outage a failure`, async () => {
      const market = 310n + BigInt(i);
      const desk = await tagged(market);
      await setPrice(chain, market, 101n);
      const atLimit = async (via: Eip1193Provider) => {
        const args = desk.trade("a", 1n, 100n);
        if (library === ethers) return (await library(via, chain.perps)).send(args);
        const client = createPublicClient({ transport: custom(via, { retryCount: 0 }) });
        return client.simulateContract({
          address: chain.perps,
          abi,
          functionName: "execute",
          args,
          account: signer.signer,
        });
      };
      const fallsBack = (via: Eip1193Provider) => atLimit(via).catch(() => Promise.reject(new Error("no quote")));
      await assert.rejects(desk.run(kestrel, signer).step("a", fallsBack), { code: 4900, message: /no quote/ });
      await desk.run(kestrel, signer).step("a", desk.buy("a"));
      await assert.rejects(desk.run(kestrel, signer).step("b", atLimit), failed);
      assert.deepEqual(await desk.trades(kestrel), ["a"]);
    });

    test(`${library.name}: steps that overlap each get their own call, though the calls are equal`, async () => {
      const desk = await tagged();
      const provider = desk.run(kestrel, guard);
      const names = ["a", "a", "b", "c", "d", "e"];
      const pay = (name: string) => async (via: Eip1193Provider) =>
        (await (await library(via, chain.perps)).send(desk.trade(name))).wait(1);
      const orders = await Promise.all(names.map((name, i) => provider.step(`pay ${i}`, pay(name))));
      assert.deepEqual(
        orders.map(({ data }) => data),
        names.map((name) => desk.call(name).data),
      );
      assert.deepEqual((await desk.trades(kestrel)).sort(), names);
    });
  }

  test("runs beside each other get one order for a step, whatever each would send", async () => {
    const desk = await tagged();
    const orders = await Promise.all(
      [signer, guard, signer].map((from, i) => desk.run(kestrel, from).step("a", desk.buy(`${i}`))),
    );
    assert.equal(new Set(orders.map(({ data }) => data)).size, 1);
    assert.equal((await desk.trades(kestrel)).length, 1);
    await assert.rejects(desk.buy("b")(desk.run(kestrel, signer)), hasRun);
  });

  test("a function that fails is shown the success of a run that came first", async () => {
    const desk = await tagged();
    const tooLate = () => desk.run(kestrel, guard).step("a", desk.buy("a")).then(notRun);
    assert.equal((await desk.run(kestrel, signer).step("a", tooLate)).outcome, "succeeded");
  });

  test("a function that sends nothing has failed for good, and cannot send later", async () => {
    const desk = await tagged();
    let kept: Eip1193Provider | undefined;
    const keep = (via: Eip1193Provider) => {
      kept = via;
    };
    await assert.rejects(desk.run(kestrel, signer).step("a", keep), { ...failed, message: /sent no call/ });
    await assert.rejects(desk.buy("a")(kept ?? assert.fail()), /await its send/);
    await assert.rejects(desk.run(kestrel, signer).step("a", desk.buy("a")), failed);
    assert.deepEqual(await desk.trades(kestrel), []);
  });

  test("a function that an outage stops has not failed", async () => {
    const desk = await tagged();
    const unread = () => Promise.reject(new Error("connection reset"));
    await assert.rejects(desk.run(kestrel, signer).step("a", unread), { code: 4900, message: /connection reset/ });
    await desk.run(kestrel, signer).step("a", desk.buy("a"));
    assert.deepEqual(await desk.trades(kestrel), ["a"]);
  });

  test("a step returns only once the script's endpoint has its block, and throws if that is dead", async (t) => {
    const desk = await tagged();
    let [lags, dead, asked, returned] = [true, false, 0, false];
    const lagging = createServer(async (request, response) => {
      const body = await text(request);
      if (dead) response.destroy();
      else if (lags && JSON.parse(body).method === "eth_blockNumber" && ++asked) response.end(`{"result":"0x1"}`);
      else response.end(await (await fetch(chain.rpc[0], { method: "POST", body, headers: json })).text());
    }).listen(0, "127.0.0.1");
    t.after(() => lagging.close());
    await once(lagging, "listening");
    const rpc = `http://127.0.0.1:${(lagging.address() as AddressInfo).port}`;
    const provider = new KestrelProvider(kestrel, { chainId: chain.chain_id, rpc, job: desk.job, ...signer });
    const step = provider.step("a", desk.buy("a")).finally(() => {
      returned = true;
    });
    await until("three readings of the head", () => returned || asked >= 3);
    assert.equal(returned, false);
    lags = false;
    await step;

    dead = true;
    await assert.rejects(provider.step("b", desk.buy("b")), { code: 4900, message: /eth_blockNumber/ });
    dead = false;
    await provider.step("b", notRun);
    assert.deepEqual(await desk.trades(kestrel), ["a", "b"]);
  });

  test("a step that somebody cancels does not go again", async () => {
    const desk = await tagged();
    const elsewhere = { chainId: otherChain.chain_id, rpc: otherChain.rpc[0], job: desk.job, ...signer };
    await kestrel.setChain(otherChain.chain_id, { mode: "draining" });
    const step = new KestrelProvider(kestrel, elsewhere).step("a", desk.buy("a"), { tries: 3 });
    const ended = assert.rejects(step, { ...failed, message: /cancelled/ });
    const queued = async () => (await kestrel.list(`${desk.job}:step-`, { state: "queued" }).next()).value;
    await kestrel.cancel((await until("its order", queued)).key);
    await kestrel.setChain(otherChain.chain_id, { mode: "active" });
    await ended;
    await assert.rejects(new KestrelProvider(kestrel, elsewhere).step("a", notRun, { tries: 4 }), failed);
  });

  test("a name that another chain's step has, or that a mistake has made, is refused", async () => {
    const desk = await tagged();
    const job = desk.run(kestrel, signer);
    await job.step("a", desk.buy("a"));
    const elsewhere = { chainId: otherChain.chain_id, rpc: otherChain.rpc[0], ...signer };
    await assert.rejects(new KestrelProvider(kestrel, { ...elsewhere, job }).step("a", notRun), /another name/);
    for (const slip of [undefined, null, Number.NaN]) await assert.rejects(job.step(`pay ${slip}`, notRun), /mistyped/);
    for (const name of ["2027/03", "märz"])
      assert.throws(() => new KestrelProvider(kestrel, { ...elsewhere, job: name }), /job's name/);
    const long = new KestrelProvider(kestrel, { ...elsewhere, job: tag + "x".repeat(170) });
    await assert.rejects(long.step("a", notRun), /140 characters/);
  });

  test("a function's second send is refused, and the step says so", async () => {
    const desk = await tagged();
    const twice = (via: Eip1193Provider) => Promise.allSettled([desk.buy("a")(via), desk.buy("b")(via)]);
    await assert.rejects(desk.run(kestrel, signer).step("a", twice), { code: -32002, message: /second was not sent/ });
    assert.deepEqual(await desk.trades(kestrel), ["a"]);
  });

  test("a function that sends through the script's own provider makes no call", async () => {
    const desk = await tagged();
    const provider = desk.run(kestrel, signer);
    await assert.rejects(
      provider.step("a", () => desk.buy("a")(provider)),
      /provider that it is given/,
    );
    assert.deepEqual(await desk.trades(kestrel), []);
  });

  test("a refusal is a saved failure, and an outage is none", async (t) => {
    const [desk, client] = [await tagged(), new Kestrel(dev)];
    const provider = desk.run(client, signer);
    const forbidden = ({ request }: Eip1193Provider) =>
      request({ method: "eth_sendTransaction", params: [{ to: desk.trader }] });
    await assert.rejects(provider.step("a", forbidden), { ...failed, message: /policy/ });
    await assert.rejects(desk.run(kestrel, signer).step("a", desk.buy("a")), failed);
    t.mock.method(client, "submit", lost, { times: 1 });
    await assert.rejects(provider.step("b", desk.buy("b")), { code: 4900 });
    await provider.step("b", desk.buy("b"));
    assert.deepEqual(await desk.trades(kestrel), ["b"]);
  });

  test("`tries` counts the tries of all runs", async () => {
    const desk = await tagged();
    let tries = 0;
    const fail = () => ++tries;
    for (const most of [2, 2, 3, 1])
      await assert.rejects(desk.run(kestrel, signer).step("a", fail, { tries: most }), failed);
    assert.equal(tries, 3);
  });

  test("a step's preconditions and `oco` decide whether its call runs", async () => {
    const desk = await tagged();
    const provider = desk.run(kestrel, guard);
    const data = encodeFunctionData({ abi: views, functionName: "fills", args: [desk.trader, 0n] });
    const preconditions = [{ to: chain.perps, data, op: "eq", value: 0n }] as const;
    await provider.step("a", desk.buy("a"), { preconditions, oco: "entry" });
    const because = (reason: string) => (error: unknown) =>
      error instanceof StepFailedError && error.order.failure?.reason === reason;
    await assert.rejects(provider.step("b", desk.buy("b"), { preconditions }), because("precondition_failed"));
    await assert.rejects(provider.step("c", desk.buy("c"), { oco: "entry" }), because("superseded"));
    assert.deepEqual(await desk.trades(kestrel), ["a"]);
  });

  test("any text is a name, and spellings that look alike are the same one", async () => {
    const desk = await tagged();
    const provider = desk.run(kestrel, guard);
    const long = "x".repeat(500);
    const names = ["pay/alice {1}", "pay_alice_1_", "Pay/Alice {1}", "支付", "退款", "..", `${long}1`, `${long}2`];
    const same = [`Zoë ${desk.trader}`, ` Zoe\u0308\u00a0 ${desk.trader.toLowerCase()}\r\n`] as const;
    await Promise.all([...names, same[0]].map((name, i) => provider.step(name, desk.buy(`${i}`))));
    await provider.step(same[1], notRun);
    for (const name of [" ", undefined, `pay ${{}}`])
      await assert.rejects(provider.step(name as string, notRun), TypeError);
    for (const options of [{ tries: 0 }, { tries: 17 }, { retry: true }])
      await assert.rejects(provider.step("a", notRun, options as object), /`tries`/);
    assert.equal((await desk.trades(kestrel)).length, names.length + 1);
  });

  test("with several shards, a job without a tag is told of one that suits its signer", async () => {
    const desk = await newDesk(chain);
    await assert.rejects(desk.run(kestrel, other).step("a", notRun), ({ message }) =>
      message.includes(tagIn(1, 2) + desk.job),
    );
  });

  test("a confined token makes steps and unnamed calls, and its second run is refused", async () => {
    const flags = ["--config", dev.config, "--scope", "submit", "--prefix", "{desk:"];
    const [token = ""] = /kst_\w+/.exec((await run(dev.binary, ["token", "add", "desk", ...flags])).stdout) ?? [];
    const confined = new Kestrel({ api: [dev.api[0]], token });
    await until("the token", () => confined.cancel("{desk:1}unused").catch(() => false));
    const desk = await newDesk(chain, 0n, "{desk:1}");
    const script = async (): Promise<Hex> => {
      const provider = desk.run(confined, guard);
      await provider.step("a", desk.buy("a"));
      return desk.buy("b")(provider);
    };
    await script();
    await assert.rejects(script(), hasRun);
    assert.deepEqual(await desk.trades(kestrel), ["a", "b"]);
  });
});
