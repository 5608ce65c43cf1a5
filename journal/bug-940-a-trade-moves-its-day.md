# Bug 940: a recovery moved trades to another day of the archive

**Found by** an independent tester, a model, whose processes had a clock of their own. **Fixed.**

**How it showed.** Ten trades were archived before midnight. The stores went back to when those were mined and not yet final, and recovered after midnight. All ten lines moved to the next day. With a real finality that is the usual case.

**Cause.** The fix of [bug 709](bug-709-a-recovery-moves-a-trade.md) kept a line only for an adopted order. These ended again in the ordinary way.

**Fix.** An earlier day keeps the line of any order that has ended again with the same state, transaction and block. The stores must run this build, since they say what those are.

**Cost.** An order whose line an earlier day keeps never shrinks, like an adopted one, since shrunk lines are counted by the day of their end. Once it is past `order_retention`, each pass reads its day again.

**Tests.** `TestATradeThatEndsAgainAfterARestoreKeepsItsDay`, with a failure at each call of the target, and `TestATradeThatKeepsItsDayStaysWhole`.
