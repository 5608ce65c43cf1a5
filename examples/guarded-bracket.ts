// An entry with its stop-loss and take-profit, all submitted at once, through the guard. Start `kestrel dev --guard` first.
import assert from "node:assert/strict";
import { expectOnChain, guard, kestrel, movePrice, positionIs, priceIs, trade } from "./venue.ts";

assert(guard, "this cluster has no guard: start `kestrel dev --guard` in a new directory");
await movePrice(2500n);

// The guard undoes a call unless its postconditions hold, so "succeeded" means that the position is as planned.
const entry = await kestrel.submit({ ...trade("entry", 10n), postconditions: [positionIs(10n)] });
const exit = { after: entry.key, oco: "exit", postconditions: [positionIs(0n)] };
const stop = await kestrel.submit({ ...trade("stop", -10n), ...exit, trigger: priceIs("lte", 2400n) });
const take = await kestrel.submit({ ...trade("take", -10n), ...exit, trigger: priceIs("gte", 2700n) });

// The price falls through the stop before the entry is final, then whips up through the target.
await kestrel.wait(entry.key, { state: "included" });
await movePrice(2390n);
await kestrel.wait(stop.key, { state: "included" });
await movePrice(2750n);

const stopped = await kestrel.wait(stop.key);
assert.deepEqual([stopped.state, stopped.carrier?.guard], ["confirmed", guard]);
assert.equal((await kestrel.wait(take.key)).failure?.reason, "superseded");
const entered = await kestrel.get(entry.key);
console.log(`the entry traded in block ${entered.blockNumber}, and its stop-loss in block ${stopped.blockNumber}`);
await expectOnChain({ position: 0n, fills: 2n });
