# Bug 436: a shunned call at the ceiling got no no-op for 114 s

**Fixed in version 8,** by [deleting the estimate](#version-8-only-the-base-fee-restarts-the-count). The sections before that one are version 7's. The soak of seed 2685829775 found it on 8f758f96. One cause of such a gap is proved and partly mended. That it was the soak's cause is not proved.

**How it showed.** On Base's model, with ceilings of 20 and 50 gwei, our own flood held the base fee at 19.99 to 20.08 gwei. A shunned call had a cap and a tip of 20 gwei, and nine calls behind it. It kept its nonce for 114 s under three holders, while blocks mined other lanes' no-ops at 42 gwei.

**What the record shows.** The first holder sent the call once and then nothing for 84 s. The third reissued it 25 s after the first handover. It was mined when the chain stopped shunning it, 29 s after that handover. So a count that stood near zero at the first handover would explain the later holders. The logs show neither the clock nor the prices that the lane saw.

**Proved, in the slot's core.** `isUnhealthy` restarted the count whenever a call was priced out and the base fee plus a suggested or learnt tip passed `noop_fee_ceiling`. The guarantees allow that only if blocks cost that much. With the soak's ceilings, a base fee like its own and either tip at 33 gwei, all ten nonces were open after 60 s, and the first had one attempt. With neither tip, the line was cleared in time. So that base fee alone does not keep a no-op from being priced, or the debt from being paid.

**Not proved.** Nothing shows that the lane saw a tip above 30 gwei. Two facts speak against a lasting one. Other lanes' no-ops tipped 22 gwei, and a mined transaction of ours lowers the offer to its own tip. A brief one every half minute would be enough, since one look restarts the count. The other suspect is a state of the first holder alone that counts as being cut off, such as a head that trails the store's cursor. It was not tested.

**Fix.** While a block of the last 5 s (or the last round, if longer) has mined a transaction of the shard, only the base fee can show that blocks are too dear. No transaction of ours pays more than a no-op may.

**Cost.** If tips really leap past `noop_fee_ceiling`, the count restarts up to that much later. A line that falls due meanwhile gets its no-ops, and loses those tries. There are no new calls or waits.

**A second fix.** If blocks mined nothing of the shard, a wrong estimate still restarted the count for as long as it lasted. The simulation showed that with a suggested tip and six shunned calls.
The clock now also keeps the count as it would be without any estimate. When that reaches 40 s, or 24 s on 12 s blocks, the first call gets a no-op that offers all of `noop_fee_ceiling`. If the next blocks mine it, that count holds and the line is cleared. If they leave it out, the estimate is believed. A new holder that finds such an estimate goes by the journal's time.

**Its cost.** A true estimate that lasts so long costs each busy lane its first call's try, which fails an order with `once`, and one no-op at the ceiling. The guarantees allow that much. Two tests that had allowed no lost try now allow that one.
On 12 s blocks the audit would call that try's reason untrue, since it allows such a no-op only from 36 s. No fault test has such a spike, and the audit is unchanged.

**Still open.** An estimate that ends before it is tested is believed. One of 39 s so gives a line about 80 s. Testing sooner would cost a try in every brief spike. Not believing it would cost a whole line its tries when a true spike falls through the prices between the ceilings.

**Seen on the way.** A suggestion of over 64 times any tip that was needed is ignored, so it restarts no count even if it is true. The line then gets its no-ops at 40 s, as when miners take nothing.

**Left to try.** Have an idle lane send the no-op that tests the estimate, which costs no try. Read the lane's saved `Stall` and the offer from a soak's stores, to tell the two suspects apart.

**Tests.** `TestAnEstimateRestartsNoCountWhileBlocksMineOurs` failed before the first fix, and `TestAWrongEstimateLeavesNoGapOnAQuietChain` before the second. `TestATrueEstimateCostsOnlyTheFirstCallItsTry` bounds the cost. `TestOpenBug436ABriefWrongSuggestionLeavesNoGapOnAQuietChain` is expected to fail.
The soak's judge and the audit both saw the gap. Neither fix was shown on real processes.

## What its tester found

An independent tester, a model, held true tips above both ceilings for 27 s on 12 s blocks. Each lane's first call got its no-op at 24 s, and 4 of 24 `once` orders failed, where none had before. That is this fix's cost. The manual had said "after the third block", and now says 24 s.
The failure's detail said "for 0s", by the count that the estimate had restarted. It now gives the true time, and `TestATipThatNoNoopCouldPayCostsOnlyTheFirstCallItsTry` failed first.

## Version 8: only the base fee restarts the count

Both earlier fixes kept an estimate in the clock and added a case to doubt it. The base fee is a fact that two endpoints agree on, so it alone now restarts the count. `slot/estimate.go`, the second count and the no-op that tested the estimate are gone, about 70 lines.

| A line of ten at the ceiling, in the slot's rig | Version 7 | Now |
|---|---|---|
| A wrong suggestion that lasts 35 s | Open after 60 s | Cleared in time |
| A true tip above `noop_fee_ceiling`, for under 40 s on quick blocks | No try is lost | The same, unless the calls were already old |
| A true one that lasts | The first call loses its try | **All ten do,** as `delayed` |

**Cost.** The last row. Orders with `once` fail by it, as they already do when blocks cost between the two ceilings ([bug 385](bug-385-a-price-between-the-ceilings.md)). The no-ops are mined when tips fall. It takes a tip, and not a base fee, that puts blocks above twice `fee_ceiling` for the length of a line's wait.

**Tests that changed.** Three asked that only the first call loses its try to a true tip, which is the promise given up here. They now ask that no order is charged, and that the line clears in the first block that takes it: `TestATipThatNoNoopCouldPayChargesNoOrder`, `TestOnlyABaseFeeOverTheNoopsCeilingStopsTheClock` and the simulation's `TestATipThatNoNoopCouldPayEndsNoOrder`.
The expected failure is now `TestABriefWrongSuggestionLeavesNoGapOnAQuietChain`. That the estimate caused the soak's gap of 114 s is still not proved.
