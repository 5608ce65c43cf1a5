# Bug 281: a job that was rerun from another sender traded again

**Found by** an independent tester, a model.

**How it showed.** A job traded and died, and its key was drained. Run again under the same name with another `signer`, or with `guard`, it made a second fill.

**Cause.** The signer was part of each order's key.

**Fix.** Keys leave the sender out, as the guard's always did, and a call is looked for in every shard. One that another sender has made is refused as already sent. A job that began under the old keys is still found by them.

| Option | Verdict |
|---|---|
| Return the other sender's order | A script that has each key `approve` the same spender would be told that all had, after one. |
| Keep the keys, and look under every signer | Sixteen reads for a call, and a retired key is in no list. |
| Save the sender once for each job | Two cancelled keys for each job, and it refuses senders whose calls differ. |
| One key for all senders, and a refusal | Chosen. The others were not built. |

**Tests.** "a rerun from another sender is refused a call that was made, in any shard", which failed first, and one for the old keys. The provider's tests now run on two shards. The tester's case ends in that refusal.

**Why no judge saw it.** No test changed a job's settings between its runs.

**Cost.** A new call takes one more read for each other shard, and one for its old key. It cannot be sent while any shard is down, unless its job has a tag. A job cannot be finished from another sender unless its script passes over the refusals.
A job that began under the old keys is protected only while it keeps its signer.

## Two senders in two shards

The tester of this fix, a model, got two fills from runs that overlapped, and from a submission that a paused executor held. Each run read the other shard's key and then wrote its own, and nothing made that one step.

A sender now first cancels a key that names the call and its shard, under a tag that all senders share, and then reads the other shards' such keys. It goes on only if its own is the oldest.

| Option | Verdict |
|---|---|
| Cancel the call's keys in the other shards | It would stop the first sender's live order. |
| Leave a mark, and give way to any other | Two runs that overlap would both be refused for good. |
| Leave a mark, and let the oldest win | Chosen. The others were not built. |

"Of two senders in different shards, only the first makes a call" failed first. Neither of the tester's cases trades twice now.

**Cost.** With several shards, each call of a job without a tag takes one more write, which shows as a cancelled key, and a read for each other shard.
Age was first taken from the shard's clock, which caused [bug 461](bug-461-claims-by-the-clock.md).
The new keys also caused [bug 301](bug-301-older-client-reruns.md).
