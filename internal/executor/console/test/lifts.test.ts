// Lifts through the page, in Chromium, beside the command line and while one of two shards is down.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Kestrel } from "@kestrel-perps/client";
import type { Page } from "playwright-core";
import { buy, run, startDevnet, until } from "../../../../clients/typescript/test/devnet.ts";
import { openPage, sees } from "./browser.ts";

const dev = await startDevnet("--shards=2", "--stores=1");
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;

const suspend = (...args: string[]) => run(dev.binary, ["suspend", ...args, `--dir=${dev.dir}`]);

/** Suspends the chain, and gives it orders in both shards. */
async function suspendOrders(name: string): Promise<string[]> {
  await suspend("add", name, "--chain-id=9001", "--timeout=1m");
  const keys = Array.from({ length: 8 }, (_, i) => `${name}-${i}`);
  await kestrel.submitBatch(keys.map((key) => buy(key, chain)));
  return keys;
}

async function openLift(t: TestContext, name: string): Promise<Page> {
  const page = await openPage(t, `${dev.api[0]}/ui/#token=${dev.token}`);
  await page.getByRole("button", { name: `Lift ${name}`, exact: true }).click();
  await sees(page, "#ask-title", `Lift ${name}`);
  return page;
}

async function choose(page: Page, choice: string): Promise<void> {
  await page.getByLabel(choice).check();
  await page.locator("#confirm").click();
}

// Bug 844.
for (const [flag, choice, problem, state] of [
  ["release", "Cancel them", "cancelled nothing", "confirmed"],
  ["cancel", "Release those", "released nothing", "failed"],
] as const) {
  test(`a dialog that --${flag} has overtaken says that it ${problem}`, async (t) => {
    const keys = await suspendOrders(flag);
    const page = await openLift(t, flag);
    await suspend("lift", flag, `--${flag}`, "--timeout=1m");
    await choose(page, choice);
    await sees(page, "#ask-problem", problem);
    for (const key of keys) assert.equal((await kestrel.wait(key)).state, state);
  });
}

test("the dialog counts the orders that only failed, and those that fail with a cancelled one", async (t) => {
  await suspend("add", "counted", "--chain-id=9001", "--timeout=1m");
  const reverting = { to: chain.perps, data: "0x01020304", op: "eq", value: 1n } as const;
  const entry = { ...buy("{counted}entry", chain), preconditions: [reverting] };
  await kestrel.submitBatch([entry, { ...buy("{counted}exit", chain), after: entry.key }]);
  await until("its failed check", async () => (await kestrel.suspensions())[0]?.stopped?.failing === 1);
  const page = await openLift(t, "counted");
  await sees(page, "#ask", "Have been due1: 0 passed a check, 1 only failed theirs");
  await sees(page, "#ask", "After those1 more");
  await choose(page, "Cancel them");
  assert.equal((await kestrel.wait("{counted}exit")).failure?.reason, "dependency_failed");
});

// Bug 885.
test("with a shard down, the page and the command lift the other's part, and say what is left", async (t) => {
  const standing = async (name: string) => (await dev.status())?.suspensions?.find((s) => s.name === name)?.setIn;
  const keys = await suspendOrders("paged");
  await suspend("add", "typed", "--chain-id=9002", "--timeout=1m");
  await dev.kill("store-2");
  await assert.rejects(suspend("list", "--timeout=1m"), { stdout: /paged/, stderr: /shard 1 does not answer/ });

  const page = await openLift(t, "paged");
  await sees(page, "#ask", "Shard 1 did not answer");
  await choose(page, "Cancel them");
  await sees(page, "#ask-problem", "only some shards may have the change");
  await until("the first shard's lift", async () => (await standing("typed")) && !(await standing("paged")));
  const typed = suspend("lift", "typed", "--release", "--timeout=3m");
  await until("the command's lift there", async () => !(await standing("typed")));

  dev.restart("store-2");
  assert.match((await typed).stdout, /shard 1 lacks it, or does not answer.*Lifted/s);
  assert.equal(await standing("typed"), undefined);
  await until("the second shard", async () => (await standing("paged"))?.[1]);
  await suspend("lift", "paged", "--cancel", "--timeout=1m");
  for (const key of keys) assert.equal((await kestrel.wait(key)).failure?.reason, "cancelled");
});
