# Bug 734: one member ahead spares work, and another adds some

**Open. Found by** an independent tester, a model, on real processes. Version 7 has it too.

**How it shows.** The first member spares the third 700,000 gas, and the second costs it 600,000. So it uses about as much in company as alone, and gets a limit of about 1,100,000. On chain only the first is skipped. The third needs both amounts, its venue hides the lack, and it is confirmed with no trade.

**Cause.** The check has two states, with all those ahead and with none. On chain any of them may run.

**What a fix needs.** A limit that covers the sum of both uses. For usual orders that is under what they get anyway. It would raise what a tight `max_fee` must pay, and leave more heavy members unreached. It has not been tried.

**Test.** `TestOpenBug734AMemberTradesWhereOneAheadSparesItWorkAndAnotherAddsSome` is expected to fail.

**Why no test saw it.** No member of the random venue makes work for another.
