# Bug 817: a declared member that one ahead makes dearer lost a try

**Found by** an independent tester, a model, on real processes. It came with [`reverts_without_gas`](declared-reverts.md), and no release had it. **Fixed.**

**How it showed.** One member sets a flag, after which a later one needs 2,000,000 gas. That one reverts in its single run, and the others are signed. Its trial at the head sees a block without them, and keeps the low limit. It is mined behind them, reverts as a head, and fails. Undeclared it trades, since its run with all the gas was in their company.

| Fix | Verdict |
|---|---|
| Check the whole carrier again, with that member's trial in company | Not built. Every true revert would cost its companions a check. |
| Give it four times the limit at the head | Not built. That is a guess, and an order that needs more still fails. |
| **Its trial waits until those ahead are mined** | Kept. It then meets the state in which it will run, and a true conflict costs no revert on chain. |

**The cost.** A spared member that reverts behind signed ones waits for their block, also if it only needed more than the usual limit. At first it did not wait for a stuck lane, and a new leader forgot the wait, which was [bug 823](bug-823-an-election-forgets-the-wait.md).

**Test.** `TestADeclaredMemberThatOneAheadMakesDearerLosesNoTry` failed first.

**Why no test saw it.** No member of the random venue makes work for another, as with [bug 734](bug-734-cheaper-and-dearer-at-once.md). And its model of the leader mined each carrier before the next check.
