// What an admin changes through the page, in Chromium, against a real cluster with two shards.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { Kestrel } from "@kestrel-perps/client";
import type { Page } from "playwright-core";
import { buy, run, startDevnet, until } from "../../../../clients/typescript/test/devnet.ts";
import { openPage, sees } from "./browser.ts";

const dev = await startDevnet("--shards=2", "--stores=1");
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;

const open = (t: TestContext, token = dev.token) => openPage(t, `${dev.api[0]}/ui/#token=${token}`);
const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
async function confirm(page: Page): Promise<void> {
  await page.locator("#confirm").click();
  await page.locator("#ask").waitFor({ state: "hidden" });
}

test("a chain and a lane are paused and resumed, but not over a later change", async (t) => {
  const page = await open(t);
  await press(page, "Pause chain 9002");
  await sees(page, "#ask-title", "Pause chain 9002");
  assert.equal((await kestrel.chain(9002)).mode, "active");
  await kestrel.setChain(9002, { feeCeiling: 40_000_000_000n }); // A pause does not mind that.
  await confirm(page);
  assert.equal((await kestrel.chain(9002)).mode, "paused");

  await kestrel.submit({ ...buy("paused", chain), chainId: 9002 });
  await press(page, "Resume chain 9002");
  await sees(page, "#ask", /unless a suspension or another pause holds it.*Its queue had 1 order at/);
  await kestrel.setChain(9002, { feeCeiling: 50_000_000_000n });
  await page.locator("#confirm").click();
  await sees(page, "#ask-problem", /version/);
  assert.equal((await kestrel.chain(9002)).mode, "paused");
  await press(page, "Close");
  await press(page, "Resume chain 9002");
  await confirm(page);
  assert.equal((await kestrel.wait("paused")).state, "confirmed");

  const { signer } = await kestrel.lane(9003, dev.addresses[1]);
  await press(page, `Pause lane ${signer} on 9003`);
  await confirm(page);
  assert.equal((await kestrel.lane(9003, signer)).mode, "paused");
  await sees(page, "#lanes tbody tr:first-child", "paused");
  const focused = await page.evaluate(() => document.activeElement?.getAttribute("aria-label"));
  assert.doesNotMatch(focused ?? "", /^Pause lane/);
});

test("a suspension is set, counted and lifted, and its prefix stays text", async (t) => {
  const prefix = "<img src=x>";
  const [earlier] = await kestrel.suspend({ name: "held", chainId: 9003 }); // Its lift moves the position.
  await kestrel.lift(earlier ?? assert.fail(), "release");
  const page = await open(t);
  await press(page, "Suspend orders");
  await page.getByLabel("Name").fill("held");
  await page.locator("#ask select").selectOption("9001");
  await page.getByLabel("Function").fill("execute(bytes32, address, uint256, int128, uint256)");
  await page.getByLabel("Keys that start with").fill(prefix);
  await page.locator("#confirm").click();
  await sees(page, "#ask-problem", "would cover no unsigned order");
  await page.getByLabel("Ahead").check();
  await confirm(page);
  await sees(page, "#suspensions", `keys from ${prefix}`);

  const keys = Array.from({ length: 8 }, (_, i) => prefix + i);
  await kestrel.submitBatch(keys.map((key) => buy(key, chain)));
  await until("their passes", async () => (await kestrel.suspensions())[0]?.stopped?.passed === keys.length);
  await sees(page, "#queues", "8 suspended");
  await sees(page, "#problems code", "kestrel suspend list");
  await press(page, "Lift held");
  await sees(page, "#ask", "Have been due8: 8 passed a check");
  assert.equal(await page.locator("#ask img, #suspensions img").count(), 0);
  await page.locator("#confirm").click(); // Neither choice is a default.
  await page.getByLabel("Cancel them").check();
  await confirm(page);
  for (const key of keys) assert.equal((await kestrel.wait(key)).failure?.reason, "cancelled");
  await sees(page, "#suspensions", "None is in force");
});

test("any other token sees the counts, and no button that changes anything", async (t) => {
  const { stdout } = await run(dev.binary, ["token", "add", "viewer", "--scope=submit", `--config=${dev.config}`]);
  const token = stdout.trim();
  await until("the token", () => new Kestrel({ api: [dev.api[0]], token }).status().catch(() => undefined));
  const [all] = await kestrel.suspend({ name: "all", chainId: 9003 });
  const page = await open(t, token);
  await press(page, "Count all");
  await sees(page, "#ask", "Have been due0");
  assert.deepEqual(await page.locator("[data-action], #confirm:visible").allInnerTexts(), ["Count…"]);
  await kestrel.lift(all ?? assert.fail(), "release");
});

test("another site can neither post in an admin's name nor frame the page", async (t) => {
  const site = createServer((_, reply) => reply.setHeader("content-type", "text/html").end("<p>Another site"));
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close());
  const signedIn = await open(t);
  await sees(signedIn, "#nodes", /leader/);
  signedIn.removeAllListeners("console").removeAllListeners("request");
  await signedIn.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}/`);
  const posted = signedIn.waitForResponse("**/v1/suspensions/add");
  await signedIn.evaluate(async (api) => {
    const body = '{"name":"forged","chain_id":9001}';
    await fetch(`${api}/v1/suspensions/add`, { method: "POST", mode: "no-cors", credentials: "include", body }).catch(
      String,
    );
    const frame = Object.assign(document.createElement("iframe"), { src: `${api}/ui/` });
    await new Promise((loaded) => document.body.appendChild(frame).addEventListener("load", loaded));
  }, dev.api[0]);
  assert.equal((await posted).status(), 401);
  assert.equal(await signedIn.frameLocator("iframe").locator("#dashboard").count(), 0);
  assert.deepEqual(await kestrel.suspensions(), []);
});
