// Runs every example on every chain while nodes are killed and restarted. A proxy records each request and reply,
// and `kestrel audit` judges them against the journals and the chains' history.
import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { test } from "node:test";
import { Kestrel } from "@kestrel-perps/client";
import { root, run, sim, startDevnet } from "../../clients/typescript/test/devnet.ts";
import { audit, killNodes, recordOf, startRecording } from "./trial.ts";

const examples = ["bracket", "trailing-stop", "twap"];
const ordersPerChain = 3 + 2 + 300;

const dev = await startDevnet();
const kestrel = new Kestrel(dev);

/** Follows the stream with the TypeScript client until every order has ended, and returns the keys that confirmed. */
async function followToTheEnd(signal: AbortSignal): Promise<string[]> {
  const ends = new Map<string, string>();
  for await (const { key, state } of kestrel.events({ cursor: "oldest", signal })) {
    if (state === "confirmed" || state === "failed") ends.set(key, state);
    if (ends.size === dev.chains.length * ordersPerChain) break;
  }
  return [...ends.keys()].filter((key) => ends.get(key) === "confirmed");
}

test("the examples run while nodes are killed, and the audit is clean", { timeout: 300_000 }, async (t) => {
  setMaxListeners(0, t.signal);
  const saveRecord = await startRecording(dev);
  const following = followToTheEnd(t.signal);
  const runs = dev.chains.flatMap(({ chain_id }) =>
    examples.map((name, market) => {
      const flags = [`--dir=${recordOf(dev)}`, `--chain=${chain_id}`, `--market=${market}`];
      return run(process.execPath, ["--import=tsx", `examples/${name}.ts`, ...flags], { cwd: root, signal: t.signal });
    }),
  );
  const finished = new AbortController();
  const [victims] = await Promise.all([
    killNodes(dev, finished.signal),
    Promise.all(runs).finally(() => finished.abort()),
  ]);
  await saveRecord();

  const report = await audit(dev);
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
    const { code, by_rule, examples } = await audit(dev);
    assert.deepEqual([code, by_rule, examples[0].subject], [1, { double_effect: 1 }, key]);
  });
});
