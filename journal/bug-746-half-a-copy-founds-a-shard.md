# Bugs 746 to 748: a store with half a copy brought its shard back empty

**Found by** an independent tester, a model (746), and by looking for the same mistake elsewhere (747, 748). **Fixed.** Version 7 has all three.

**How it showed.** One of three stores had been emptied and was copying. The other two lost their disks. `restore` refused, saying that the third "has data" and that `force-recover` "loses less". That command accepted it. The shard halted for a recovery with none of its 840 keys, while `backup verify` passed.

**Cause.** "Has data" meant "has a generation". A store writes the roster, and so the generation, as it passes its gate, before it has a byte of state. A copy can last hours.

| Bug | Case | Version 7, one run each on real processes | Now, one run each |
|---|---|---|---|
| 746 | `force-recover` on a store that is copying from empty | Accepted, and 0 orders were left | Refused. A restore and a replay give every key. |
| 747 | The two emptied stores are merely started, as a supervisor would | They took the roster from the third. All had reported, so the gate opened, with 0 orders. A signer's commit halted the shard. | The gate stays shut, and the log lists all three as `empty_or_behind`. A restore gives every key. |
| 748 | `force-recover` on a store that had been down while 100 orders ran | Accepted, without those orders, which the backup had | Refused, with both indexes. A restore gives every key. |

**Fix.**

- `consensus.Recover` refuses a disk with neither a state nor an entry, and a log whose state is gone.
- No poll opens a gate while some voter has a floor and no log has an entry.
- `force-recover` lists the backup, which needs no key, and refuses if any series reaches further. It also refuses if it finds no base, since an unmounted volume looks like that. `--ignore-backup` is for a backup that is damaged, out of reach or without its key.
- `restore` still refuses beside a store that runs, but no longer says which of the two has more. It leaves that to `force-recover`.

**Options that lost.** None was built.

| Option | Why not |
|---|---|
| A flag in the hello, so that `restore` passes over a store with no state | That store must be stopped and emptied anyway, and version 7 would not send the flag. It does nothing for 748. |
| Refuse any store that is below its floor | One that restarted a moment ago is below it by a few entries, and may be the best copy. One that has been down for a week has no floor at all. |
| Print the time that the store reaches, and go on | A forced recovery starts a new generation. The operator would read the time after the choice was made. |
| Keep the gate shut whenever a floor is above every log | A floor may be an entry that was never committed, so a shard could wait for ever after faults that it must survive. With no entry at all, that can only happen to a new cluster whose first entry was never written, which has nothing to lose. |

**What remains.** A store with an *old* state, started beside two empty ones, still opens the shard at that state. That is a rollback of every disk: the witnesses halt it, and the backup forks and keeps the longer history for its `keep`. Nothing points the operator to that history, so the recovery page now says to stop stores that have lost their disks.
After such a fork, the abandoned series may reach further than the live one for a while. `force-recover` then refuses a good store, until it is given the flag.

**Also.** `status` said "Start it" of a store that it also showed as `catching_up`. That store's `store_down` now gives the same advice as the warning.

**Tests.** `TestAVoterThatHasYetToCopyFoundsNothing`, `TestALogWithoutItsStateIsNotRecovered`, `TestAStoreIsForceRecoveredOnlyIfTheBackupHasNoMore` and `TestNobodyIsToldToStartAStoreThatIsCatchingUp`.
