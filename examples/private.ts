// A trade that outlasts an outage of every relay, and reaches no public pool. Start `kestrel dev --private` first.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { createPublicClient, http } from "viem";
import { endpoint, expectOnChain, kestrel, openPosition, trade } from "./venue.ts";

const simulator = createPublicClient({ transport: http(endpoint) });

/** The simulator lists its two public endpoints first, and then its two relays. */
const [publicEndpoints, relays] = [
  [0, 1],
  [2, 3],
];

async function setRelaysDown(down: boolean): Promise<void> {
  for (const relay of relays) {
    await simulator.request<{ Parameters: [number, { down: boolean }]; ReturnType: boolean }>({
      method: "sim_setEndpointFaults",
      params: [relay, { down }],
    });
  }
}

async function publicSends(): Promise<number> {
  type Status = { endpoints: { calls?: Record<string, number> }[] };
  const { endpoints } = await simulator.request<{ Parameters: []; ReturnType: Status }>({
    method: "sim_status",
    params: [],
  });
  return publicEndpoints.reduce((sum, i) => sum + (endpoints[i]?.calls?.eth_sendRawTransaction ?? 0), 0);
}

const before = await publicSends();
await openPosition(10n, 2500n);

await setRelaysDown(true);
const { key } = await kestrel.submit(trade("close", -10n));
await sleep(3000);
console.log(`while the relays are down, the order is ${(await kestrel.get(key)).state}`);
await setRelaysDown(false);

assert.equal((await kestrel.wait(key)).state, "confirmed");
assert.equal(await publicSends(), before);
console.log("no public endpoint was sent a transaction");
await expectOnChain({ position: 0n, fills: 2n });
