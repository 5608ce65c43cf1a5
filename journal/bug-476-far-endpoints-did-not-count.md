# Bug 476: one near endpoint chose the fees of a guard's transaction

**Found by** an independent tester, a model, aiming at the fix of [bug 326](bug-326-guard-sends-to-one-endpoint.md).

**How it showed.** The nearest of three endpoints was wrong, and the two sound ones took 300 ms a request. With its fees of 1 wei, or its old nonce, `kestrel guard keeper --remove` left a stolen key a keeper in every run. With its high tip the owner paid 0.13 coins.

**Cause.** The others got 2 s after the first draft. A draft is eight requests in a row, so an endpoint over 250 ms away never counted.

**Fix.** That wait is gone. Unless two drafts are the same, each endpoint gets the whole 20 s, or half of a shorter `--timeout`.
Starting the 2 s only at the second draft was not built. Of two nonces the higher is taken, so one wrong endpoint would still decide.

**Test.** Four new cases of `TestOneBadEndpointNeitherStopsATransactionNorDecidesItsOutcome` failed first. On real processes, the tester's cases of low fees, a high tip and an old nonce now remove the key at the usual price.

**Why no judge saw it.** That test's sound endpoints answered in 50 ms.

**Cost.** If an endpoint hangs and the others' drafts differ, or there is only one other, the command waits 20 s in place of 2 s.
