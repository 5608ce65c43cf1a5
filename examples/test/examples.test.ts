// Runs every example on every chain while nodes are killed and restarted. A proxy records each request and reply,
// and `kestrel audit` judges them against the journals and the chains' history.
import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { existsSync } from "node:fs";
import { mkdir } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Kestrel } from "@kestrel-perps/client";
import { root, run, sim, startDevnet, until } from "../../clients/typescript/test/devnet.ts";

const examples = ["bracket", "trailing-stop", "twap"];
const ordersPerChain = 3 + 2 + 300;
const downMs = 500;

const dev = await startDevnet();
const kestrel = new Kestrel(dev);
const record = join(dev.dir, "record");

/** Starts the proxy, whose cluster.json is in `record`. The function that it returns saves the record there. */
async function startRecording(): Promise<() => Promise<unknown>> {
  const recorder = `${dev.binary}-recorder`;
  await run("go", ["build", "-o", recorder, "./examples/test/recorder"], { cwd: root });
  await mkdir(record);
  const running = run(recorder, [dev.dir, record]);
  after(() => void running.child.kill());
  await Promise.race([running, until("the recorder", () => existsSync(join(record, "cluster.json")))]);
  return () => {
    running.child.stdin?.end();
    return running;
  };
}

/** Runs `kestrel audit`, and returns its report and exit code. */
async function audit() {
  const { stdout, stderr, code = 0 } = await run(dev.binary, ["audit", "--json", record]).catch((failure) => failure);
  assert(stdout, stderr);
  return { code, ...JSON.parse(stdout) };
}

/** Follows the stream with the TypeScript client until every order has ended, and returns the keys that confirmed. */
async function followToTheEnd(signal: AbortSignal): Promise<string[]> {
  const ends = new Map<string, string>();
  for await (const { key, state } of kestrel.events({ cursor: "oldest", signal })) {
    if (state === "confirmed" || state === "failed") ends.set(key, state);
    if (ends.size === dev.chains.length * ordersPerChain) break;
  }
  return [...ends.keys()].filter((key) => ends.get(key) === "confirmed");
}

/** Kills the store leader, an executor and a signer in turn, until `signal` aborts. Returns the victims. */
async function killNodes(signal: AbortSignal): Promise<string[]> {
  const victims: string[] = [];
  for (let round = 0; !signal.aborted; round++) {
    for (const role of ["store", "executor", "signer"]) {
      // A second store must not die before the first is back: that is an outage, not a failover.
      const status = await until("every node to be back", async () => {
        const now = await dev.status();
        const nodes = now && [...now.shards.flatMap((shard) => shard.stores), ...now.executors, ...now.signers];
        return nodes?.every((node) => node.healthy) ? now : undefined;
      });
      const peers = dev.nodes.filter((node) => node.role === role);
      const name = role === "store" ? status.shards[0]?.leader : peers[round % peers.length]?.name;
      assert(name);
      victims.push(name);
      await dev.kill(name);
      await sleep(downMs);
      dev.restart(name);
    }
  }
  return victims;
}

test("the examples run while nodes are killed, and the audit is clean", { timeout: 300_000 }, async (t) => {
  setMaxListeners(0, t.signal);
  const saveRecord = await startRecording();
  const following = followToTheEnd(t.signal);
  const runs = dev.chains.flatMap(({ chain_id }) =>
    examples.map((name, market) => {
      const flags = [`--dir=${record}`, `--chain=${chain_id}`, `--market=${market}`];
      return run(process.execPath, ["--import=tsx", `examples/${name}.ts`, ...flags], { cwd: root, signal: t.signal });
    }),
  );
  const finished = new AbortController();
  const [victims] = await Promise.all([killNodes(finished.signal), Promise.all(runs).finally(() => finished.abort())]);
  await saveRecord();

  const report = await audit();
  const { verdicts, reasons, requests, unanswered, events, checks } = report;
  t.diagnostic(`killed ${victims.join(", ")}`);
  t.diagnostic(JSON.stringify({ verdicts, reasons, requests, unanswered, events, checks }));
  assert.equal(report.code, 0, JSON.stringify(report.examples, null, 2));

  // A record that missed the examples' orders, or whose checks could not be worked out, would be clean too.
  const confirmed = await following;
  assert.deepEqual(verdicts, {
    confirmed: confirmed.length,
    rightly_failed: dev.chains.length * ordersPerChain - confirmed.length,
  });
  assert(checks >= confirmed.length && report.unknowable === 0 && unanswered > 0);

  await t.test("the audit fails once a stop has traded a second time", async () => {
    const { key, chainId, to, data } = await kestrel.get(confirmed.find((key) => key.endsWith("}stop")) ?? "");
    await sim(dev.chains.find((chain) => chain.chain_id === chainId) ?? assert.fail(), "sim_mineOutside", { to, data });
    const { code, by_rule, examples } = await audit();
    assert.deepEqual([code, by_rule, examples[0].subject], [1, { double_effect: 1 }, key]);
  });
});
