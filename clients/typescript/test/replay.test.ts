// A replay against scripted calls.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { Kestrel } from "../src/index.ts";

test("a forbidden order ends a replay only during a recovery", async (t) => {
  let shards = [{ shard: 0, generation: 1 }];
  const results = [{ error: { status: 403, code: "forbidden" } }, { order: { key: "b", state: "queued" } }];
  const server = createServer((request, response) => {
    const body = request.url === "/v1/recovery" ? { shards } : { results };
    response.writeHead(200, { "content-type": "application/json" }).end(JSON.stringify(body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const kestrel = new Kestrel({ api: [`http://127.0.0.1:${(server.address() as AddressInfo).port}/`], token: "t" });
  const history = {
    orders: ["a", "b"].map((key) => ({ key, chainId: 9001, to: "0x01" as const })),
    cancelled: [],
    failed: [],
  };
  await assert.rejects(kestrel.replay(history), /forbidden/);
  shards = [];
  const [refused, saved] = await kestrel.replay(history);
  assert.deepEqual([refused?.error?.problem?.status, saved?.order?.key], [403, "b"]);
});

async function serve(t: TestContext, answer: (url: string) => [number, object], timeoutMs?: number) {
  const server = createServer(({ url = "" }, response) => {
    const [status, body] = answer(url);
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return new Kestrel({ api: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "t", timeoutMs });
}

test("a replay passes over top-ups and runs that were seen to fail", async (t) => {
  const own = ["kestrel-top-up-9001-1", "{kestrel-watch:stops:0x1}1"];
  const kestrel = await serve(t, (url) => (url === "/v1/recovery" ? [200, { shards: [] }] : [403, {}]));
  assert.deepEqual(await kestrel.replay({ orders: [], cancelled: own, failed: own }), []);
});

test("a listing says when a recovery may hide orders", async (t) => {
  const listing = (await serve(t, () => [200, { orders: [{ key: "kept" }], recovering: true }])).list("");
  assert.equal((await listing.next()).value.key, "kept");
  await assert.rejects(listing.next(), /504 recovering/);
});

test("a timeout too long for a timer does not fire at once", async (t) => {
  const statuses = [503, 503, 200];
  const kestrel = await serve(t, () => [statuses.shift() ?? 200, { key: "k" }], Number.MAX_SAFE_INTEGER);
  assert.equal((await kestrel.get("k")).key, "k");
});
