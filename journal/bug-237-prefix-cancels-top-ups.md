# Bug 237: a submit token cancelled top-ups by prefix

**Found** by three independent testers, which were models. A token that was refused a top-up's key could cancel the prefix `kestrel-`. Each top-up got a no-op and still counted, so a loop used up the daily cap in 8 s, and everyone's orders then waited for funds.

**Cause.** Only the handler of a single cancellation knew the rule.

**Fix.** The leader, which every cancellation passes, answers `Forbidden` for a top-up's key, and for one that a later top-up may take. A cancellation by prefix leaves those out of its counts. An order that a client saved under such a key before version 6 can still be cancelled by prefix.

**Test.** `TestNoClientCancelsATopUp` failed before. Both of the testers' cases and their controls pass on real processes.

**Why no judge saw it.** The simulation's clients never named a top-up, and its judge took any cancellation of one for the leader's.

**Cost.** None. While an executor still runs version 6, its cancellation of such a prefix is answered 504, though it cancels the clients' orders.
