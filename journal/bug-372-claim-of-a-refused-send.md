# Bug 372: a call that was never saved was "already sent" for good

**Found by** an independent tester, a model.

**How it showed.** With two shards, a job named a signer that its token may not use, and was refused. Rerun with a signer of the other shard, it got -32002.

**Cause.** A sender marks a call as its shard's before it submits, and nothing withdrew that mark.

**First fix.** A sender that is known to have saved nothing, or that loses to another's mark, withdraws its own with a second cancelled key. A later try leaves a new mark. After an unknown outcome the mark stays.

**Test.** "A send that was refused leaves its call to a sender in another shard" failed first. The tester's case now makes the call.

**Why no judge saw it.** The test of marks had a lost answer, and no refusal.

## Three runs at once could repeat the call

The developer of that fix, a model, saw this by reading. A mark is shared by its shard's senders, so one run's refusal also withdrew it for another run whose submission was still on its way. A third run, from another shard, then made the call too.

**Fix.** A mark is now for one try, and is never withdrawn. A refusal withdraws the try itself, by cancelling its key in every shard, so no late submission can run. All senders then go on to the next try. Two marks of the same millisecond do the same.
A cancelled key otherwise means a failure, so a note is saved just before it. Every reader compares the two times, and comes to the same verdict.
A mark for each run was the other option. Nothing can list such marks cheaply, so it was not built.

**Tests.** "A refusal lets no other shard's sender run beside a submission that is on its way" had two fills before. Another starts ten pairs of senders together, and passed before too.

**Cost.** With several shards, a refused send leaves two cancelled keys in each. If another run's order arrives in those few milliseconds, it is cancelled, and that run is told so.
