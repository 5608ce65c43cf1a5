# Bug 299: a steady source kept a failing order alive

**Found** by an independent tester, a model. A sound source with an update call published once a minute. A guarded order with a false precondition stayed `queued` for 40 s, under a false `source_failing`, and then traded.

**Cause.** A failure with a source's bytes counted only once the source had given others, in case it had stopped. Under the guard any failure may rest on what an update stored, so that held for all of them.

**Fix.** A condition that is false behind an update call that passed counts at once. Nothing has refused the bytes.

I first built more: no failure with verified bytes waited, reverts included. That broke `TestAdaptersThatFrozeOnDifferentPricesFailNoOrder`.
An oracle's own update function may take a price of any age, and a frozen source would then fail every sound order. So reverts went on waiting, until [the second fix](#reverts).

**Tests.** `TestASteadySourceKeepsNoOrderWithAFalseConditionAlive` has preconditions with and without a feed, plain and guarded, and a postcondition. Its guarded precondition failed first. The tester's case now ends `precondition_failed` in under 3 s.

**Why no judge saw it.** The simulation's source never gave the same bytes twice.

**Cost.** If neither the update call nor the condition looks at a price's age, a frozen price can fail an order that a fresh one would pass.

## Reverts

An order that reverted still stayed live until its source's next bytes, and traded if it passed by then.

The wait protects only against an update call that ignores age. Whether it does can be tested. The cross-check now simulates the update call twice with the same bytes: in a coming block, and in one 30 days on.
If it takes them now and refuses them then, it looks at their age. The bytes are then fresh, and the revert counts without new ones.

[Bug 38](bug-38-source-fails-orders.md)'s experiment with time failed because it guessed a time from the bytes, and ran the order's own call there, whose terms may depend on time too. This one runs only the update call, and guesses nothing.

| Option | Result |
|---|---|
| Count every revert with verified bytes | Built first, as above. An oracle's unwrapped update function and a frozen source would fail every sound order. |
| Count it once another order passes with the same bytes | Not built. It needs other traffic on that feed and function. |
| **Test the update call's sense of time** | Chosen |

**Tests.** `TestARefusedOrderEndsBesideASteadySource` was the expected failure, and now runs plain and guarded. `TestAdaptersThatFrozeOnDifferentPricesFailNoOrder` is unchanged.
On real processes, a source repeated one price that was dated 90 s ahead, so that it stayed good. Ten buys past their limit all traded when it fell. Now all ten fail first, plain and guarded.

**Cost.** Two simulations for each feed, in the cross-check of an order that reverts with unchanged bytes. While they show nothing they thin out, to one pair a minute.
If the update call allows older prices than the venue does, a frozen source can now fail sound orders in between. The manual forbids such an update call.

An independent tester, a model, broke that. Its venue wants a price that was published after each order, and its source publishes every 10 s. Seven of ten orders failed, where all had waited for the next price and traded.
That is the very same history as a limit that the next price meets, so no rule can wait for one and fail the other. So the wait is bounded, and not removed: fresh bytes count after 30 s.
A refused order can still trade in that time, and a sound one fails if its price takes longer. `TestAnOrderThatWantsItsSourcesNextPriceGetsIt` has the case.

## What is left

Besides those 30 s, this part is **open**, as `TestOpenBug299ARefusedOrderEndsBesideASteadySourceWhoseBytesNeverAge` shows. If the update call takes bytes of any age, or no endpoint serves `eth_simulateV1`, a revert still waits for other bytes.

For the first, no rule gets both of these right. The source repeats itself for a minute, the update call passes at every time, and the venue reverts without a reason.

- The venue ignores age too, and the price is past the order's limit.
- The venue finds the price too old, and the order is sound.

Every call that Kestrel can make gives the same in both, now and at any later time, and the order passes with the next bytes. It must fail in the first and trade in the second.
Refusing such a source, and an override of the time in `eth_call` where the method is missing, are left to try.
The manual forbids the second set-up, so counting the revert would be defensible. It is not counted, because an oracle's own update function is the likeliest one to be configured, and a frozen source would then fail all of its orders.

A second reader, a model, checked both arguments and found no rule that escapes them. Nor does waiting in real time help: bytes that still pass may be fresh, or never age.

The override in `eth_call` has since been built, for [bug 441](bug-441-prices-without-simulations.md#the-fix). So the lack of `eth_simulateV1` matters only on an endpoint that obeys no override either.
`TestEitherWayRunsACallAtALaterTime` shows that for the transport. No order with a steady source was run without the method.
