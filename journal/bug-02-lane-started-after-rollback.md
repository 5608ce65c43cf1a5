# Bug 2: after `recover begin`, a lane that was newer than the kept state counted as watched

**Found by** an independent tester, a model.

**How it showed.** Every disk was rolled back to before a key was added. The stores started that key's lanes anew, at the chain's nonce, past all that they had run.
The recovery listed none of those transactions, `resume` asked for no flag, and 20 to 100 of 100 keys ran twice.

**Cause.** `beginRecovery` trusted every lane that had started. That is right after a restore, which begins its recovery before it serves.
A store that went back unaware may have started the lane since.

**Fix,** from version 5. In such a recovery a lane is watched only if it started at nonce zero, or if the witness that noticed the rollback
names the same first nonce for it. Witnesses are now shown those first nonces with each commit.

| Tried | Result |
|---|---|
| Trust the lanes that started before every store last restarted | Rejected on paper: a second restart after the rollback defeats it. |
| Call every lane unwatched that did not start at zero | Safe, but a scenario of the simulation then needed `--accept-unwatched` for a lane that had lost nothing. That flag waives every lane. |
| The same, unless a witness knows the start | Kept. |

**Test.** `TestALaneThatMayHaveStartedAfterTheRollbackIsUnwatched`, which failed before the fix.

**Cost.** If no witness noticed the rollback, a cluster with a key that had been used before it was added needs `--accept-unwatched`.
The fix makes the risk visible. The transactions below the lane's first nonce still cannot be listed.

On processes, the tester's case, its variants with a late signer and with new stores, and both controls passed.
