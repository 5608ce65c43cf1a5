# Bug 879: a precondition that reverts was read only every 2 s

**Found by** an independent tester, a model.

**How it showed.** A stop was blocked by a view that reverts, as for a position that is not open yet. It then held for five blocks, and two stops of five missed that.

**Cause.** A read in which no call had a value counted as an outage, and was followed by a growing rest.

**Fix.** A revert is an answer too.

**Cost.** Such a call is read at each block, as the manual says.

**Test.** `TestACallThatRevertsIsReadAtEachBlock`.
