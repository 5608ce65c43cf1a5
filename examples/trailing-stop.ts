// A stop that follows the price up, 100 below its high. Each revision replaces the last in one write.
import assert from "node:assert/strict";
import { expectOnChain, kestrel, movePrice, openPosition, positionIs, priceIs, trade } from "./venue.ts";

await openPosition(10n, 2500n);

const stop = { ...trade("trail", -10n), preconditions: [positionIs(10n)] };
for (const [revision, high] of [2500n, 2580n, 2660n, 2740n].entries()) {
  await movePrice(high);
  await kestrel.submit({ ...stop, revision, trigger: priceIs("lte", high - 100n) });
  console.log(`revision ${revision} rests at ${high - 100n}`);
}

// Only the last revision, at 2640, fires at this price.
await movePrice(2630n);

assert.equal((await kestrel.wait(stop.key)).state, "confirmed");
console.log("the trailing stop confirmed");
await expectOnChain({ position: 0n, fills: 2n });
