# Bug 130: `kestrel recover` called `resume` safe beside an unwatched lane

**Found by** an independent tester, a model.

**How it showed.** With a key gone from the configuration, `kestrel recover` said that no lost signature could be mined any more, and advised `kestrel recover resume`. That lane had no fence, and the command was refused.
An operator who believed the advice had every reason to add `--accept-unwatched`.

**Cause.** The advice went by the next step alone. An unwatched lane has no step of its own, so it counted as ready.

**Fix.** While any shard has an unwatched lane, the advice says that `resume` is refused, and why. It gives the remedy, and what to do before using the flag. `next` is still `resume`, so programs are not affected.

The only other refusal at that step is the question about revised orders. Its advice is true, and the refusal names the keys and the flags, so it was left.

**Test.** `TestAPlainResumeIsNotAdvisedBesideAnUnwatchedLane` failed first.

**On real processes.** With a key's table deleted, the advised command was refused before the fix, and worked after it. With the key put back, the advice went to `fence` and then to a plain `resume`, which worked. The control passed.

**Cost.** None.
