import assert from "node:assert/strict";
import { test } from "node:test";
import { root, run, startDevnet } from "../../clients/typescript/test/devnet.ts";

const dev = await startDevnet("--private", "--guard");

test("carriers stay private on a pool and on a sequencer", { timeout: 120_000 }, async ({ signal }) => {
  const runs = dev.chains.slice(0, 2).map(({ chain_id }) => {
    const args = ["--import=tsx", "examples/private.ts", `--dir=${dev.dir}`, `--chain=${chain_id}`];
    return run(process.execPath, args, { cwd: root, signal });
  });
  for (const { stdout } of await Promise.all(runs)) assert.match(stdout, /no public endpoint was sent/);
});
