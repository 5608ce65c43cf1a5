# Bug 14: `recover resume` lifted the halt of a stolen key, and traded through a lost pause

**Closed in version 6,** where [a recovery looks up](looking-up.md) and ends paused. The rest of this page is about version 5.

**Found by** an independent tester, a model: the halt on processes, and the pause by reading.

**How it showed.** A lane was left halted after a stranger had used its key. After a restore and its recovery it was healthy, and sent a quarter of the next orders.

**Cause.** `liftRecovery` resumed every lane. And a pause is state like any other, so it was lost with the history that held it, and no client could replay it.

**Fix,** from version 5.

- A halt outlasts the recovery if it is older than that, or if the lane has a dismissed transaction or a nonce that was used unseen. Those last two cover a theft within the lost history.
  If the stores had run on their old state, the older halt may be a lost order's, and adopting that transaction explains it. `kestrel recover` names the lanes that will stay halted.
- Witnesses are shown every pause, draining mode and ceiling with each commit, and before the change is acknowledged. A leader that is recovering sets those of the newest lost commit again, before it shows a new one. It only ever tightens.
  Asking `Ledger.Lacks` which commits are lost failed the test: after a restore, the entry that begins the recovery counts towards the last term that was kept.

**Tests.** `TestARecoveryLiftsOnlyTheHaltsThatTheLostHistoryExplains`, and `TestAPauseOfTheLostHistoryOutlastsTheRecovery` in the simulation. Both failed before the fix.
`TestALostTransactionLeavesNoHaltAfterItsRecovery` used to dismiss its lost transaction, and now adopts it.

**Cost.** After a dismissal the operator must resume the lane by hand. So too if a lost no-op halted it before the recovery began.

**Limit.** A pause is still lost if every witness went back too. The advice before `resume` says to check the modes.

On processes, the tester's case of the stolen key and its control passed. The lost pause was run only in the simulation.

## Found in the first fix

Another independent tester, a model, had a signer that had long been away bring back a pause which was lifted before the backup. Any commit of an earlier generation had passed for lost.
`Ledger.Lost` now takes only those that are newer than the kept state. `TestAWitnessThatWasAwayBringsBackNoPauseThatWasLifted` failed before this.
A witness that left within the lost history can still bring back a pause that was lifted later in it. A third tester, a model, showed that on processes:
the chain was paused again after a leader's restart, since `lostRestraints` does not remember the newest lost commit that an earlier leader saw.

On processes, that last case and its control passed.

## What the witnesses had forgotten

Pauses were put back once, and the witnesses then got a new commit. From version 5 the ledger keeps the newest lost commit. So a lane or chain that is newer than the kept state gets its pause in the entry that adds it,
and a later leader takes nothing from an older witness.

The witnesses are now also shown each lane's lasting halt. A thief's empty transaction to the key's own address looks like a lost no-op, but it had halted its lane in the lost history, and that halt now outlasts the recovery.

`TestALostPauseOfALaneThatIsNewerThanTheKeptStateComesBack` failed before the fix. `TestALaterLeaderTakesNoPauseFromAnOlderWitness` and `TestAHaltOfTheLostHistoryOutlastsTheRecovery` were written with it.
On processes the case of the thief and its control passed. The newer lane was not run there.

## Pauses that were still dropped

An independent tester, a model, found two. The leader leaves alone what an operator has set since the recovery began, and judged that by the time of the last change.

| How it showed | Cause | Fix |
|---|---|---|
| A signer with an older commit was heard first and brought back a ceiling. A newer one's pause was then dropped. | The recovery's own change passed for an operator's. | It no longer does. `TestALateWitnessBringsBackAPauseAfterAnEarlierOnesCeiling` failed first. |
| After a restore of a backup that ended inside a recovery, pauses were dropped on each chain that had been changed before. | That recovery began at the time of the newest order, before changes that the kept state had. | It begins at the time of the last entry. `TestAPauseOutlastsARestoreOfABackupThatEndsInARecovery` came later, and fails with the fix taken out. |

On processes both cases passed.

## A thief's empty transaction while the stores are down

The table below had called this the same as a lost no-op. But Kestrel signs a no-op only for a slot that it has opened, a probe aside, and the witnesses know how far each lane had come.
A self-send past that now keeps its lane halted, unless the lost history had a recovery, whose fence no witness is told of. `TestASelfSendPastTheLostJournalKeepsItsLaneHalted` failed first. It was not run on processes.
A lost no-op can now leave a lane halted, if the witnesses that are left had fallen behind.
One of 400 seeds of the simulation with `-endpoints` showed that for a lost probe, and its checker calls it a false alarm. It is kept: `kestrel recover` names the lane, and the other error would trade from a stolen key.

## A lifted pause that a late witness knew of

A signer that had left during a pause was heard first, and the recovery set the pause again. The other signer, which had seen it lifted, then changed nothing, since a recovery only tightened.

**Fix.** A newer commit of the same generation replaces what the recovery itself has set. It leaves alone what an operator has set, and keeps a halted lane paused, since making it active would clear the halt.
`TestALateWitnessLiftsWhatAnEarlierOneBroughtBack` fails without it. On processes the chain was paused after `resume` before the fix, and active after it. The late witness of a pause still brought that back.

## One record for the mode and the ceilings

An independent tester, a model, found three faults with a witness that returns late. The first two came from judging a whole setting by who had changed it last.

| How it showed | Fix | Test, which failed first |
|---|---|---|
| An operator set a ceiling during the recovery. The late witness's pause was then dropped, and the chain traded. | A newer lost commit tightens every setting, whoever changed it. It is noted only once that is in force, and yields to operators from then on. | `TestAnOperatorsCeilingHidesNoPauseOfALateWitness` |
| The recovery had added a ceiling to a pause of the kept state, and the late witness lifted both. | A witness lifts a setting only if the recovery alone has restrained it. | `TestALateWitnessLiftsNoPauseThatTheRecoveryDidNotSet` |
| It lifted nothing if no lane had ever signed. | The older commit's restraints show the version. | `TestALateWitnessLiftsAPauseOfALaneThatHasNeverSigned` |

On processes the tester's case and its control passed.

**Cost.** A late witness can lower a ceiling that an operator has just raised. And it no longer lifts a pause beside a setting that is not the recovery's.

## Lifting a pause that the kept state has

The commit "Lift a kept pause on a witness's word" lets the newest lost commit replace the kept settings. That one line passes the open test, and fails
`TestAPauseOfTheKeptStateOutlastsAWitnessThatMissedItsReturn`: the lane trades through a pause. So the next commit removes it. It was not run on processes.

No rule does better. Take two histories, in each of which the kept state has a pause, an operator lifts it, and every witness sees that. In the second the operator then pauses again and gets 200.
In both, the power now fails and the stores' disks are lost. Executors keep nothing, and a signer syncs its file once a second, so both can leave the same backup, the same files and the same chain.
The first needs the lane active and the second needs it paused. Hearing every witness does not help, since none needs to be away or rolled back.

Holding each pause's answer until a signer's disk has it would not be enough either: that signer can be lost with the stores, and nothing could be paused while the signers are down.
Of the two errors, staying paused moves no money, shows in `status`, and is mended with one command.

## What is left

| Part | State | Why | Test |
|---|---|---|---|
| A pause or a halt is lost if no witness that saw it is left. | No fix is possible | Nothing that is left has the change. A history with it and one without it leave the same disks and the same chain. | `TestOpenBug14APauseThatNoWitnessRemembersComesBack` |
| A pause, a ceiling or a halt is lost if its only witness returns after `resume`. An independent tester, a model, had 5 of 5 orders trade on such a chain. | Not tried | `resume` would have to wait for every signer, or a shard that is trading would have to take a lost history's word. | `TestOpenBug14AWitnessThatReturnsAfterTheResumeBringsBackItsPause` |
| A pause that was lifted comes back if no witness that is heard saw it lifted. | No fix is possible | The same | `TestOpenBug14APauseThatWasLiftedAfterEveryWitnessLeftStaysLifted` |
| A pause that the kept state has stays, though the lost history lifted it. | Tried and failed. No fix is possible that never lifts a pause wrongly. | No witness can show that its word is the last, as told [above](#lifting-a-pause-that-the-kept-state-has). | `TestOpenBug14APauseOfTheKeptStateThatWasLiftedStaysLifted` |
| A pause that an early witness brought back stays, though a late one saw it lifted, if the kept state or an operator had restrained that lane or chain too. | Tried and undone | Lifting it lifted the kept state's pauses too. Keeping the settings from before the recovery would tell them apart, and was not tried. | `TestOpenBug14ALateWitnessLiftsAPauseBesideAKeptCeiling` |
| A thief's empty transaction to the key's own address leaves no halt if no witness saw that halt, and it took the nonce of a lost order, or the lost history had a recovery, or no witness knows how far that went. | No fix is possible | A thief can sign the very bytes of a lost no-op. Keeping the halt for each would stop lanes after ordinary recoveries, and the operator could not tell them apart either. | `TestOpenBug14AStrangersSelfSendInTheLostHistoryKeepsItsLaneHalted` |
