// The TypeScript part of test/interfaces. Its arguments are a cluster.json, "client" or "provider", and a file of orders.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { type Address, type Hex, Kestrel, KestrelProvider } from "../src/index.ts";

const [infoFile = "", part, ordersFile = ""] = process.argv.slice(2);
const info: {
  api: string[];
  token: string;
  addresses: [Address];
  chains: [{ chain_id: number; rpc: [string]; guard?: Address }];
} = JSON.parse(readFileSync(infoFile, "utf8"));
const orders: { key: string; to: Address; data: Hex; not_before: string; expires_at: string }[] = JSON.parse(
  readFileSync(ordersFile, "utf8"),
);
const [{ chain_id: chainId, rpc, guard }] = info.chains;
const kestrel = new Kestrel({ api: info.api, token: info.token });
const prefix = `${part}-${orders.length}:`;

/** The work returns how many right answers it got. */
async function timed(name: string, work: () => Promise<number>): Promise<void> {
  const began = performance.now();
  assert.equal(await work(), orders.length, name);
  const took = (performance.now() - began).toFixed(1);
  console.log(`${name.padEnd(22)} ${String(orders.length).padStart(7)} in ${took.padStart(8)} ms`);
}

async function throughClient(): Promise<void> {
  const resting = orders.map(({ key, to, data, not_before, expires_at }) => ({
    key: prefix + key,
    chainId,
    to,
    data,
    notBefore: new Date(not_before),
    expiresAt: new Date(expires_at),
  }));
  await timed(
    "ts/batch",
    async () => (await kestrel.submitBatch(resting)).filter((result) => "order" in result).length,
  );
  await timed("ts/list", async () => {
    let listed = 0;
    for await (const order of kestrel.list(prefix)) if (order.state === "waiting") listed++;
    return listed;
  });
  await timed("ts/events", async () => {
    let seen = 0;
    for await (const _ of kestrel.events({ cursor: "oldest", prefix })) if (++seen === orders.length) break;
    return seen;
  });
  await timed("ts/cancel", async () => (await kestrel.cancelPrefix(prefix)).cancelled);
}

async function throughProvider(): Promise<void> {
  const sender = guard ? { guard } : { signer: info.addresses[0] };
  const { request } = new KestrelProvider(kestrel, { chainId, rpc: rpc[0], job: prefix, ...sender });
  let handles: unknown[] = [];
  await timed("provider/send", async () => {
    handles = await Promise.all(
      orders.map(({ to, data }) => request({ method: "eth_sendTransaction", params: [{ to, data }] })),
    );
    return new Set(handles).size;
  });
  const successes = async () => {
    const receipts = await Promise.all(
      handles.map((handle) => request({ method: "eth_getTransactionReceipt", params: [handle] })),
    );
    return receipts.filter((receipt) => (receipt as { status: Hex } | null)?.status === "0x1").length;
  };
  for (let polls = 0; polls < 100 && (await successes()) < orders.length; polls++) await sleep(300);
  await timed("provider/receipt", successes);
}

await kestrel.status(); // Node loads `fetch` at its first use.
await (part === "client" ? throughClient() : throughProvider());
