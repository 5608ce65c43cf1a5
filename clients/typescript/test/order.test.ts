// The order of a script's calls, through real reorgs.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Hex } from "viem";
import { Kestrel, type KestrelProvider } from "../src/index.ts";
import { newDesk } from "./desk.ts";
import { rpcOf, sim, startDevnet, until } from "./devnet.ts";

const dev = await startDevnet("--guard");
const kestrel = new Kestrel(dev);
const [chain] = dev.chains;
const [signer] = dev.addresses;

const statusOf = async ({ request }: KestrelProvider, handle: Hex) =>
  (
    (await until("a receipt", () => request({ method: "eth_getTransactionReceipt", params: [handle] }))) as {
      status: Hex;
    }
  ).status;

/** Mines a call by hand, so that it does not become final. */
async function mined(provider: KestrelProvider, sending: Promise<Hex>) {
  const handle = await sending;
  const order = await until("the call's block", async () => {
    const { txHash = "0x", ...order } = (await provider.order(handle)) ?? assert.fail();
    const sent = await rpcOf(chain)
      .getTransaction({ hash: txHash })
      .catch(() => undefined);
    if (sent?.blockNumber === null) await sim(chain, "sim_mine", 1);
    return order.outcome === "succeeded" ? order : undefined;
  });
  return { handle, ...order };
}

for (const passed of [true, false]) {
  const end = passed ? "fails, if a later one has passed it" : "goes again, if none has";

  test(`a signer's call that a reorg undoes and miners then shun ${end}`, async () => {
    const desk = await newDesk(chain);
    const provider = desk.run(kestrel, { signer });
    await sim(chain, "sim_setFaults", { halt: true });
    const { handle, nonce, blockNumber = 0n } = await mined(provider, desk.buy("a")(provider));
    if (passed) await mined(provider, desk.buy("b")(provider));
    const depth = Number((await rpcOf(chain).getBlockNumber()) + 1n - blockNumber);
    await sim(chain, "sim_hold", { sender: signer, nonce, calls: 1 });
    await sim(chain, "sim_reorg", { depth, orphans: "repool" });
    await sim(chain, "sim_setFaults", {});
    await until("the no-op", async () => (await kestrel.get(`${desk.job}:{script-0}${handle}`)).outcome === "noop");
    const status = await statusOf(provider, handle);
    assert.deepEqual([status, await desk.trades(kestrel)], passed ? ["0x0", ["b"]] : ["0x1", ["a"]]);
    assert.equal(await statusOf(desk.run(kestrel, { signer }), handle), status, "another process sees another end");
  });
}

test("a guarded call follows each of several that overlapped, by the guard or by their finality", async () => {
  const desk = await newDesk(chain);
  const provider = desk.run(kestrel, { guard: chain.guard ?? assert.fail() });
  const earlier = await Promise.all(["a", "b", "c"].map((name) => desk.buy(name)(provider)));
  const { after, acceptedAt } = (await provider.order(await desk.buy("d")(provider))) ?? assert.fail();
  for (const handle of earlier) {
    const { key, endedAt } = (await provider.order(handle)) ?? assert.fail();
    assert(key === after || Number(endedAt) <= Number(acceptedAt), `nothing keeps it behind ${key}`);
  }
});

test("with `ordered` off, no send waits for a block", async () => {
  const desk = await newDesk(chain);
  const provider = desk.run(kestrel, { signer }, { ordered: false });
  await sim(chain, "sim_setFaults", { halt_inclusion: true });
  const first = await desk.buy("a")(provider);
  // A lane that has become stuck signs no more, so it is their orders that show these to have gone ahead.
  const later = Promise.all(["b", "c"].map((name) => desk.buy(name)(provider)));
  await until("three open orders", async () => {
    let open = 0;
    for await (const { key } of kestrel.list(`${desk.job}:`)) if (!key.includes("probe-")) open++;
    return open === 3;
  });
  await sim(chain, "sim_heal");
  for (const handle of [first, ...(await later)]) assert(!(await provider.order(handle))?.once);
  assert.equal((await desk.trades(kestrel)).length, 3);
});
