// The page in Chromium, against a real cluster.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Kestrel, type NewOrder } from "@kestrel-perps/client";
import { encodeFunctionData, parseAbi, parseEther, toHex } from "viem";
import { buy, run, sim, startDevnet, until } from "../../../../clients/typescript/test/devnet.ts";
import { lookUp, openPage, sees } from "./browser.ts";

const dev = await startDevnet();
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;
const url = `${dev.api[0]}/ui/`;

const open = (t: TestContext, fragment = `#token=${dev.token}`) => openPage(t, url + fragment);

test("it asks for a token, by keyboard alone, and keeps it only for the tab", async (t) => {
  const page = await open(t, "");
  await page.keyboard.type("wrong\n");
  await sees(page, "#refusal", "The token was refused");
  await page.keyboard.type(` "${dev.token}", \n`);
  await sees(page, "#problems", "All healthy");

  await page.reload();
  await sees(page, "#nodes", /store-\d leader/);
  assert.equal(await page.evaluate("localStorage.length + document.cookie.length"), 0);
  await page.getByRole("button", { name: "Forget token" }).press("Enter");
  assert.equal(await page.evaluate("sessionStorage.length"), 0);
  assert(await page.locator("#dashboard").isHidden());
});

test("a token in the address is used and removed, and both themes fit a phone", async (t) => {
  const page = await open(t);
  await sees(page, "#problems", "All healthy");
  assert.equal(page.url(), url);
  assert.equal(await page.locator("#lanes tbody tr").count(), dev.addresses.length * dev.chains.length);

  await page.setViewportSize({ width: 375, height: 700 });
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 375);
  const spilling = await page
    .locator(".scroll")
    .evaluateAll((all) => all.filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.id));
  assert.deepEqual(spilling, []);
  const background = () => page.evaluate("getComputedStyle(document.documentElement).backgroundColor");
  const light = await background();
  await page.emulateMedia({ colorScheme: "dark" });
  assert.notEqual(await background(), light);
});

test("a watch shows its lag, its subjects and a bad answer, whose words stay text", async (t) => {
  const page = await open(t);
  await sees(page, "#nodes", /leader/);
  assert(await page.locator("#watched").isHidden());
  const watch = {
    definition: { name: "loans", chain_id: 9001 },
    lag_blocks: 1200,
    runs: 3,
    subjects: { armed: 3, closed: 0, unresolved: 1 },
    bad: { subject: "0x7", state: "unresolved", detail: "it reverted: <b>no</b>" },
  };
  await page.route("**/v1/status", async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), watches: [watch] } }),
  );
  await sees(page, "#watches", "loans90011,20033 armed1 unresolved0x7 is unresolved: it reverted: <b>no</b>");

  const [subject, key] = [{ ...watch.bad, version: "0" }, "{kestrel-watch:loans:0x7}1"];
  const runs = [{ key, state: "failed", failure: { reason: "reverted", detail: "<i>" }, attempts: [] }];
  await page.route("**/v1/watches/loans/subjects?*state=unresolved", (r) =>
    r.fulfill({ json: { subjects: [subject] } }),
  );
  await page.route("**/v1/watches/loans/subjects/*7", (r) => r.fulfill({ json: { subject, runs } }));
  await page.getByRole("link", { name: "1 unresolved" }).click();
  await sees(page, "#order", "that are unresolvedClose SubjectStateVersionRun0x7unresolvedit reverted: <b>no</b>");
  await page.keyboard.press("Escape");
  await page.locator("#subject").fill(" 7 ");
  await page.keyboard.press("Enter");
  await sees(page, "#history", `${key}failedreverted: <i>`);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an order is found by key or hash, and a key made of HTML stays text", async (t) => {
  const key = `<img src=x onerror="document.title='owned'"><b>&amp;#?%20`;
  const page = await open(t);
  await kestrel.submit(buy(key, chain));
  await lookUp(page, ` ${key} `);
  await sees(page, "#history .chip", "confirmed");
  assert.equal(await page.locator("#history dd").first().textContent(), key);
  assert.equal(await page.locator("#order img, #order b").count(), 0);

  const { txHash } = await kestrel.get(key);
  assert(txHash);
  await lookUp(page, txHash.toUpperCase());
  await sees(page, "#history tbody tr", new RegExp(`mined.*${txHash}`));

  await lookUp(page, "<i>nobody");
  await sees(page, "#order-problem", "No order has the key “<i>nobody”.");
  await sees(page, "#counts", /confirmed1failed0/);
  assert.match((await page.locator("#wait path").first().getAttribute("d")) ?? "", /^M[\d.]+ [\d.]+h0$/);
});

test("a transaction that a fee bump has replaced is not shown as the one that ran", async (t) => {
  const [sender] = dev.addresses;
  await sim(chain, "sim_hold", { sender });
  await kestrel.submit({ ...buy("bumped", chain), signer: sender });
  await until("a bump", async () => (await kestrel.get("bumped")).attempts[1]);
  await sim(chain, "sim_release", sender);
  const { txHash, attempts } = await kestrel.wait("bumped");
  const replaced = attempts.find((attempt) => attempt.txHash !== txHash)?.txHash ?? assert.fail();
  const page = await open(t, `#token=${dev.token}&order=${replaced}`);
  await sees(page, "#history", "bumped");
  const shown = await page.locator("#history").innerText();
  assert.doesNotMatch(shown, /confirmed|succeeded/);
  assert.match(shown, new RegExp(`not mined.*${txHash}`, "s"));
});

test("a link to an order outlasts the sign-in, and its key keeps its spaces", async (t) => {
  const key = "two  spaces";
  await kestrel.submit(buy(key, chain));
  const page = await open(t, `#order=${encodeURIComponent(key)}`);
  await page.keyboard.type(`${dev.token}\n`);
  await sees(page, "#history", /coins for [\d,]+ gas/);
  assert.equal(await page.locator("#history dd").first().innerText(), key);
});

test("an open order is in the address, and a lookup that gets no answer is made again", async (t) => {
  const key = "{a}limits & all";
  await kestrel.submit({ ...buy(key, chain), gasLimit: 400_000n, maxFee: parseEther("0.5") });
  const page = await open(t);
  await sees(page, "#nodes", /leader/);
  await page.route("**/v1/orders/*", (route) => route.fulfill({ status: 503, json: {} }), { times: 1 });
  await lookUp(page, key);
  await sees(page, "#history", "Gas limit400,000Max fee0.5 coins");
  await page.reload();
  await sees(page, "#history", key);
  await page.keyboard.press("Escape");
  await page.waitForURL(url);
  await lookUp(page, key);
  await sees(page, "#history", key);
  await page.goBack();
  await page.locator("#order").waitFor({ state: "hidden" });
  assert.equal(page.url(), url);
});

test("during a recovery a hash is still found, and an adopted order shows its transaction", async (t) => {
  await kestrel.submit(buy("recovering", chain));
  const { txHash } = await kestrel.wait("recovering");
  assert(txHash);
  const page = await open(t);
  await sees(page, "#nodes", /leader/);
  await page.route("**/v1/orders/*", (route) => route.fulfill({ status: 503, json: { detail: "it cannot tell" } }));
  await page.route("**/v1/transactions/*", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), adopted_by: "ops" } });
  });
  await lookUp(page, txHash);
  await sees(page, "#history", new RegExp(`recovering.*Adopted${txHash} by ops`));
  await lookUp(page, "unknown");
  await sees(page, "#order-problem", "it cannot tell");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an order shows its tokens, and links to the one that it waits for", async (t) => {
  await kestrel.submit({ ...buy("{p}exit", chain), after: "{p}<b>entry" });
  const page = await open(t, `#token=${dev.token}&order=${encodeURIComponent("{p}exit")}`);
  await sees(page, "#history", /waiting.*Submitted by\w.*it waits for \{p\}<b>entry, which has not been submitted/);
  await kestrel.cancel("{p}<b>entry");
  await sees(page, "#history", /dependency failed/);
  await page.locator("#history a").click();
  await sees(page, "#history", /Key\{p\}<b>entry.*Cancelled by\w/);
});

test("a figure that was never read is unknown", async (t) => {
  const page = await open(t);
  await page.route("**/v1/status", async (route) => {
    const json = await (await route.fetch()).json();
    json.chains = [{ ...json.chains[0], unread: true, fees: { ceiling: "1000000000", spent: "0" } }];
    await route.fulfill({ json });
  });
  await page.route("**/v1/lanes?*", async (route) => {
    const [lane] = (await (await route.fetch()).json()).lanes;
    await route.fulfill({ json: { lanes: [{ ...lane, unstarted: true, balance: undefined, lasts_ms: undefined }] } });
  });
  await sees(page, "#chains", /activeunknownunknown/);
  await sees(page, "#queues", /unknownunknownunknown10/);
  await sees(page, "#lanes", /activeunknownunknownunknown/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("with a shard down, counts are not shown as totals", async (t) => {
  const page = await open(t);
  await sees(page, "#nodes", /all version \d/);
  await page.route("**/v1/status", async (route) => {
    const status = await (await route.fetch()).json();
    status.shards.push({ ...status.shards[0], shard: 1, leader: "" });
    await route.fulfill({ json: status });
  });
  await sees(page, "#partial", "the 1 of 2 shards that answer");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an unfunded lane comes first, with its advice, until it is funded", async (t) => {
  const page = await open(t);
  const signer = dev.addresses[2];
  await sim(chain, "sim_setBalance", signer, "0x0");
  await sees(page, "#problems", new RegExp(`1 lane: unfunded.*Send the chain's native coin.*${signer}`, "i"));
  await sees(page, "#lanes tbody tr:first-child", new RegExp(`unfunded${chain.chain_id}${signer}`, "i"));
  await sim(chain, "sim_setBalance", signer, toHex(parseEther("100")));
  await sees(page, "#problems", "All healthy");
});

test("a blocking nonce links to its order, and keeps the focus across refreshes", async (t) => {
  const page = await open(t);
  for (const sender of dev.addresses) await sim(chain, "sim_hold", { sender });
  t.after(() => sim(chain, "sim_heal"));
  await kestrel.submit(buy("held a+b&c", chain));
  await sees(page, "#problems", "1 lane: stuck");
  await page.locator("#lanes a").focus();
  const source = await page.locator("#source").textContent();
  await until("a refresh", async () => (await page.locator("#source").textContent()) !== source);
  await page.keyboard.press("Enter");
  await sees(page, "#history", /held a\+b&c.*original/);
});

test("a paused chain is one problem that says who paused it, and its queue shows by priority", async (t) => {
  const page = await open(t);
  const setMode = (mode: string) => run(dev.binary, ["set", "chain", "9002", `--mode=${mode}`, `--dir=${dev.dir}`]);
  await sees(page, "#problems", "All healthy");
  await setMode("paused");
  await sees(page, "#problems", /chain 9002: paused.*set by \S+ at/);
  await kestrel.submit({ ...buy("delayed", chain), chainId: 9002, priority: "urgent" });
  const cells = page.locator("#queues tbody tr").nth(1).locator("td");
  await until("its queue", async () => (await cells.allInnerTexts()).slice(0, 4).join() === "9002,1,0,0");
  await lookUp(page, "delayed");
  await sees(page, "#history", /PriorityurgentQueuewaiting for.*Its chainpaused/);
  await until("one problem", async () => (await page.locator(".problem").count()) === 1);
  assert(await page.locator("#chains").evaluate((e) => e.scrollWidth <= e.clientWidth));
  await setMode("active");
  await sees(page, "#chains", /9002.*active.* by \S+, /);
  await until("its fee", async () => Number(await cells.last().innerText()) > 0);
});

test("a stop shows its trigger's reading, and then why it was late", async (t) => {
  const data = encodeFunctionData({ abi: parseAbi(["function price(uint256)"]), args: [0n] });
  const stop = (value: bigint): NewOrder => ({
    ...buy("late", chain),
    revision: value === 0n ? 1 : 2,
    trigger: { to: chain.perps, data, op: "lte", signed: false, value },
  });
  await kestrel.submit(stop(0n));
  const page = await open(t, `#token=${dev.token}&order=late`);
  await sees(page, "#history", /Trigger read2500 \(block \d.*s ago/);
  await kestrel.setChain(chain.chain_id, { mode: "paused" });
  await kestrel.submit(stop(2500n));
  await sees(page, "#waits li", /\d spause: its chain or its lanes were paused/);
  await kestrel.setChain(chain.chain_id, { mode: "active" });
  await sees(page, "#timeline", /Accepted.*Fired on 2500 in block.*Signed.*Included in block.*Confirmed/);
  await sees(page, "#history h3", "from firing to its block");
});

test("each endpoint's use is shown against its limit, by kind of work", async (t) => {
  const page = await open(t);
  await sees(page, "#endpoints", /FollowingSendsUrgent checksChecksPollsSweeps.*none known/);
  await page.route("**/v1/status", async (route) => {
    const json = await (await route.fetch()).json();
    const use = [
      { kind: "following", units: 200 },
      { kind: "checks", units: 400, waits: true },
    ];
    for (const one of json.chains) one.endpoints = [{ endpoint: 2, limit: 800, learnt: true, use }];
    await route.fulfill({ json });
  });
  await sees(page, "#endpoints", /90012800learnt600 75%200400waits/);
  await page.unrouteAll({ behavior: "wait" });
});

test("a warning is a problem, with its advice, and its text stays text", async (t) => {
  const page = await open(t);
  await page.route("**/v1/status", async (route) => {
    const warning = { kind: "new_kind", urgent: true, node: "store-2", chain_id: 9001, detail: "<hr>" };
    const warnings = [warning, { ...warning, node: "store-3", detail: "endpoint 1" }].map((w) => ({
      ...w,
      why: "It is odd.",
      advice: "Mend it.",
    }));
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), health: "degraded", warnings } });
  });
  await sees(
    page,
    "#problems .bad",
    /2 places: new kind.*It is odd. Mend it.store-2, chain 9001: <hr>store-3, chain 9001: endpoint 1/,
  );
  await sees(page, "#chains", "degraded");
  assert.doesNotMatch(await page.locator("#problems").innerText(), /healthy/i);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("of 480 lanes, the unhealthy one is first and a filter finds any other", async (t) => {
  const page = await open(t);
  await page.route("**/v1/lanes?*", async (route) => {
    const [model] = (await (await route.fetch()).json()).lanes;
    const lanes = Array.from({ length: 480 }, (_, i) => {
      const health = i === 400 ? "new_cause" : "healthy";
      return { ...model, signer: toHex(0xabc000 + i, { size: 20 }), health, detail: i === 400 ? "<hr>" : "" };
    });
    await route.fulfill({ json: { lanes } });
  });
  await sees(page, "#lanes tbody tr:first-child", /new cause.*abc190.*<hr>/);
  assert.equal(await page.locator("#lanes tbody tr").count(), 480);
  await page.getByLabel("Filter lanes").fill("ABC1DF");
  await sees(page, "#shown", "1 of 480");
  await page.unrouteAll({ behavior: "wait" });
});

test("it shows dead nodes, a lost quorum and an unreachable API, and recovers", async (t) => {
  const page = await open(t);
  await sees(page, "#problems", "All healthy");
  await dev.kill("store-1");
  await sees(page, "#problems", /store-1: store down.*Start it.*shard 0 stops if it loses another/);
  await dev.kill("store-2");
  await sees(page, "#problems", /no leader.*Start all of its stores.*kestrel restore.*Lanes are stale/);
  assert(await page.locator("#suspending").isHidden());

  await dev.kill("executor-1");
  await sees(page, "#stale", /Stale since .* unreachable/);
  for (const name of ["store-1", "store-2", "executor-1"]) dev.restart(name);
  await page.locator("#dashboard:not(.stale)").waitFor();
  await sees(page, "#problems", "All healthy");
});

test("an order's amounts, revision and spaces are shown exactly", async (t) => {
  const page = await open(t);
  const order = { key: "k", state: "queued", attempts: [], value: "1999600000000000001", oco: "two  spaces" };
  const body = JSON.stringify(order).replace("{", '{"revision":1799332843123456789,');
  await page.route("**/v1/orders/k", (route) => route.fulfill({ body }));
  await sees(page, "#nodes", /leader/);
  await lookUp(page, "k");
  await sees(page, "#history", "Revision");
  const shown = await page.locator("#history").innerText();
  for (const exact of ["1.999600000000000001 coins", "1799332843123456789", order.oco])
    assert(shown.includes(exact), shown);
});

test("an order whose final block was undone says so, and is followed until it ends again", async (t) => {
  const page = await open(t);
  let order: object = { key: "k", state: "confirmed", attempts: [], undone: true };
  await page.route("**/v1/orders/k", (route) => route.fulfill({ json: order }));
  await sees(page, "#nodes", /leader/);
  await lookUp(page, "k");
  await sees(page, "#history", /confirmed, but undone.*reorganised away/);
  order = { key: "k", state: "failed", attempts: [] };
  await sees(page, "#history", /failed/);
});

test("the banner counts only the lanes that take orders", async (t) => {
  const page = await open(t, "");
  await page.route("**/v1/status", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), troubles: [], warnings: [] } });
  });
  await page.route("**/v1/lanes*", async (route) => {
    const { lanes } = (await (await route.fetch()).json()) as { lanes: object[] };
    const health = (i: number) => (i === 0 ? "stuck" : "healthy");
    await route.fulfill({ json: { lanes: lanes.slice(0, 3).map((lane, i) => ({ ...lane, health: health(i) })) } });
  });
  await page.keyboard.type(`${dev.token}\n`);
  await sees(page, "#problems", "All healthy");
  assert.match(await page.locator("#problems").innerText(), /2 of 3 lanes take orders/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
