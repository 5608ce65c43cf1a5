# Bug 462: a replay repeated a call that another sender had made

**Found by** a model, as one of [the suspicions](suspicions.md). A developer, a model, reproduced it. It needs a restore.

**How it showed.** On real processes, both shards lost a waiting script's unsigned order, and its `claim-` mark. After the recovery, a run from a sender in the other shard made the call. The first script then replayed its order: two fills.

**Cause.** A replay saved a job's orders without asking for their claims again.

**Fix.** A replay first saves its marks, and lists the job's. It leaves out a call whose try another sender has won, or an earlier try that may run. The wait for such a call throws, and names the cause.
Only adding the marks to the replay would not help a script that replays late. Cancelling its key would show the call as failed, and the script might make another in its place.

**Test.** "A replay leaves out a lost call that a sender in another shard has made since" failed first.
The real run has one fill, whether the script replays during the recovery or after the other's call. So has its control, with no other sender.

**Why no judge saw it.** The tests of a restore had one shard.

**Cost.** With several shards and no tag, a replay takes one more write for each order, and one listing.
