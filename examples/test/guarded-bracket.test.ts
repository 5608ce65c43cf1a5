import assert from "node:assert/strict";
import { test } from "node:test";
import { root, run, startDevnet } from "../../clients/typescript/test/devnet.ts";

const dev = await startDevnet("--guard", "--treasury");

test("a bracket runs through the guard on every chain", { timeout: 120_000 }, async ({ signal }) => {
  const runs = dev.chains.map(({ chain_id }) => {
    const args = ["--import=tsx", "examples/guarded-bracket.ts", `--dir=${dev.dir}`, `--chain=${chain_id}`];
    return run(process.execPath, args, { cwd: root, signal });
  });
  for (const { stdout } of await Promise.all(runs)) assert.match(stdout, /position 0 after 2 fills/);
});

test("a script that names its signer trades once in three runs", { timeout: 120_000 }, async ({ signal }) => {
  const args = ["--import=tsx", "examples/script.ts", `--dir=${dev.dir}`];
  const { stdout } = await run(process.execPath, args, { cwd: root, signal });
  assert.match(stdout, /position 5 after 2 fills/);
});

test("emptied keys trade again on the treasury's money", { timeout: 120_000 }, async ({ signal }) => {
  const args = ["--import=tsx", "examples/treasury.ts", `--dir=${dev.dir}`];
  const { stdout } = await run(process.execPath, args, { cwd: root, signal });
  assert.match(stdout, /has paid [1-9][\d.]* of 100\n/);
  assert.match(stdout, /position 1 after 1 fill/);
});
