# Bug 431: value that the guard refunded counted as spent

**Found** by an independent tester, a model, on real processes. Version 6 has it too. **Fixed** from version 7.

**How it showed.** Ten guarded stops had a `value` of one coin each, and were skipped on each wick. Four wicks drew the treasury's whole daily cap of 100 coins, while the keys spent 0.0003. A key that was then emptied got nothing.

**Cause.** A carrier succeeds even if its members do not, and all the value of a successful transaction counted as spent.

**A wrong guess.** The first fix corrected only the keys' pace. Six wicks still drew 18 and 21 coins in two runs. The ledger also lowers a key's balance by each mined value until the next reading, so keys looked nearly empty for a moment.

**Fix.** A carrier's inclusion records what was refunded: its value, less that of the members and updates that succeeded. The pace and both debits of the balance use `Inclusion.ValueSpent`. The tester's wicks now draw nothing, and nor does the order that keeps reverting.

**Cost.** A carrier with a value has its members looked up once more when it is mined.

**Test.** `TestWhatTheGuardRefundsIsNotSpent` failed before.

**Why no judge saw it.** No coin was lost and the cap held, so no rule of safety was broken.
