# Bug 173: a rollback went unnoticed beside an endpoint that was out of quota

**Found** on real processes by an independent tester, a model. **Mended** before any release had it.

**How it showed.** Every disk was rolled back, the signers' too, so no witness remembered. Thirty lost transactions waited in one endpoint's pool, as is usual, since an address's all go to one.
That endpoint was then rate-limited. The new leader took the pending nonces of the other two, found nothing, and signed the orders again.

| | Orders that ran twice, of 30 |
|---|---|
| Version 5 | None: the shard halted |
| Skipping a third endpoint that is out of quota | 19 |
| Now, in four runs | None: the shard halted |

**Cause.** The skip was made so that [a new leader signs sooner](cheap-following.md). But the same read is the last defence against a rollback.

**Mend.** The leader tells its follower whether the journal is intact, which it is unless every store may have restarted or a recovery is running. Only then is the third skipped.
Nor is it skipped for a new lane's first nonce, or while a pending transaction is unexplained, since that doubt would end if its only witness were left out. A leader of version 5 says nothing, so all are waited for.

Always waiting would be simpler, but a change of leader during a brown-out then signed nothing for 15 s. A restart of every store still pays that. An endpoint that is down, or gives no answer in time, is left out as it always was.
