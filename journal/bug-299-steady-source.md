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

## What version 7 left

If the update call took bytes of any age, or no endpoint served `eth_simulateV1`, a revert still waited for other bytes.

For the first, no rule gets both of these right. The source repeats itself for a minute, the update call passes at every time, and the venue reverts without a reason.

- The venue ignores age too, and the price is past the order's limit.
- The venue finds the price too old, and the order is sound.

Every call that Kestrel can make gives the same in both, now and at any later time, and the order passes with the next bytes. It must fail in the first and trade in the second.
Refusing such a source, and an override of the time in `eth_call` where the method is missing, are left to try.
The manual forbids the second set-up, so counting the revert would be defensible. It is not counted, because an oracle's own update function is the likeliest one to be configured, and a frozen source would then fail all of its orders.

A second reader, a model, checked both arguments and found no rule that escapes them. Nor does waiting in real time help: bytes that still pass may be fresh, or never age.

The override in `eth_call` has since been built, for [bug 441](bug-441-prices-without-simulations.md#the-fix). So the lack of `eth_simulateV1` matters only on an endpoint that obeys no override either.

## The fix in version 8: count it

Version 7 could not tell a steady source from a frozen one, and chose to wait. That is the wrong side. An order that fails is reported and can be sent again, and a late trade cannot be undone.
So a failure with a source's bytes now waits for others for at most 30 s, whatever they are. Only an update call that refuses them keeps it from counting. The test of age is deleted, with its two simulations.

**A second cause,** which I found by reading. Any check that showed nothing, such as one failed fetch, forgot the order's failures and so began the 30 s again. A source that erred once in every 30 s kept a refused order alive for good.
The end of the wait now outlives such checks. The failure itself must still be seen again on two blocks, and confirmed.

Ten buys were past their limit for 45 s on real processes, beside a source that repeated one price. Then it fell.

| Source | Traded late, before | After | All had failed after |
|---|---|---|---|
| Its update call takes any bytes | 10 | 0 | 30.7 s |
| The same, guarded | 10 | 0 | 30.6 s |
| A sound update call, and 503 for 1.5 s in every 10 | 10 | 0 | 32.2 s |

| Option | Result |
|---|---|
| Count at once | Not built again. It failed seven of ten sound orders, above. |
| Wait 30 s even when new bytes revert too | Not built. It is simpler, but every refused order beside a quick source could then trade for 30 s, where it now ends in about two. |
| **Count on new bytes, or else after 30 s** | Chosen |

**The 30 s stay, as a limit in the guarantees.** I checked the argument again. A venue that wants a newer price and a limit that the next price meets give the same answers to every call until that price comes, and the same pass afterwards. Only the client knows which it meant.
The leader kept the time in memory, so an election began it again, until [bug 591](bug-591-elections-prolong-a-refused-order.md) was fixed.

**Tests.** All eight cases of `TestARefusedOrderEndsWhateverItsSourcesBytes` failed first, with the model's update call taking bytes of any age. They test the bound from above, and `TestAnOrderThatWantsItsSourcesNextPriceGetsIt` from below, now at 27 s and on both routes.

**While builds are mixed,** a leader of version 7's build still asks for the test of age after 30 s. A new executor says that it passed, which gives the new rule.

**Cost.** Beside an update call that ignores age, a source that freezes for 30 s fails its sound orders. The manual forbids such an update call.
