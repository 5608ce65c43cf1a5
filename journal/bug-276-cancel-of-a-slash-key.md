# Bug 276: cancelling `K/2` cancelled the live stop `K`

**Found** by an independent tester, a model. `K/2` had been refused for its slash, and the client cancelled it to be safe. The command said that it would never execute, and `K` was gone.

**Cause.** Such a key has the form of a successor's, from before version 6. A cancellation went to its first key without asking whether that successor exists.

**Fix.** The API looks the key up first, and answers 400 if no order has it.

**Test.** `TestAKeyThatOnlyLooksLikeASuccessorsCancelsNothing`. The tester's case and its control pass on real processes.

**Why no judge saw it.** Tests cancelled only successors that existed.

**Cost.** One more read, only for a key with a slash.
