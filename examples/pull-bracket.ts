// An entry with a bracket after it, on a venue that wants a signed price in every call. Fills are booked from webhooks.
// The cluster must allow that venue: kestrel dev --allow 0x0000000000000000000000000000000000009900
import assert from "node:assert/strict";
import { decodeEventLog, parseAbi } from "viem";
import { startServices } from "./services.ts";
import { expectOnChain, kestrel, market, priceIs, tag, trade } from "./venue.ts";

const abi = parseAbi([
  "event Executed(bytes32 indexed keyHash, address indexed trader, uint256 market, int256 sizeDelta, uint256 price, int256 position)",
]);

// The books are keyed by order, so an event that comes twice is booked once.
const fills = new Map<string, { size: bigint; price: bigint }>();
const failures = new Map<string, string | undefined>();
const venue = "0x0000000000000000000000000000000000009900";
let price = 2500n;

const services = await startServices({
  price: () => price,
  update: { to: venue, data: priceIs("gte", 0n).data },
  async onEvent({ key, state, reason }) {
    const name = key.slice(tag.length);
    if (state === "failed") failures.set(name, reason);
    if (state !== "confirmed") return;
    const log = (await kestrel.get(key, { include: "logs" })).logs?.[0];
    const [signature, ...indexed] = log?.topics ?? [];
    assert(log && signature, `${key} confirmed without a fill`);
    const fill = decodeEventLog({ abi, data: log.data, topics: [signature, ...indexed] }).args;
    fills.set(name, { size: fill.sizeDelta, price: fill.price });
    console.log(`booked ${name}: ${fill.sizeDelta} at ${fill.price}`);
  },
});

// A signed call keeps its price. If that grows too old before it is sent, its next try fetches a new one.
const pulled = {
  to: venue,
  append: { source: services.source, id: `${market}` },
} as const;
const entry = { ...trade("entry", 10n), ...pulled };
const exit = { ...pulled, after: entry.key, oco: "exit" };
const results = await kestrel.submitBatch([
  entry,
  { ...trade("stop", -10n), ...exit, trigger: { ...priceIs("lte", 2400n), ...pulled } },
  { ...trade("take", -10n), ...exit, trigger: { ...priceIs("gte", 2700n), ...pulled } },
]);
for (const { error } of results) if (error) throw error;

await services.until(() => fills.has("entry") || failures.has("entry"));
price = 2390n; // Only the source knows: nothing on chain changes until the stop brings this price with it.
await services.until(() => ["stop", "take"].every((name) => fills.has(name) || failures.has(name)));
services.close();

assert.deepEqual(Object.fromEntries(fills), { entry: { size: 10n, price: 2500n }, stop: { size: -10n, price: 2390n } });
assert.equal(failures.get("take"), "superseded");
await expectOnChain({ position: 0n, fills: 2n });
