// The page in Chromium, against a real cluster with a guard.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Kestrel } from "@kestrel-perps/client";
import { buy, sim, startDevnet, until } from "../../../../clients/typescript/test/devnet.ts";
import { openPage, sees } from "./browser.ts";

const dev = await startDevnet("--guard");
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;
const linkTo = (key: string) => `${dev.api[0]}/ui/#token=${dev.token}&order=${encodeURIComponent(key)}`;

test("a member leads to its carrier, and that to the other members", async (t) => {
  const keys = Array.from({ length: 40 }, (_, i) => `<b>${i}`);
  await kestrel.submitBatch(keys.map((key) => buy(key, chain)));
  const orders = await Promise.all(keys.map((key) => kestrel.wait(key)));
  const second = orders.find(({ carrier }) => carrier?.place === 1) ?? assert.fail("each rode alone");
  const { members = [] } = await kestrel.transaction(second.txHash ?? "0x");
  const page = await openPage(t, linkTo(second.key));
  await page
    .getByRole("link", { name: `member 2 of ${members.length}` })
    .first()
    .click();
  await sees(page, "#members", `${second.key}succeeded`);
  const { gasUsed = 0n } = await kestrel.carrier(second.txHash ?? "0x");
  assert(gasUsed > (second.gasUsed ?? 0n));
  await sees(page, "#history", `coins for ${gasUsed.toLocaleString("en")} gas`);
  assert.deepEqual(
    await page.locator("#members a").allInnerTexts(),
    members.map(({ key }) => key),
  );
  await page.locator("#members a").nth(1).click();
  await sees(page, "#history", `Key${second.key}Stateconfirmed`);
  assert.equal(await page.evaluate("document.activeElement.id"), "close");
});

test("a try on a stuck lane shows that it can still run", async (t) => {
  for (const sender of dev.addresses) await sim(chain, "sim_hold", { sender });
  await kestrel.submit(buy("stuck", chain));
  const { signer, nonce, attempts } = await until("another try", async () => (await kestrel.get("stuck")).tries?.[0]);
  const page = await openPage(t, linkTo("stuck"));
  await sees(page, "#history", new RegExp(`Earlier tries.*can still run.*nonce \\d+ of ${signer}member 1 of 1`));

  // The order now confirms in another carrier, of which the stuck one's hash must say nothing.
  const others = dev.addresses.filter((address) => address.toLowerCase() !== signer.toLowerCase());
  for (const sender of others) await sim(chain, "sim_release", sender);
  assert.equal((await kestrel.wait("stuck")).state, "confirmed");
  const { blocking } = await kestrel.lane(chain.chain_id, signer);
  for (const query of [attempts[0]?.txHash, blocking?.key]) {
    const byHash = await openPage(t, linkTo(query ?? assert.fail()));
    await sees(byHash, "#history", new RegExp(`Statesent.*nonce ${nonce} of ${signer}.*original.*stucknot mined yet`));
    assert.doesNotMatch(await byHash.locator("#history .facts").innerText(), /confirmed|succeeded/);
  }

  // Bug 519: once it is mined, it shows its own fee, and that it did not make the call.
  await sim(chain, "sim_release", signer);
  const late = await openPage(t, linkTo(attempts[0]?.txHash ?? assert.fail()));
  await sees(late, "#history", /Gas paid0\.\d+ coins.*mined/);
  assert.doesNotMatch(await late.locator("#members").innerText(), /succeeded/);

  // Bug 892: the try has closed since the order confirmed, and was given up before.
  await until("its close", async () => (await kestrel.get("stuck")).tries?.every(({ open }) => !open));
  await sees(page, "#timeline", /Signed, and later given up.*Included in block.*Confirmed[^a-z]*$/);
});
