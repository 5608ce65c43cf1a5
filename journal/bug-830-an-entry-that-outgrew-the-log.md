# Bug 830: failed `exclusive` orders stopped their shard for good

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** 4,600 `exclusive` orders had failed their checks, and waited for the finality of earlier orders of their tags. When that came, each leader in turn resigned, about 30 times a second. No restart helped, and no cancellation was saved.

**Cause.** The scheduler ended them all in one operation, each with its revert data. Nothing cut an operation, and the log refuses an entry of over 8 MiB by ending the term. The dooms are in the ledger, so the next leader began with the same entry.
Each caller had been left to bound what it proposes, and this one did not.

**Fix.** `enqueue`, through which every operation passes, halves a list until its parts have 1 MiB, and answers once after the last. An operation that has no parts and fits no entry is refused. An entry takes nothing that would bring it past 6 MiB.
That alone would have put a million rulings ahead of every signed call, and refused clients meanwhile. So the scheduler also weighs only an entry's worth of dooms at a time, and waits until that is applied.

No entry has another effect than before, so nothing waits for an upgrade.

**Cost.** None that shows. The 4,600 end in about ten entries.

**Tests.** `TestACrowdOfDoomedOrdersEndsInEntriesThatFit` gives the simulation's leaders limits of 2 KiB, with an election and with a holder killed. `TestRulingsAreCutToSizeWithTheirTimesheets` and `TestWhatHasNoPartsIsRefusedUnlessItFits` have the real sizes.
Every run of the simulation now fails on an entry or a message past its limit.

**On real processes.** The tester's case passes. A shard that version 8's release had wedged, after 311 resignations, ended all 4,600 within 3 s of a rolling restart with this build, with no command. One new store of three is enough: that took 0.5 s.
