# Bug 734: one member ahead spares work, and another adds some

**Found by** an independent tester, a model, on real processes. Version 7 has it too.

**How it shows.** The first member spares the third 700,000 gas, and the second costs it 600,000. So it uses about as much in company as alone, and gets a limit of about 1,100,000. On chain only the first is skipped. The third needs both amounts, its venue hides the lack, and it is confirmed with no trade.

**Cause.** The check has two states, with all those ahead and with none. On chain any of them may run.

**Fix.** A limit covers the sum of both uses, which for usual orders is under what they get anyway. Higher limits showed that a carrier whose raises passed its cap was signed whole, and left its last members unreached. Those now go in the next.

An order whose `max_fee` cannot pay for that is checked again at the head of a carrier, where it needs no such room. Many such orders therefore ride apart. Until version 8 the ledger keeps no raise, and the bug stays.

**Tests.** `TestAMemberTradesWhereOneAheadSparesItWorkAndAnotherAddsSome` and `TestTheSameHoldsWithATightMaxFee` failed first.
`TestAnOrderEndsIfNoPriceCouldFitItsMaxFee` gave a guarded order the price of 180,000 gas, as one that a lower price would fit. It needs 219,000, so it now has 240,000.

**Why no test saw it.** No member of the random venue makes work for another.
