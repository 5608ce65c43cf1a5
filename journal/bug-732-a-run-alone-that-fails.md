# Bug 732: a run alone that failed was taken as a measure

**Found by** an independent tester, a model, on real processes. Version 7 has it too. **Fixed** in version 8.

**How it showed.** The first member cheaply clears a market's pending work. The second makes the third's precondition true. On chain the first is skipped, so the third needs 1,500,000 gas and has 1,000,000. Its venue hides that, and it is confirmed with no trade.

**Cause.** The third's [run alone](bug-594-parts-of-shared-work.md) ended at its false condition. Only the gas of that run was read, so nothing was raised. A call that reverts alone is the same.

| Fix | Verdict |
|---|---|
| Run it alone without its conditions | Not built. Its call may test the same thing and revert. |
| Give it all the gas there is | Not built. Behind another member no carrier has that much left, so it would not be reached. |
| **Check it again at the head of a carrier** | Kept. That is what happens to a member that fails only in company. |

**The cost.** Such an order is now judged as a plain one is. If the member that would help it is not mined by then, it fails its check, where it used to trade. Nothing had promised that the two would share a carrier, and `after` is the way to say so.

**Left.** A venue that hides the revert of the run alone shows a success there, and so still hides the work. See [bug 733](bug-733-a-limit-never-tried-alone.md).

**Test.** `TestAMemberThatPassesOnlyInCompanyIsCheckedAgainAtTheHead`.
