# Bug 461: a step back of the clock let two senders make one call

**Found by** a developer, a model, by reading. The page of [bug 281](bug-281-rerun-from-another-sender.md) admitted it.

**How it showed.** In a test, one sender marked a call, and its order was delayed. A sender in another shard got an earlier time on its own mark, and made the call too. The test alters the time in the reply, and no real clock was set back.

**Cause.** The oldest mark won, by the time at which it was saved. That is the leader's wall clock, which an election can set back.

**Fix.** A sender that finds a rival's mark lists the marks, and the one that was saved first wins (`claims.ts`). Marks can no longer tie, so that case is gone.
A withdrawal still compares two times. All of its readers see the same two, and its key is cancelled either way, so a wrong clock there only shows a refused call as failed.

**Test.** "Of two senders in different shards, the first makes a call though the clock has gone back since" failed first.

**Why no judge saw it.** The provider's tests run on one machine's clock.

**Cost.** One listing, only when two senders compete.
