# Bug 79: what is lost when every disk is

**Partly fixed.** These limits were found earlier, as [backup.md](backup.md), [witnesses.md](witnesses.md), [recovery.md](recovery.md) and [four-of-five.md](four-of-five.md) tell.

**Fixed.** Nothing warned of a cluster with no backup. Now `no_backup` does, unless every store is on loopback, as in `kestrel dev`. `TestADeployedShardWithoutABackupIsWarnedOf` tests the new function. It was not run on real processes.
The cost is that a cluster with no backup is always `degraded`.

## A signer that cannot write its file

It went on signing under a warning, so a cluster could trade for months with nobody who would notice a rollback. It now withdraws, as a misplaced one does, until a write and a sync succeed. Other signers take its work.
`TestASignerThatCannotKeepItsFileSignsNothingUntilItCan` runs on real processes. It replaces a test which demanded that such a signer sign.

**Cost.** If no signer has a writable directory, orders wait. The released unit file gives each one.

A write that hung, and did not fail, went unnoticed. Now 4 s without an answer from the disk count as a failure, until it answers. `TestAWitnessWhoseDiskHangsSaysSo` was the open test.
On real processes, with each `fsync` of both signers delayed by 15 s, an order was signed with no warning before the fix. Now `witness_unsaved` named both, and the order waited and confirmed once the delay ended. The control passed.
The cost is that a signer whose disk stalls for that long hands its work to the others.

## The newest objects are gone

A target that has lost its newest objects is the same as that target a moment earlier, so only something outside it can tell.

| Option | Verdict |
|---|---|
| A marker of the end, in the target | Whoever deletes the objects can put back the older marker. |
| Compare with the witnesses' newest commit | The backup is always a little behind that, by no fixed number of entries. |
| Witnesses remember how far the backup had said that it reached | Chosen |

The leader adds that place to each commit that it shows. Witnesses dial every store all the time and begin with their last commit, so `restore` only has to listen at its store's address. A shelf that falls short is damaged, and needs `--partial`.
With `--from` it is a notice, since a copy is rightly behind.

`TestAWitnessShowsThatTheNewestObjectsAreGone`. On real processes, with three objects deleted, the release restored 121 of 180 keys without a word. This build refused, and its control restored all.

**Cost.** 1.5 s for each restore. With no witness running, or only those of version 4, nothing can tell, and `restore` says so: `TestOpenBug79ARestoreThatHearsNoWitnessNoticesThatTheNewestObjectsAreGone`.

## A drill's restore

One greeting from a later generation stopped a store for good. A restored store now says in its greeting whether any gate has opened in its generation, and until then it is refused and stops nobody. It cannot open one while production's stores stand at its peers' addresses.

`TestAGenerationThatHasNeverServedOutdatesNobody`. On real processes a restored store was started beside two running ones. The release answered 503 from then on, and this build accepted orders.

A drill whose whole shard has served, and which then reaches production, still stops it. That must be so: it is exactly a real restore whose former stores come back, and both would sign with the same keys. `TestOpenBug79ADrillsShardThatHasServedStopsNobody`.

## The fence was finite

It covered two windows from what the chain shows. After a reorg that removed more than one for good, later lost signatures lay beyond it. Each commit that witnesses are shown now has every lane's next nonce.
A fence that is mined and ends less than a window past the highest of those asks for the step `fence` again, which `recover fence --wait` takes by itself. Judging it earlier would count every lost transaction twice, since the fence moves as they are found.

`TestTheFenceReachesPastAReorgOfSeveralWindows` fails without it: a lost signature is mined after the recovery. On real processes, with a window of 4, a lost journal at nonce 16 and a reorg of 12, the release's fence ended at 8, and this build's at 20. The control needed no second step.

**Cost.** About 35 bytes for each lane in each commit that is shown. With every witness lost too, or before version 5, the fence is as it was: `TestOpenBug79TheFenceReachesPastADeepReorgWithEveryWitnessLost`.
No fence can be sure then. The chain, once it has dropped those blocks and its pools are empty, and the backup are the same whether ten or ten thousand more nonces were signed, and whoever kept those transactions can send them when their turn comes.

## `store open` beside an old disk

A commit is on three of five. With two away and the third rolled back, no running voter has it. The command went on all the same, and the witnesses then halted the shard for a recovery, though the missing voters' disks still had everything.

This page used to say that no fix exists, which was wrong: a store hears the witnesses while it waits at its gate. The command now waits for them, as a leader does, and refuses if the longest running log ends before the newest commit that they name.
It names the voters that can have it. `--accept-loss` goes on as before, for disks that are gone.

`TestOpeningBesideAnOldDiskIsRefusedIfAWitnessKnowsMore`, and on real processes `TestStoreOpenBesideAnOldDiskLosesNoOrder`, which fails without the fix. There the missing voter is then started, and all 20 orders confirm.
`TestAVoterThatReturnsWithLostCommitsHaltsTheShard` stops its signer in order to lose commits, so it now gives the flag.

**Cost.** A signer must run before the command, and the shard serves nothing without one anyway.

**A hole in that fix,** found by an independent tester, a model. Nobody was asked: the store went by what each witness had said as it connected. One that had waited at its gate through a partition
so opened without 10 orders and a cancellation that were 13 s old. The command now closes the witnesses' connections, and waits for what they say on dialling again. That needs no new message, so it works with witnesses of version 4.
Having them repeat their word each second was rejected, since it leaves that second, and the time in which a dead leader still seems connected.

`TestOpeningAGateHearsTheWitnessesAnew` failed first. On processes the tester's case lost 10 of 10 orders before, and none after, with three voters and with five. The control passed.
The command now takes 1 s longer if a witness is down, and 6 s if every signer is.

## Witnesses forgot how far the backup had reached

An independent tester, a model, restarted the stores in turn while the backup was down. The new leader showed the witnesses a reach of zero, so a restore of a cut backup only gave a notice.
A leader now shows the furthest that it or any witness knows. `TestAStoreThatHasNotHeardTheBackupLetsNoWitnessForgetItsReach` tests the new function, so it could not be run before it. The tester's case and its control pass.

## And kept it after a rollback

Another independent tester, a model, rolled the stores back and began a backup to an empty target. The witnesses still had the lost history's reach, so `restore` called the sound backup damaged.
A reach past the leader's own commit is now dropped, once the backup has reported a place in the new history. `TestWitnessesForgetHowFarALostHistoryWasBackedUp` tests the changed function, so it could not be run before it. The tester's case failed before and passes now, and so does its control.
If that backup then stops, and the log passes the old reach before the stores restart, a restore asks for `--partial` again. It is then truly behind.

## What is left

| Part | Standing |
|---|---|
| The last second is lost with every disk | **No fix is possible.** An order survives only if some disk that is left has it when it is accepted. Waiting for the backup would do that, but makes its target one more voter, without which nothing is accepted or cancelled, and whose loss is again "every disk". A store in another place does the same at no such cost. `TestOpenBug79TheLastSecondOutlivesEveryDisk` |
| `store open` loses a commit that no witness remembers | **No fix is possible** short of never opening. Such a commit is of the last 20 ms, or 100 ms if only executors are heard, or its witnesses went back too. Everything that runs then has the same bytes as if it had never been made. Only the missing voters can tell, and one that returns halts the shard. `TestOpenBug79OpeningBesideAnOldDiskLosesNoCommitThatNoWitnessKnows` |
| A rollback of the stores and of every witness goes unnoticed | **No fix is possible.** Take two histories that are the same up to a snapshot of every disk. In one the power fails then. In the other a stop is cancelled, and all is put back. Every process starts with the same bytes, and the chain is the same, since a cancellation sends nothing. So both act alike, and the first must fire the stop. `TestOpenBug79ARollbackOfTheStoresAndTheSignersIsNoticed` |
| The same, within the last second of a signer's file | **No fix is possible** while a cancellation is answered without a signer. A power cut takes up to a second of that file, and every executor's memory. If a majority of stores loses its synced writes of just that second, this is the case above, and has the same test. Waiting for a signer's disk was **not tried**: nothing could then be cancelled while the signers are down, so an ordinary outage would fire stops that their clients had tried to cancel. |
| A restore with no witness cannot tell that the newest objects are gone | **No fix is possible:** see [above](#the-newest-objects-are-gone). `restore` says that it heard none. |
| The fence with no witness | **No fix is possible:** see [above](#the-fence-was-finite). |
| A drill's shard that has served stops production | **No fix is possible.** It has production's certificates and keys, and a later generation that has served. That is all that a real restore has, whose former stores must stop, or both would sign. A flag on `restore` would help only those who remember it. The drill must also dial a production store's address, which a configuration of its own does not have, and `backup verify` rehearses without starting a store. |

## From version 6

What is left lies outside the fault model, and stands in the [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong).

- `TestOpenBug79ARestoreThatHearsNoWitnessNoticesThatTheNewestObjectsAreGone` became `TestARestoreThatHearsNoWitnessGoesAsFarAsTheObjectsThatAreLeft`, which asks for what is stated.

The other open tests were removed, since each asked for what is not promised. Commit 36cc57e9 has them.

## Open again

Stating a fault in the manual does not fix it. So the expected failure for `store open` beside an old disk is back, and the bug is a known issue again. See [the judges without their excuses](judges-without-excuses.md#tests-that-came-back).

## Tried: the executor that answers as a witness

I had the leader show an executor the commit before the reply that accepts an order, as it does for a cancellation. `store open` should then refuse to lose an order for as long as that executor runs and is heard. A test of the messages' order failed before the change, and passed with it.

For 20,000 single orders from 16 clients, the leader used 7.2, 5.9 and 7.4 s of CPU, against 6.5, 5.9 and 6.6 s. The runs alternated on a busy machine.

**It is not in the product,** and 1d5399ca has it. Its messages shift the simulation's random draws, and seed 9 of `TestGuardedMarkets` then fails, because calls get no-ops. About one seed in ten fails so without the change, and that has to be mended first.

Beginning a recovery at each `store open` would have clients replay what was lost. It was not built: it holds every stop for two or three finalities after an outage that lost nothing.

## A stated limit from version 8

I checked the argument for `store open` again. The commit is on three disks of five: two are away, and the third has gone back. If no witness has it either, everything that runs has the bytes that it would have had without it. So the command either opens in both cases or in neither, and in the second it is the only way to go on.

That could be changed only by giving every commit a fourth copy before it is answered. A signer's disk would then be one more voter, and nothing could be cancelled while the signers are down. Showing the commit to the answering executor, as tried above, narrows it only where that executor outlives the outage, and cost about a tenth of the leader's processor. It stays out.

**The stated bound was too small.** It said 20 ms, or 100 ms. But a signer syncs its file once a second, so if it loses power with the stores, the bound is a second. The [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong) now say so. That is from the code, and was not measured.

`TestACommitThatOpeningLosesUnnoticedIsReportedByAVoterThatReturns` replaces the expected failure. `TestOpeningBesideAnOldDiskIsRefusedIfAWitnessKnowsMore` holds the other side of the bound.
