// The provider across a restore, against scripted stores.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Endpoint } from "../src/endpoint.ts";
import { type Address, type Kestrel, KestrelError, KestrelProvider, type NewOrder } from "../src/index.ts";
import type { History } from "../src/replay.ts";
import { pause } from "../src/time.ts";
import { openBug } from "./knownbug.ts";

const address = `0x${"11".repeat(20)}` as const;
const [limit, market, next] = ["0x01", "0x02", "0x03"];
const failure = (reason: string) => ({ state: "failed", failure: { reason, detail: "" }, attempts: [] });

/** Until the restore, the call `limit` reverts and no other is mined. After it, every call that is submitted succeeds. */
class Stores {
  readonly orders = new Map<string, { key: string; state: string; held?: boolean; oco?: string; adoptedBy?: string }>();
  readonly #won = new Set<string | undefined>();
  readonly ran: unknown[] = [];
  readonly reverting = new Set<unknown>([limit]);
  #restored = false;

  restore(kept: boolean) {
    this.#restored = true;
    if (!kept) this.orders.clear();
    for (const [key, order] of this.orders) this.orders.set(key, { key: order.key, state: "queued", held: true });
  }

  /** The signed calls are mined first. Their marks name their keys and sets, and nothing else is left. */
  restoreAfterTheEnd() {
    const mined = [...this.orders.values()].filter(({ state }) => state === "sent");
    this.restore(false);
    for (const { key, oco } of mined) {
      this.orders.set(key, { key, state: "confirmed", adoptedBy: "the recovery" });
      this.#won.add(oco);
    }
  }

  async lanes() {
    return [];
  }

  async cancel(key: string) {
    if (!this.orders.has(key)) this.orders.set(key, { key, ...failure("cancelled") });
    return this.get(key);
  }

  async submit({ key, data, oco, signer }: NewOrder) {
    if (this.orders.has(key) && !this.orders.get(key)?.held) return;
    const superseded = { key, oco, signer, signerNamed: true, ...failure("superseded") };
    if (this.#won.has(oco)) return void this.orders.set(key, superseded);
    if (this.#restored) this.ran.push(data);
    const before = this.reverting.has(data) ? failure("simulation_reverted") : { state: "sent" };
    this.orders.set(key, { key, oco, ...(this.#restored ? { state: "confirmed", outcome: "succeeded" } : before) });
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

function run(t: TestContext, stores: Stores, signer: Address = address) {
  t.mock.method(Endpoint.prototype, "verify", async () => {});
  t.mock.method(Endpoint.prototype, "read", async () => null);
  const config = { chainId: 1, rpc: "http://127.0.0.1:1", job: "{desk}", signer };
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

test("a job that ended before a restore takes the same path in each rerun, and can go on", async (t) => {
  const stores = new Stores();
  const wider = "0x04";
  stores.reverting.add(wider);
  const script = async () => {
    const { send } = run(t, stores);
    const last = await send(limit)
      .catch(() => send(limit))
      .catch(() => send(wider))
      .catch(() => send(market));
    return { send, last };
  };
  const { last } = await script();
  stores.restoreAfterTheEnd();
  assert.equal((await script()).last, last);
  const rerun = await script();
  await rerun.send(next);
  assert.deepEqual([rerun.last, stores.ran], [last, [next]]);
});

test("a script that lives through a restore replays its failures, though none of its orders is lost", async (t) => {
  const stores = new Stores();
  const wider = "0x04";
  stores.reverting.add(wider);
  const script = async () => {
    const { send } = run(t, stores);
    await Promise.any([send(limit), send(wider)]).catch(() => send(market));
    return send;
  };
  const send = await script();
  stores.restoreAfterTheEnd();
  await send(next);
  await pause(50);
  await script();
  assert.deepEqual(stores.ran, [next]);
});

test("after a restore, another sender does not repeat a call that ran on a later try", async (t) => {
  const stores = new Stores();
  const { send } = run(t, stores);
  await assert.rejects(send(limit));
  stores.reverting.clear();
  await send(limit);
  stores.restoreAfterTheEnd();
  await assert.rejects(run(t, stores, `0x${"22".repeat(20)}`).send(limit), { code: -32003 });
  assert.deepEqual(stores.ran, []);
});

openBug(329, "a restore revives neither of two calls that failed together", /it has run/, async (t) => {
  const stores = new Stores();
  stores.reverting.add(next);
  const script = () => {
    const { send } = run(t, stores);
    return Promise.any([send(limit), send(next)]).catch(() => send(market));
  };
  await script();
  stores.restoreAfterTheEnd();
  await script();
  assert.deepEqual(stores.ran, [], "one had failed, and it has run");
});
