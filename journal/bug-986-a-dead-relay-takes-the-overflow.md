# Bug 986: a relay that swallows calls took the overflow of a sound one

**Fixed, but for a large burst before the sound relay's quota is known.** An independent tester, a model, found it on real processes. Version 8 has it too.

**How it showed.** One relay acknowledges calls and passes none on. The other is sound, and takes 5 sends a second. Of 1,000 orders with `once`, 863 got no-ops. On the Ethereum model 35 of 48 did, though the sound relay had room for 60 in a block.

| Cause | Fix |
|---|---|
| An acknowledgement lifted the bound of [bug 983](bug-983-signed-beyond-a-relays-quota.md) on what a lane signs. | Beside a spare relay, all lanes together have at most 20 s of the lowest known quota unmined. So either relay can carry that alone. |
| A repeat that the sound relay's quota kept back went to the other again. | Only calls that no relay has had may overflow, and not to one that is known to lose sends. That holds while the first relay has taken a send in the last 10 s. |
| A refusal for the rate counted as a failure. Within a second the lane left the sound relay for the one that never refuses. | Such a refusal is no failure, on the same condition. |

I first built only the first two, and the Ethereum case still lost 35 of 48. A trace of the sends showed the third.

| Real processes, one run each | No-ops |
|---|---|
| 400 orders, quota stated | 0. The oldest nonce was open for 21 s. |
| The Ethereum model, 48 orders, quota not stated | 0 |
| The same with 100 orders, and the relays swapped | 0 |

**Not built.** No overflow at all: a relay with no limit would stay idle beside a small one. A bound that grows with what is mined: it would cost every private burst a block for each step.

**Cost.** With two relays and a known quota, a lane has only its share of those 20 s unmined. On 12 s blocks the chain so carries about 1.7 times the lowest quota, whatever the other relay takes. Orders that all name one key get only that key's share. An independent tester, a model, measured the worst of that: a spare relay that is stated at 2 sends a second slowed a burst of 600 on one key from 0.35 s to 15 s.

**What is left.** A quota that is not stated shows only once it is met. If a burst goes first to the relay that swallows it, it is signed whole, and what the other cannot carry in time gets no-ops.

**Tests.** `TestARelayThatSwallowsCallsLiftsNoBound`, `TestARepeatWaitsForTheQuotaOfTheRelayThatItWasMovedTo` and `TestARelayThatOnlyRationsIsStillWell`, one for each cause. `TestOpenBug986ABurstFitsASpareRelayWhoseQuotaIsUnknown` shows what is left.
