# Bug 194: a sound order waits in a burst that fails

**Open.** Once 32 orders of a kind have failed, [the rest make way](failing-kinds.md) for other kinds. Nothing tells a sound order of that kind from its neighbours before its own check.
Behind 2,000 failing stops and 200 calls a second, one waited 50 s.

Checking the newest first would only choose another order to wait. Cheaper first checks would help all, as a carrier's are. Neither was built for plain orders.

## Who waits for whom

One part was a fault in the order of service. Tags take turns in a line, but the orders of a failing kind stood in one file by arrival. So one account's broken burst held up every other account's stop of that kind.
Tags now take turns there too. `TestASoundStopPassesAnotherTagsBurstOfItsKindThatFails` fails without that: behind 2,000, the stop is now signed within three batches. It costs no calls.

## What is left

From version 8, a burst of 128 stops or more is [sifted](blocked-stops.md#a-crowd-that-fires-with-a-cascade), which tells the sound ones from the rest. `TestASoundStopPassesABurstOfItsKindThatFails` holds the last of 2,001 to 2 s. Orders with no trigger are not, since a failure ends them, and that needs checks.

`TestOpenBug194ASoundOrderPassesABurstOfItsKindThatFails` asks for more: that the last of 201 like orders, each of its own tag, be among the first 80 checked. No rule can give that to whichever of them is sound, and checking the newest first would only have passed the test.
`TestASoundStopInABurstOfManyTagsWaitsForOneCheckOfEachAhead` bounds that wait, but **it is no shorter than it was.** It is a quota's rate, and stands as [a figure](../docs/chains.md#how-many-orders-a-quota-carries).

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It does not hold.** It counts one read for each order, and a sift reads hundreds at once. A sift could choose which orders with no trigger are checked first, and leave every failure to a real check. That is not built.
