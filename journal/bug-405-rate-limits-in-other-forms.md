# Bug 405: two providers' rate limits were not known as such

**Found by** a developer, a model, while [checking the providers](providers-checked.md).

**How it showed.** On mocks of Infura and QuickNode, a batch that met the rate limit got no answers. Its calls were not repeated, and no quota was learnt.

**Cause.** Infura puts a bare error, with no `id` and no `error` around it, in the place of each refused reply. That counted as a malformed answer. QuickNode's "credits limited to 6000/sec" matched no known phrase.

**Fix.** Both count as rate limits.

**Test.** Two cases of `TestEachProvidersRateLimitIsLearntAndItsCallsGoAgain` failed first.

**Why no judge saw it.** The simulator refuses in the documented forms, and these two are known only from users' reports.

**Cost.** None.
