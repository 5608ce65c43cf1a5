# Bug 868: an answer that owed nothing was `unresolved`

An independent tester, a model, found it.

**What happened.** A resolver made room for a precondition and then returned false. Its subject never closed.

**Why.** The order's meaning was checked before `owed` was.

**The mend.** An order that is not owed is read for its layout alone. That is still checked, or any contract that returns zeros would close subjects.

**Tests.** `TestTheOrderOfAnAnswerThatOwesNothingMayBeHalfFilled`.
