# Bug 280: one executor with an older token file refused a valid token for good

**Found by** an independent tester, a model.

**How it showed.** A new token had not been copied to one host of three. 15 of 30 submissions were refused as final, and 2 of 6 streams ended, although `status` warned of the file.

**Cause.** Only the leader knew whose tokens were odd. The executor answered 401, which clients rightly do not retry. For an odd allow list it already answered 503.

**Fix.** The leader tells every node which token files lack a majority. An executor with such a file answers 503 in place of any 401 or 403, in a batch too. It admits nothing more than before.
Having clients ask a second executor was rejected, since it does nothing behind one load balancer's URL, or for a client of one's own.

**Test.** `TestAnExecutorWithOddTokensRefusesNoTokenForGood`, which failed first. It plays the leader's word. The tester's case, on real processes, now refuses 0 of 30 and ends 0 of 6.

**Why no judge saw it.** No test sent a token that only some executors knew.

**Cost.** It works once the leader has this build. A removed token's client is now sent on from an executor that has the new file, while most still have the old one.

## Before a leader has spoken

The tester of this fix, a model, restarted the odd executor while the stores lacked a majority. It refused 934 orders for good, since it took silence for agreement.
An executor now answers 503 unless it has a leader and has heard one's word. `TestAnExecutorThatHearsNoLeaderRefusesNoTokenForGood` failed first, and that case now refuses none. So while no shard has a leader, a wrong token gets 503 too.

That was not enough for a start in a healthy cluster, which still refused 35 of 1,255. The executor's first report left before it had read its tokens, so the leader's first word did not judge them. It now reads them first.
Two reruns refused 0 of 1,197. That race has no test of its own.
