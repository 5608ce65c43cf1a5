# Bug 851: after a false head, blocked stops no longer saw their condition turn true

**Found by** an independent tester, a model.

**How it showed.** One endpoint showed too high a head for 2 s. Ten seconds later the precondition of 200 blocked stops turned true, and they traded at one a second.

**Cause.** A gate drops a reading that is older than its last, and its last had the false number.

**Fix.** That of [bug 850](bug-850-a-false-head-strands-woken-stops.md): no sift's number is past the cursor. It costs nothing more.

**Test.** `TestBlockedStopsSeeTheirConditionAfterAFalseHead`. On real processes the 200 now trade in 0.4 s.
