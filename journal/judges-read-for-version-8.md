# The changed judges, read for version 8

A changed fault test must be as strict as the old one, and someone who did not write it must check that. A second reader, a model, read the changes from 713c57ee to fe63e71e: the audit, the simulation, the sweep, the soak, most of the cores' tests, and the manual's promises.
Of the TypeScript provider's tests it compared only the titles. It did not read the changes to `ahead_test.go` and `max_gas_test.go`.

## Looser than the manual, and tightened

Each of the first five has a planted violation, which the judge passed before.

| Judge | What it let through | Now |
|---|---|---|
| The audit | Until an upgrade ended, a forgotten refusal and a false `unincludable`. Those were version 6's faults, and an upgrade now starts from 7. | Both excuses are gone. |
| The soak | An order from before the upgrade could lack its further try, or be blamed for a delay. That was for versions 5 and 6 too. | The same rules hold for every order. |
| The audit | A stop's `retry_reverts` of 0 could be shown unasked, or hidden, since fingerprints overlook it. | `checkRetriesShown` |
| The simulation's `mayBeTooLarge` | It went back through the lane's whole past. One carrier that had been mined two blocks late excused every early no-op of that lane for a minute. | Only a carrier that this one has stood behind counts. |
| The simulation's `outwaitedUnverifiedBytes` | Its 30 s ran from the source's first bad bytes ever, even if good ones had come since. | Good bytes end the count. |
| The sweep | Seven runs had no bound on their no-ops, and two had none on cost. Bug 385's expected failure is content if any one of them fails. | Each is held to today's count, and to its cost. |

## Still looser

- **Early no-ops for size.** Both judges allow one after two blocks, which is 0.4 s on quick ones. The manual allows that only once a size has been learnt, and otherwise asks for 3 s. They also excuse any carrier of several behind the ignored one, whatever its size.
  Both describe Kestrel's rule, and not a promise. The promise would be that a chain which takes every size gets no such no-op, and only `TestOtherTroubleTeachesNoSize` comes near that. The harm is bounded, since such a no-op is `delayed`, and an order with `once` rides alone.
- **The audit's `overhead`** allows a member its gas limit and its used gas once more, even with no conditions, and even if it is from version 7. So it can miss a `fee_limit` that comes a try too soon.
- **The soak sends no guarded, chained or appended order, and no priority, while builds are mixed.** It still treats the last release as version 5 there, and refuses `--guard` with `--released`.
- **The sweep's C3 on Ethereum and Base has no bound on time.** Its rig gives an order one try. Dropping the assertions was honest, since they had run version 4's rules. But it shows that up to 237 orders lose a try to a spike under the presets' ceilings.
- **A provider's wait that polls only for a lost call's transaction** has lost its test.

## Rightly changed

| Change | Why it is right |
|---|---|
| [Bug 507](bug-507-one-endpoint-halts-a-restart.md)'s halt needs two pools | The old test demanded the bug. It keeps its assertions for two pools, and a new one has the case of one. The promise is smaller, and the guarantees say so. |
| [Bug 436](bug-436-an-estimate-restarts-the-count.md)'s three tests | They follow the decided rule. Every try must still end as `delayed`, the line must clear in one block, and the base fee has a case of its own. |
| 30 s for a source with no update call | It is the decided rule, and is tested from both sides. |
| Orders behind a low cap on gas, or an untested price, wait | The new tests ask that they are neither signed nor failed. |
| `undone`, `fee_incomplete`, and tests of versions below 7 | They follow decided rules. The simulation is stricter about `delayed` than it was. |
| The follower's tests | They had tested a path that only version 5 used. One allows three passes for one, which is within the sweep's stated time. |
| The five testers' scripts that were copied for version 8 | Each still judges the same trades. |

## The limits

| Bug | Does the argument hold? | Does a test hold the bound? |
|---|---|---|
| 24 | Yes, for a sender that only reads. A no-op before each order would close it, as its page says. | Yes, both ways out |
| 375 | Yes | Yes, for a lost call that is mined |
| 215 | Yes for a reorg, and for a lane that cannot be fenced. **The short fence on anvil and the simulator is a choice,** and still doubles a key there. | For the reorg. The expected failure for the short fence is gone. |
| 79 | Yes | **Not the times.** The 20 ms, 100 ms and one second come from the code. The tests hold the refusal and the later halt. |
| 105 | Until the call is mined. **The 3 s after that are a choice,** as its page says. | Yes |
| 299 | For a wait of some length. **That a new leader starts it again is a choice,** though the guarantees list it under what no sender can do. Elections under 30 s apart leave it with no bound. | Under one leader only |

## The manual

Beside those limits and the decided rules, the guarantees promise less than version 7's in two places. Both need a rollback of every disk.

- A chain's orders can run again if the kept state is from before any lane had started. That is what is left of bug 376, which is called fixed.
- So can those of a lane that was paused, or waited to be accepted, before it started.

The fourth promise still says that a no-op comes after 25 s, where a carrier's can come after 3 s. No page says that carriers behind an ignored one get theirs with it. `docs/security.md` promises no less.

## The ledger and mixed builds

Every changed rule of the ledger that was read depends on version 8, or on a field that only version 8 sets. No message was found that a node of 713c57ee would misread. That is from reading alone.
One guess was wrong: `Spec` and `Event` have grown, and the ledger uses their sizes, but only for a store's own caches and pages.

## Runs with the tightened judges

The whole simulation and the sweep pass. So does a soak of two minutes from 713c57ee, at 100 orders a second.

**The chaos scenario `mixed` failed once through a guard,** in its rollback, by a rule that was not changed. The audit said `ended_before_final` of seven tries, and the five that it listed were in one carrier. They were shown as void 19 s before that carrier's time had passed.
Its record was not kept. Two more runs of that rollback passed, as did one of 713c57ee, so the cause is not proved.

The audit is probably at fault. If a snapshot holds an open carrier and a lost no-op takes its nonce, its tries end as `fenced`, with no outcome. `view.lapsed` takes such a try for one that has lapsed, and `lapsedAt` does not count a used nonce, though the manual does.
The reader left it as it was, since a judge should not be loosened on a guess.
The rule was then shown wrong by itself: `TestATryIsVoidOnceALostNoopHasUsedItsNonceForGood` builds that history, and the audit said that the try "could run until never". It now counts a nonce that a no-op has used for good, and still objects before that is final. At first it counted any transaction there, which a second reader found too loose. That this was the failed run's cause is not proved.

## A later reading: watches, suspensions, stories and markets

Another second reader, a model, read what had changed in those judges since.

| Change | Verdict |
|---|---|
| A bump may have old interest under an `intent` (b04d5ca1) | Right, since only a bump is excused, and a planted intent that covers nothing is caught. But the excuse compared the call's label alone, so a wrong trigger or contract passed too. All but the interest must now match. |
| The soak's `usedTicketBy` (334af025) | Right. It needs a success on that block's own branch, under the same guard and ticket. |
| The soak's suspensions (f51414c4) | A lift that cancels could end any covered order, where the manual spares those that are not due. A resting stop, and an order before its `not_before`, are now planted and caught. |
| The soak's `End.Carried` | It dropped such an end whenever it was heard, though only a restore can lose a carrier. It must now have been heard in the lost time. |
| The markets' `longBetweenCeilings` (b93a82ea) | It dropped the rule on no-ops for the whole run. Only the calls that were signed within a block and a second of the rise may now get one. 40 seeds pass. |
| The simulation's stories | Any chain's pause, and any suspension, excused every order's wait. One now counts only for the orders that it covers. |
| The audit's `checkTold` | Any fault excused a firing on a value that does not meet the trigger. None does now. |

Three things are still looser than they might be:

- `checkTold` lets any fault excuse a wrong block or value, even a node's death. A record does not say which faults touch an endpoint.
- The simulation judges no story after a rollback or an upgrade, and lets any run blame its `source`.
- It excuses a run's cancellation by any block from a finality before its answer. For a stop that has just opened, one of those owes nothing.

## A third reading: the ledger's new rules, catching up, and five changed tests

A third reader, a model, read stories, paced ends, shrinking, urgent firing and fetching. It found no loss, double or fork.

- **Version 7.** The released logs show only that this build applies the old one's entries. So the other way was tried too, once and by hand. This build's simulation ran 380 seeds at version 7, half of them guarded, and 713c57ee replayed their logs.
  All 191,000 entries had the same checksums and effects in both builds, and the saved states matched.
- **Paced ends** had no invariant, since no world fills one entry's 256. `TestPacedEndsSeeds` now ends one order at a time, under all the judges. 240 seeds pass.
  It catches a `SettleAt` that a restart forgets, in 7 seeds of 16, and an `oco` set that takes a final slot for an ended one, in 1 of 40.
  At first it rested up to 100 ms for each order. Then 13 seeds of 960 were too slow, and those that were looked into were ending the no-ops of their fences. It now rests for less, and allows time for those.
- **Catching up** was only read. A copy cannot drop an acknowledged entry, since Raft keeps a log that matches it. A leader that steps down only lets the gate's poll run, whose rules have not changed.

| Change | Verdict |
|---|---|
| `TestBadSnapshotChangesNothing` looks for files, and no longer for any name | Right, since two directories now stay. It would miss an empty one, which the next transfer removes. |
| The time to drain (fe14dc3d) | Right. Every old case keeps its answer. Its busy second chain is gone, since the pace is now counted by chain. |
| The rehearsal's 15 for 16 (a115b2b8) | Right. The test now cancels one order itself, and the report must show that. |
| The old logs' 3 s and 5 s (4c72b44f) | Stricter: the same progress in less time |
| The stories' `unread` (a18fad12) | **Looser than it might be.** Any stop may blame it, for any time. Only the scenarios of `late_causes_test.go` bound it. |

**The stories' judge was wrong in one case.** It saw a chain's pause only through the chain's lanes, so it objected to two true stories of chains that were paused before they had any. It now looks at the chain too.

## The tests of bugs 212, 416 and 571

An independent tester, a model, read these.

| Change | Verdict |
|---|---|
| One test replaces those of bugs 212 and 416 (aadfbb50) | Stricter. It lets no order pass, in 20 cases where there was one. It counts signatures and not checks, which is what is promised. It fails if the recall is left out, and also if the passing orders are kept. |
| Bug 571's expected failure became a test (99ba0141) | As strict, with the same load and limit, and a stated quota too. The sample of mixes lost its exception. |
| Its search became a sweep of 4 seeds (ed6f3796) | The same judge, and it now runs in CI. 200 other seeds passed. |
| The search of 16 lines at 25 calls a second was deleted (99ba0141) | It never ran in CI. Put back for one run, it passed all its 300 seeds. |

Two things are thin. The scheduler's rig calls `InTurn` only for plain orders. On real processes, one run with 1,260 guarded orders had every urgent one that was not `exclusive` in the first block after an outage.
And four seeds would catch bug 571 as it first was, but seldom its remains, which showed once in 160.

## A last reading: what had had no second reader

A reader who wrote none of these changes, a model, read each against the manual. Two were excuses, and one lacked its planted violation. With those mended, the product still passes.

| Change | Verdict |
|---|---|
| The stories' `unread` (a18fad12) | **An excuse, now gone.** The judge notes when a leader last heard of a chain's triggers at a new block. The cause may have only the gaps between those that are 2 s longer than a block. `unread_ms`, which no judge had read, is held to the same. Five seconds too many of either are planted and caught. |
| The time for paced ends (6328539c) | **An excuse, now gone.** Every seed had the time to end 5,000 no-ops, which is 50 or 250 s more than the usual limit, even with no fence. It now has that time for each no-op of a fence that ends after the healing. |
| No lost revert counts against a later revision (10a9c39d) | Right: it is [bug 291](bug-291-old-revisions-revert.md)'s rule, and the same as for a revert that is not lost. It now has planted cases, in which an order's own lost revert bars it, alone or beside an earlier revision's. The manual says the rule. |
| The six that were tightened (09e45078) | Each only narrows an excuse. The markets' stranded calls are exactly bug 385's, and those of every other run still count. |
| The checker's view of shrunk orders (3f1fd852) | Right. It puts the whole order in a shrunk one's place only if the key has had that very end, and each of its rules has a planted violation. |
| The soak leaves out the guards' owner (f51414c4) | Right. It leaves out one sender, which no signer holds and which only deploys guards. |
| The soak's `--gas-limits` (a6ffbef6) | It changes no judge, and is off by default. But it is a lighter load, so a pass with it says nothing of the run without it. |
| A guarded order's `max_fee` in `endsForAHopelessMaxFee` (a2a9701b) | Right. The test wants an order that the least price would fit, and 180,000 gas did not. It passes with 222,000, so the new 240,000 hides little. |
| 20,000 gas in the test of enforced conditions (a2a9701b) | As strict. The same slack stood on the raise, and now stands on the whole limit. A lower limit still fails. |
| The property test's control (a2a9701b) | Right. It only shows that the venue can cheat, and must still do so 20 times. The assertion on what is signed has not changed. |
| `TestAMemberHasTheLimitThatOneAheadNeededForTheWorkThatItMayLeave` was deleted (a2a9701b) | Its rule went with it. Bug 733's test has the harder case, in which no member ahead has shown the limit, and demands the signature. It was not run again, since its venue's function is gone too. |
| The messages of `restore` and of the gate (87c6dfd8) | Stricter: the same refusals, which now cover stores without data too |
| Bug 81's two tests send a whole base (b8e3b4f4) | Right, since they are about a backup of version 4. Forged parts have `TestNoPartCanBeForgedOrSwappedAndOneDamagedObjectLosesNothing`. |
| The benchmark reads 50 blocks at a time (56a6d555) | Right. It only waits for trades, and the ranges overlap by a block. |

With the two tightened judges, 500 plain seeds, 250 guarded, 62 with watches and 240 with paced ends pass.

The judge of `unread` takes the follower's word that a block's triggers were read. So it would excuse a follower that reads nothing for no reason, which the scenarios of late stops must catch.

## The tightened judges, and the tests that failed by timing

An independent tester, a model, read these. One was looser in a corner, and is mended.

| Change | Verdict |
|---|---|
| The stories' `unread` (a7ead8c1) | Stricter. The old condition stands, with two bounds added, and each has its planted violation. |
| The time for paced ends (a7ead8c1) | Stricter up to 5,000 no-ops, and **looser beyond:** each earned more time, without end, so a fence that never stopped could outrun the limit. The old allowance is now its cap. 40 seeds pass. |
| A lost revert's planted cases (a7ead8c1) | They change no rule. |
| A forbidden stop's `last_check` (c66118bc) | It must still come, and the stop must be `waiting` at every look. It need no longer come with the first warning, which [the leader may take back](bug-271-false-warnings.md). |
| Waits for a leader, a follower or a holder (ab495cf0) | As strict. Each only finds the node to kill, pause or revoke, and fails if there is never one. |
| The order on one endpoint (ab495cf0) | As strict. It still needs a check and no signature, and looks for the signature later. |
| The load is mined before tries are left open for an upgrade (ab495cf0) | The same nine open tries, and the same assertions. No order of the load is now unmined at the raise, which the test never required. |
| A stopped cluster's ports (abaeee1b) | It changes no assertion. |
| No sleep as an instrumented process exits (7fbdd01e) | The same tests run. A race that shows only in the second after `main` has returned is no longer seen. |
| The unit test of stops' waits (4408ed7b) | The same assertions |
| The soak's `justLapsed` (9c00f082) | **A new excuse, and a narrow one.** The manual gives `delayed` to such a try. It needs a stop, its whole 25 s, and a check that fails at the no-op but passed within 7 s, each with a planted violation. It does not ask why the call was unmined before that. So it would excuse a stop that was wrongly left unsent, if its check then happened to fail. |
| Bug 750's expected failure became a test (4886b148) | It now names a position, so it promises less than the old one asked: a bare request still acts late, which the manual says. The simulation has a new rule, with a planted violation. Its storms no longer send a bare request. |
| The API's tests of watches name a position (4886b148) | The same assertions, and a request without one must be refused. |
| Bugs 815 and 816 (8d202863), and the leader's lock (182cd049 to 15631b24) | They only add tests, or change none. |

## The soak's last two changes

An independent tester, a model, read these.

| Change | Verdict |
|---|---|
| `justLapsed` asks whether the call had a chance to be mined (82180653) | Stricter. The old conditions stand, and one is added. Each of its six parts was taken out in turn, and the planted cases failed every time. It counts only whole blocks, so it allows up to a block more than its 2 s at each end. It adds up separate short chances, which errs on the strict side. This reader ran no soak with it. |
| The soak's suspensions say `ahead` (d171754f) | Right, and it changes no judge. That word only skips the API's refusal of a suspension that covers nothing, which has tests of its own. The soak counts the orders that are accepted under a suspension, but as before demands none. So a wrong prefix in its load would not fail it. |
