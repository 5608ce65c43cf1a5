# Bug 282: one host with a webhook's old URL took all its events

**Found** by an independent tester, a model. The new file missed the executor that had the turn. All 40 fills went to the old receiver, for good, while `status` said healthy.

**Cause.** Nodes compared a webhook's prefix and states, but not its URL.

**Fix.** They compare a digest of the URL as it is written. An executor that is outvoted gets no turn, and a warning. The digest is a field of its own, so that a node of version 6, which sends none, does not seem to differ. What `env:` or `file:` holds is the host's own business, and is not compared.

**Test.** `TestAnExecutorWithAnotherURLDeliversNothing`. The tester's case and its control pass on real processes.

**Why no judge saw it.** A test demanded that two URLs give the same digest. It now demands the opposite.

**Cost.** Hosts that wrote different URLs on purpose must use `env:` or `file:`.
