// A replay against scripted calls.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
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
