# Bug 372: a call that was never saved was "already sent" for good

**Found by** an independent tester, a model.

**How it showed.** With two shards, a job named a signer that its token may not use, and was refused. Rerun with a signer of the other shard, it got -32002.

**Cause.** A sender marks a call as its shard's before it submits, and nothing withdrew that mark.

**Fix.** A sender that is known to have saved nothing, or that loses to another's mark, withdraws its own with a second cancelled key. A later try leaves a new mark. After an unknown outcome the mark stays.

**Test.** "A send that was refused leaves its call to a sender in another shard" failed first. The tester's case now makes the call.

**Why no judge saw it.** The test of marks had a lost answer, and no refusal.

**Cost.** With several shards, each new call takes one more read for each shard. A mark is shared by its shard's senders, so one run's refusal also withdraws it for another run whose submission is still on its way. A third run, from another shard at that moment, could repeat the call.
