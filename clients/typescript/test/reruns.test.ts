// Seeded scripts branch on reads, the time and simulations. Each is cut off at each of its writes, run again twice at once,
// and run once more after a real restore. The chain's logs are the judge.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { mkdir, rm } from "node:fs/promises";
import { join } from "node:path";
import { before, test } from "node:test";
import { encodeFunctionData, type Hex, hexToBytes, keccak256, toHex } from "viem";
import { type Eip1193Provider, JobHasRunError, Kestrel, type KestrelProvider, StepFailedError } from "../src/index.ts";
import { pause } from "../src/time.ts";
import { type Desk, type From, newDesk, setPrice, views } from "./desk.ts";
import { rpcOf, run, startDevnet, until } from "./devnet.ts";
import { ethers, viem } from "./players.ts";

const firstSeed = Number(process.env.SEED ?? 1);
const seeds = Array.from({ length: Number(process.env.SEEDS ?? 8) }, (_, i) => firstSeed + i);

const dev = await startDevnet("--guard", "--stores", "1", "--signers", "1", "--executors", "1", "--keys", "2");
const kestrel = new Kestrel(dev);
const [chain, pausedChain = assert.fail()] = dev.chains;
const [signer, guard] = [{ signer: dev.addresses[0] }, { guard: chain.guard ?? assert.fail() }];
const [market, limit] = [5n, 100n];
const never = new Promise<never>(() => {});

/** A client whose process dies just before a write or just after it. From then on, nothing returns. */
function mortal(cut: number): { client: Kestrel; died: Promise<void> } {
  let [left, die] = [cut, () => {}];
  const died = new Promise<void>((resolve) => {
    die = resolve;
  });
  const lives = async (isWrite: boolean) => {
    if (isWrite && left-- === 0) die();
    if (left < 0) await never;
  };
  const client = new Kestrel(dev);
  for (const method of ["submit", "submitBatch", "cancel", "get", "wait"] as const) {
    const [real, isWrite] = [
      client[method].bind(client) as (...args: unknown[]) => Promise<never>,
      !/get|wait/.test(method),
    ];
    client[method] = async (...args: unknown[]) => {
      await lives(isWrite);
      return real(...args).finally(() => lives(isWrite));
    };
  }
  return { client, died };
}

interface Plan {
  seed: number;
  named: boolean;
  from: From;
  library: typeof viem;
  overlap: boolean;
  legs: ("read" | "time" | "simulate" | "fallback")[];
}

function planOf(seed: number): Plan {
  const [a = 0, b = 0, c = 0, ...rest] = hexToBytes(keccak256(toHex(seed)));
  const legs = rest.slice(0, 3);
  return {
    seed,
    named: seed % 2 === 1,
    from: a % 2 ? signer : guard,
    library: b % 2 ? viem : ethers,
    overlap: c % 2 === 1,
    legs: [...legs].map((byte) => (["read", "time", "simulate", "fallback"] as const)[byte % 4] ?? assert.fail()),
  };
}

/** Each leg means to buy once. A trade is named for its leg and its run. */
async function script({ named, library, overlap, legs }: Plan, desk: Desk, provider: KestrelProvider, runName: string) {
  const leg = async (kind: Plan["legs"][number], i: number) => {
    const name = `${i} ${runName}`;
    const buy =
      (size: bigint, upTo = 0n) =>
      async (via: Eip1193Provider) =>
        (await library(via, chain.perps)).send(desk.trade(name, size, upTo));
    const make = async (step: string, send: (via: Eip1193Provider) => Promise<{ hash: string }>, options = {}) => {
      if (named) return provider.step(`${i} ${step}`, send, options);
      const { hash } = await send(provider);
      const receipt = await until("a receipt", () =>
        provider.request({ method: "eth_getTransactionReceipt", params: [hash] }),
      );
      if ((receipt as { status: Hex }).status !== "0x1") throw new Error("it has failed");
    };
    const price = () =>
      rpcOf(chain).readContract({ address: chain.perps, abi: views, functionName: "price", args: [market] });
    const passes = () =>
      provider.request({ method: "eth_call", params: [desk.call(name, 1n, limit), "latest"] }).then(
        () => true,
        () => false,
      );
    if (kind === "read") return make(kind, buy(await price()));
    if (kind === "time") return make(kind, buy(BigInt(1 + (Date.now() % 7))));
    if (kind === "simulate") return make(kind, buy((await passes()) ? 1n : 2n));
    return make("limit", buy(1n, limit), { oco: `${i}` }).catch((error) => {
      if (named && !(error instanceof StepFailedError)) throw error;
      return make("market", buy(1n), { oco: `${i}` });
    });
  };
  if (!overlap) for (const [i, kind] of legs.entries()) await leg(kind, i);
  else for (const end of await Promise.allSettled(legs.map(leg))) if (end.status === "rejected") throw end.reason;
}

const unlessRefused =
  ({ named }: Plan) =>
  (error: Error) =>
    assert(!named && /has run before/.test(error.message), error);

async function judge({ plan, desk, cut }: (typeof jobs)[number]): Promise<void> {
  const trades = (await desk.trades(kestrel)).map((name) => name.split(" "));
  const [legs, runs] = [trades.map(([leg]) => leg).sort(), new Set(trades.map(([, runName]) => runName))];
  const where = `SEED=${plan.seed}, cut at ${cut}: ${trades.join("; ")}`;
  if (plan.named) return assert.deepEqual(legs, ["0", "1", "2"], where);
  assert(new Set(legs).size === legs.length && runs.size <= 1, where);
  assert(legs.length === 3 || cut < Infinity, where);
}

async function whilePricesFlip<T>(work: () => Promise<T>): Promise<T> {
  let flips = 0n;
  const flipping = setInterval(() => setPrice(chain, market, limit + (flips++ % 4n)), 400);
  return work().finally(() => clearInterval(flipping));
}

const cluster = { cwd: join(dev.dir, "cluster"), env: { ...process.env, KESTREL_DIR: dev.dir } };
const cli = (...args: string[]) => run(dev.binary, args, cluster);
const keyFile = ["--key-file", join(dev.dir, "backup.key")];

const held = await newDesk(pausedChain);
const lapsed = await newDesk(chain);
const lapsing = lapsed.run(kestrel, signer);
const priceIs = {
  to: chain.perps,
  data: encodeFunctionData({ abi: views, functionName: "price", args: [6n] }),
  op: "eq",
  value: 77n,
} as const;
const lapse = (tries: number) => lapsing.step("a", lapsed.buy("a"), { tries, preconditions: [priceIs] });

// The backup holds one open step of a run that has died, one that fails just afterwards, and nothing later.
before(async () => {
  await setPrice(chain, market, limit);
  await kestrel.setChain(pausedChain.chain_id, { mode: "paused" });
  const { client, died } = mortal(3);
  void held.run(client, signer).step("a", held.buy("first run"));
  await died;
  await cli("suspend", "add", "lapsed", "--chain", `${chain.chain_id}`, "--prefix", lapsed.job, "--ahead");
  const failed = assert.rejects(lapse(1), StepFailedError);
  await until("the step", async () => (await kestrel.list(lapsed.job, { state: "queued" }).next()).value);
  const target = join(dev.dir, "backups");
  await mkdir(target);
  await cli("backup", "init", "--target", target, ...keyFile);
  const backup = spawn(dev.binary, ["backup"], { ...cluster, stdio: "ignore" });
  await until("a backup", () => cli("backup", "verify", ...keyFile).catch(() => false)).finally(() =>
    backup.kill("SIGKILL"),
  );
  await cli("suspend", "lift", "lapsed", "--release");
  await failed;
});

const jobs: { plan: Plan; desk: Desk; cut: number }[] = [];

test("no script trades twice, wherever it is cut off, and each with steps is finished", {
  timeout: 600_000,
}, async (t) => {
  /** Reports whether the script got as far as the cut. */
  const cutAndRerun = async (plan: Plan, cut: number) => {
    const [desk, { client, died }] = [await newDesk(chain, market), mortal(cut)];
    const ended = script(plan, desk, desk.run(client, plan.from), "first");
    const wasCut = await Promise.race([died.then(() => true), ended.then(() => false)]);
    const rerun = (from: From, name: string) =>
      script(plan, desk, desk.run(kestrel, from), name).catch(unlessRefused(plan));
    await Promise.all([rerun(signer, "second"), rerun(guard, "third")]);
    const job = { plan, desk, cut: wasCut ? cut : Infinity };
    jobs.push(job);
    await judge(job);
    return wasCut;
  };
  const atOnce = 6;
  const everyCut = async (plan: Plan) => {
    for (let from = 0; ; from += atOnce)
      if ((await Promise.all(Array.from({ length: atOnce }, (_, i) => cutAndRerun(plan, from + i)))).includes(false))
        return;
  };
  await whilePricesFlip(() => Promise.all(seeds.map(planOf).map(everyCut)));
  t.diagnostic(`${jobs.length} jobs`);
});

test("a restore doubles nothing", { timeout: 600_000 }, async (t) => {
  const [retried, overlapped, ended, waiting] = await Promise.all([
    newDesk(chain),
    newDesk(chain),
    newDesk(chain),
    newDesk(pausedChain),
  ]);
  const fail = () => "it sends nothing";
  await assert.rejects(retried.run(kestrel, signer).step("a", fail, { tries: 3 }));
  await retried.run(kestrel, signer).step("a", retried.buy("a"), { tries: 4 });
  const many = overlapped.run(kestrel, guard);
  await Promise.allSettled(Array.from({ length: 30 }, (_, i) => overlapped.buy(`${i}`, i < 29 ? 0n : 1n)(many)));
  const idle = ended.run(kestrel, signer);
  await ended.buy("a")(idle);
  await assert.rejects(idle.step("b", fail));
  const sending = waiting.buy("a")(waiting.run(kestrel, signer));
  await until("the order", async () => (await kestrel.list(waiting.job, { state: "queued" }).next()).value);
  const stopped = await newDesk(pausedChain);
  const stopping = stopped.run(kestrel, signer);
  const cancelled = assert.rejects(stopping.step("a", stopped.buy("a")), StepFailedError);
  const open = await until("the step", async () => (await kestrel.list(stopped.job, { state: "queued" }).next()).value);
  await Promise.all([kestrel.cancel(open.key), cancelled]);
  for (const desk of [retried, overlapped, ended]) await desk.trades(kestrel);

  await dev.kill("store-1");
  await rm(join(cluster.cwd, "data", "store-1"), { recursive: true });
  await cli("restore", "--name", "store-1", ...keyFile);
  dev.restart("store-1");
  await until("the fence", () => cli("recover", "fence", "--wait").catch(() => pause(500)));
  await until("the recovery's end", () => cli("recover", "resume").catch(() => pause(500)));
  for (const { chain_id } of dev.chains) await cli("set", "chain", `${chain_id}`, "--mode", "active");

  await t.test("a run that waits replays its lost call and its claim", async () => {
    await sending;
    await assert.rejects(waiting.buy("b")(waiting.run(kestrel, signer)), JobHasRunError);
    assert.deepEqual(await waiting.trades(kestrel), ["a"]);
  });
  await t.test("a run that was idle goes on, and knows its failures", async () => {
    await assert.rejects(idle.step("b", ended.buy("b")), StepFailedError);
    await ended.buy("c")(idle);
    assert.deepEqual(await ended.trades(kestrel), ["a", "c"]);
  });
  await t.test("a rerun frees a dead run's held step", async () => {
    await held.run(kestrel, signer).step("a", fail);
    assert.deepEqual(await held.trades(kestrel), ["first run"]);
  });
  await t.test("a step whose failure is replayed can have more tries", async () => {
    await setPrice(chain, 6n, priceIs.value);
    await cli("suspend", "lift", "lapsed", "--release");
    await lapse(2);
    assert.deepEqual(await lapsed.trades(kestrel), ["a"]);
  });
  await t.test("a step whose cancellation is replayed has no more tries", async () => {
    await assert.rejects(stopping.step("a", stopped.buy("a"), { tries: 2 }), StepFailedError);
    const notes = () => kestrel.list(`${stopped.job}:{script-0}stopped-`, { state: "failed" }).next();
    await until("the replay", async () => (await notes()).value);
    await assert.rejects(stopped.run(kestrel, signer).step("a", stopped.buy("a"), { tries: 2 }), StepFailedError);
    assert.deepEqual(await stopped.trades(kestrel), []);
  });
  await t.test("a step whose failed tries are lost has still succeeded", async () => {
    for (const send of [retried.buy("again"), fail])
      assert.equal((await retried.run(kestrel, signer).step("a", send)).state, "confirmed");
    assert.deepEqual(await retried.trades(kestrel), ["a"]);
  });
  await t.test("a job is refused whose only success overlapped many failures", async () => {
    await assert.rejects(overlapped.buy("again")(overlapped.run(kestrel, signer)), JobHasRunError);
  });
  await t.test("no seeded script trades again", async () => {
    const rerun = async (job: (typeof jobs)[number]) => {
      await script(job.plan, job.desk, job.desk.run(kestrel, job.plan.from), "fourth").catch(unlessRefused(job.plan));
      await judge(job);
    };
    await whilePricesFlip(() => Promise.all(jobs.map(rerun)));
  });
});
