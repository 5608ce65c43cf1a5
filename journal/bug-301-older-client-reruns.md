# Bug 301: version 6's client repeats a job that a newer one ran

**Open. Found by** an independent tester, a model.

**How it showed.** A job made one call with `signer`. Run again with version 6's client, it made a second fill. The other way round it made none.

**Cause.** The fix of [bug 281](bug-281-rerun-from-another-sender.md) took the signer out of the keys, and the older client knows only its own. For the same reason, a job that the older client began is protected only while it keeps its signer.

**Why it is open.** The older client passes over a cancelled key, so no mark stops it. Only a live order under its own key does. Going back to those keys needs another way to find every earlier sender, which was not built.
Bug 281 is the worse of the two, since draining a key is ordinary, and going back to an older client within one job is not.

**Test.** "Open bug 301", in `provider.test.ts`, is expected to fail. No earlier test went from the new client to the old.
