// A stop-loss and a take-profit around one position. At most one of them ever trades.
import assert from "node:assert/strict";
import { expectOnChain, kestrel, movePrice, openPosition, positionIs, priceIs, trade } from "./venue.ts";

await openPosition(10n, 2500n);

const exit = { oco: "exit", preconditions: [positionIs(10n)] };
const stop = await kestrel.submit({ ...trade("stop", -10n), ...exit, trigger: priceIs("lte", 2400n) });
const take = await kestrel.submit({ ...trade("take", -10n), ...exit, trigger: priceIs("gte", 2700n) });

// The price falls through the stop, then whips up through the target before the stop is final.
await movePrice(2390n);
await kestrel.wait(stop.key, { state: "included" });
await movePrice(2750n);

assert.equal((await kestrel.wait(stop.key)).state, "confirmed");
assert.equal((await kestrel.wait(take.key)).failure?.reason, "superseded");
console.log("the stop-loss confirmed, and the take-profit was superseded");
await expectOnChain({ position: 0n, fills: 2n });
