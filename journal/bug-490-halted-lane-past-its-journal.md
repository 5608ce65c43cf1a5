# Bug 490: a halted lane that was past its journal got no fence, but was awaited

**Found by** an independent tester, a model, on real processes. The fix of [bug 470](bug-470-paused-through-a-rollback.md) left the double, and made the wait. **Fixed.**

**How it showed.** An EIP-7702 authorization halted a lane. After each power cut, its chain then waited 97 s. So it did while an outside transfer was not final.
If a lost history had resumed the delegated lane, 6 of 6 keys traded twice after a rollback.

**Cause.** A lane takes a new nonce only at its journal's end. That passed an outside transaction once it was final, and an authorization only once an operator had resumed the lane. So no no-op could be saved.

**Fix.** A restart's fence moves the lane past the nonces that others have used. One that was used without a receipt must first be believed, after the usual 15 readings. The lane stays halted, and its old doubt does not halt the shard. If a reorg frees such a nonce, a no-op fills it.

| Option | Verdict |
|---|---|
| Do not wait for such a lane | It leaves the double. Not built. |
| Let every halted lane pass believed nonces, as in a recovery | The fence would still wait for their finality. Not built. |
| Start at the chain's nonce, only for a restart's fence | **Chosen.** |

**Tests.** `TestALostCallOfADelegatedLaneDoesNotRunBesideItsRepeat`, `TestAReorgOfTheTheftBeforeAFenceLeavesNoGap` and `TestALaneThatIsPastItsJournalIsFencedFromTheChainsNonce` fail without the fix. In the tester's cases the wait is now 5.6 s, and no key trades twice.

**Judge.** The simulation allowed a no-op in a freed nonce only after the reorg of a final block. It now also allows one in an empty slot below a fence's no-op, on a chain where others have used a key.

**Cost.** A window of no-ops from that key. While the key has a delegate's code, nodes take one at a time. In the simulation, a fence of 16 then held the chain for 37 s with 2 s blocks, and for 196 s with 12 s blocks, which is longer than the 97 s. The tester's authorization named no code. That is listed under [bug 350](bug-350-one-lane-holds-up-a-restart.md).

**What is left.** With 12 s blocks, the 15 readings take three minutes. If the kept state is from their first half, the chain can give the lane up after 90 s, which is within [bug 215](bug-215-rollback-beside-a-down-endpoint.md). I read this, and did not run it.

**Why no judge saw it.** Bug 470's scenario halted its lane by a transaction that was final.
