# Bug 290: a signed top-up was sent again to a key that had been halted as stolen

**Found** by an independent tester, a model. The endpoints had lost the top-up, and its payee was then used from outside. Kestrel sent it again, and the thief had 4 coins.

**Cause.** Only unsigned top-ups were withdrawn.

**Fix.** A signed one is cancelled too, once its payee's own lane is halted, paused, draining or retired. A pause of the whole chain does not do that, since it says nothing of the key.

**Test.** `TestASignedTopUpIsWithdrawnFromAKeyThatIsStopped` failed before. The tester's case and its control pass on real processes.

**Why no judge saw it.** Its stories stopped a key before it ran dry.

**Cost.** A no-op, and the withdrawn amount still counts against the day's cap.
