// Empties every key of `kestrel dev --treasury`, and trades all the same.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { formatEther, http } from "viem";
import { chainId, control, expectOnChain, kestrel, movePrice, trade } from "./venue.ts";

const lanes = async () => ((await kestrel.status()).funds ?? []).filter((lane) => lane.chainId === chainId);
const paid = async () => (await lanes()).find((lane) => lane.treasury)?.treasury?.paid;
const before = await paid();
assert(before !== undefined, "this cluster has no treasury: start one with `kestrel dev --treasury`");

const simulator = http(control)({});
for (const { signer, treasury } of await lanes()) {
  if (!treasury) await simulator.request({ method: "sim_setBalance", params: [signer, "0x0"] });
}
while ((await paid()) === before) await sleep(100);

await movePrice(2500n);
const order = trade("buy", 1n);
await kestrel.submit(order);
await kestrel.wait(order.key);

for (const { signer, balance, treasury } of await lanes()) {
  const note = treasury ? `, and has paid ${formatEther(treasury.paid)} of ${formatEther(treasury.dailyCap)}` : "";
  console.log(`${signer} has ${balance === undefined ? "unknown" : formatEther(balance)} coins${note}`);
}
await expectOnChain({ position: 1n, fills: 1n });
