# Bug 836: no base was written to a bucket that lists late

**Found by** an independent tester, a model, from public reports on StorageGRID and Swift. **Fixed.** Version 7 did not have it.

**How it showed.** The bucket listed each object 2 s after it was written. Every base was uploaded and dropped.

**Cause.** The writer looked for its new parts in a listing at once, and took their absence for a loss.

**Fix.** It waits until a listing shows the base's list, and only then checks the parts that it reuses. Other writers learn of that list only from a listing, so an earlier check would prove nothing. It also waits for its new parts, since a restore finds them by a listing. An object that is not listed counts as lost only if the bucket denies it by name.

The same mistake was in six more places:

| Place | What followed | Now |
|---|---|---|
| The inspection of the shelf | The newest logs counted as lost, with a new base every 5 s. | It asks for them by name. |
| The sweep, if parts are listed before their list | It could delete the parts of the base in hand. | It waits for that list. |
| Pruning | With a `keep` as short as the lag, it deleted the logs of a base that was not listed yet. The mixes of troubles found this. | It waits for that base. |
| A deleted base that is still listed | Its list seemed lost, so no part was deleted until the next base. | It is asked for by name. |
| `verify` and `restore` | "The newest objects are missing" | They wait up to 30 s for what a witness knows of. |
| A new series | It could take the number of the last. | It also counts the writer's own. |

**Cost.** A base comes later by the bucket's lag. Where a bucket really lacks its newest objects, a restore says so 30 s later.

**What remains.** Two backups of one shard, on a bucket that lists late, can begin two series of one number. If it also lists out of order, one can delete the other's new parts, whose writer then finds that and writes another base.

**Tests.** `TestTheBackupGoesOnWhileAnyStoreHasMore`, with three kinds of late listing, and `TestTheLogsOfABaseThatIsNotListedYetAreKept`.
