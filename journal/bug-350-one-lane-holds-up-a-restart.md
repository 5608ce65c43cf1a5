# Bug 350: after a power cut, one bad lane holds up its chain

**Open, but bounded.** An independent tester, a model, found it. [The restart's fence](restart-fence.md) made it.

**How it shows.** Every node is killed and started on the model of Base. These are the times until an urgent order of a sound key is signed, each from one run on a busy machine.

| Case | Before the fence | As found | Now |
|---|---|---|---|
| One call is stuck | 0.5 s | 26 s | 6.9 s |
| Miners take nothing of one address | 0.8 s | 95 s | Not addressed |
| The same, and the leader is killed at 70 s | | 163 s | 96 s |
| The same, and one endpoint is down | | Never | 96 s |
| 16 keys share a quota of 100 requests a second | 4.6 s | 32 s | Not addressed |

With no other fault it takes 4.7 s.

**Cause.** A repeat on one lane can run beside its lost call on another, so the chain waits for every lane's fence. The bound of 90 s was in the leader's memory, and counted only if every endpoint had shown its pool. A stuck call had its usual 25 s.

**What is fixed.** The ledger records when the first lane is through, and the bound counts from then, whatever the endpoints show. A lane's first call has only its turn of 5 s while the chain waits for it. That try ends as `delayed`, so it counts against no `rearm`.
`TestARestartsWaitForADeadKeyIsBounded` and `TestACallThatIsStuckAheadOfARestartsFenceGetsOneTurn` failed before.

**Cost.** An order with `once` that blocks skip for 5 s after a restart now fails. After a true rollback, a dead endpoint may hold a lost call of the lane that is passed over, which is within [bug 215](bug-215-rollback-beside-a-down-endpoint.md).

**Judges.** None timed a restart beside a second fault. Both demanded 25 s for each call. They now allow 5 s for one that is open at a restart and is not blamed. `TestTheCheckerAllowsAShortTryOnlyDuringARestart` and `TestACallThatIsOpenAtARestartHasOneTurnAndNoBlame` plant violations of that.

**Tried and undone.** Where every pool is read, I let the chain go on once no lane had moved for 10 s and two blocks. But no pool shows a lost call behind a missing nonce. An independent tester, a model, rolled every disk back and kept such a lane's key away for 25 s. All ten repeats confirmed meanwhile, where the build before held them. That script never signed its lost calls. With them signed, 9 of 10 keys traded twice on processes. So the wait is 90 s everywhere again, and none did. Each number is from one run. `TestARepeatWaitsForAKeyThatIsAwayWithItsLostCallBehindAMissingNonce` failed with the shorter wait.

The bound now counts from the last move. The old one gave up a lane that was only slow, as one behind a quota is: `TestTheChainWaitsForAFenceForAsLongAsItMoves`.

**What is left.**

- The 90 s. A lane that is stuck looks the same with a lost call as without. `TestOpenBug350ADeadKeyHoldsUpNoOtherWhereThePoolIsHidden` and `TestOpenBug350ADeadKeyHoldsUpNoOtherAfterARestart` are expected to fail.
- A delegated key's no-ops are mined [one in each block](bug-490-halted-lane-past-its-journal.md).
- A quota [paces the no-ops](fence-within-means.md). Several stuck calls in a lane take 5 s each, until their line is cleared at 40 s.
- A store that restarts, and is elected before it has followed another leader, counts as another restart. The fence and its bound then begin anew. I read this, and did not run it.
- Below version 7, a chain waits for every endpoint, and for 25 blocks if it has relays.

**Left to try.** A shorter bound only trades this bug for bug 215. An order that is known to be newer than the restart repeats nothing, and could use any lane that is through. Clients cannot say that today.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds for an order that any lane may sign,** since a repeat looks like a new order, and its lost call may be on the stuck lane.
It does not hold for an order that names a signer whose fence is mined, unless a lost revision named another. And the wait ends after 90 s whether or not the lane is fenced, so its length is a choice. It delays orders inside the fault model, against a rollback that lies outside it.
