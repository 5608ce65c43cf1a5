// A TWAP that buys one unit a second for five minutes, and is stopped after its third slice.
import assert from "node:assert/strict";
import { expectOnChain, kestrel, movePrice, tag, trade } from "./venue.ts";

await movePrice(2500n);

const start = Date.now();
const slices = Array.from({ length: 300 }, (_, i) => ({
  ...trade(`twap-${i}`, 1n),
  notBefore: new Date(start + i * 1000),
  // After an outage, slices more than 20 s late expire instead of all trading at once.
  expiresAt: new Date(start + i * 1000 + 20_000),
}));
for (const { error } of await kestrel.submitBatch(slices)) assert.ifError(error);

await kestrel.wait(`${tag}twap-2`);
await kestrel.cancelPrefix(`${tag}twap-`);

// A slice that was already signed may still trade, so count only once every slice has ended.
let bought = 0n;
for (const { key } of slices) {
  if ((await kestrel.wait(key)).state === "confirmed") bought++;
}
console.log(`${bought} of ${slices.length} slices traded before the stop`);
assert(bought >= 3n && bought < slices.length);
await expectOnChain({ position: bought, fills: bought });
