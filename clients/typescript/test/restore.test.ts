// The provider across a restore, against scripted stores.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Endpoint } from "../src/endpoint.ts";
import { type Kestrel, KestrelError, KestrelProvider, type NewOrder } from "../src/index.ts";
import type { History } from "../src/replay.ts";
import { pause } from "../src/time.ts";
import { openBug } from "./knownbug.ts";

const address = `0x${"11".repeat(20)}` as const;
const [limit, market, next] = ["0x01", "0x02", "0x03"];
const failure = (reason: string) => ({ state: "failed", failure: { reason, detail: "" }, attempts: [] });

/** Until the restore, the call `limit` reverts and no other is mined. After it, every call that is submitted succeeds. */
class Stores {
  readonly orders = new Map<string, { key: string; state: string; held?: boolean }>();
  readonly ran: unknown[] = [];
  #restored = false;

  restore(kept: boolean) {
    this.#restored = true;
    if (!kept) this.orders.clear();
    for (const [key, order] of this.orders) this.orders.set(key, { key: order.key, state: "queued", held: true });
  }

  async submit({ key, data }: NewOrder) {
    if (this.orders.has(key) && !this.orders.get(key)?.held) return;
    if (this.#restored) this.ran.push(data);
    const before = data === limit ? failure("simulation_reverted") : { state: "sent" };
    this.orders.set(key, { key, ...(this.#restored ? { state: "confirmed", outcome: "succeeded" } : before) });
  }

  async get(key: string) {
    const order = this.orders.get(key);
    if (order) return order;
    throw new KestrelError({ problem: { status: 404, code: "not_found", detail: "" } });
  }

  async wait(key: string) {
    for (let left = 200; (await this.get(key)).held; await pause(50)) assert(left--, "it stays held");
    return this.get(key);
  }

  async replay({ orders, failed }: History) {
    for (const key of failed) this.orders.set(key, { key, ...failure("cancelled") });
    for (const order of orders) await this.submit(order);
    return [];
  }
}

function run(t: TestContext, stores: Stores) {
  t.mock.method(Endpoint.prototype, "verify", async () => {});
  t.mock.method(Endpoint.prototype, "read", async () => null);
  const config = { chainId: 1, rpc: "http://127.0.0.1:1", job: "{desk}", signer: address };
  const { request } = new KestrelProvider(stores as unknown as Kestrel, config);
  const send = (data?: string) => request({ method: "eth_sendTransaction", params: [{ to: address, data }] });
  return { request, send, buy: () => send(limit).catch(() => send(market)) };
}

for (const kept of [false, true]) {
  const fate = kept ? "held" : "lost";

  test(`a wait for a ${fate} call replays it, and not the one that had failed`, async (t) => {
    const stores = new Stores();
    const { request, buy } = run(t, stores);
    const handle = await buy();
    stores.restore(kept);
    await request({ method: "eth_getTransactionReceipt", params: [handle] });
    await pause(50);
    assert.deepEqual(stores.ran, [market]);
    await run(t, stores).buy();
    assert.deepEqual(stores.ran, [market], "a rerun takes another path");
  });

  test(`a wait that polls only for the transaction of a ${fate} call replays it`, async (t) => {
    const stores = new Stores();
    const { request, buy } = run(t, stores);
    const handle = await buy();
    stores.restore(kept);
    await request({ method: "eth_getTransactionByHash", params: [handle] });
    await pause(50);
    assert.deepEqual(stores.ran, [market]);
  });

  test(`a send that follows a ${fate} call runs after it`, async (t) => {
    const stores = new Stores();
    const { send, buy } = run(t, stores);
    await buy();
    stores.restore(kept);
    await send(next);
    assert.deepEqual(stores.ran, [market, next]);
  });
}

openBug(329, "a job that ended before a restore takes the same path in a rerun", /it has run/, async (t) => {
  const stores = new Stores();
  await run(t, stores).buy();
  stores.restore(false);
  await run(t, stores).buy();
  assert(!stores.ran.includes(limit), "the limit had failed, and it has run");
});
