# Bug 130: `kestrel recover` called `resume` safe beside an unwatched lane

**Found by** an independent tester, a model.

**How it showed.** With a key gone from the configuration, `kestrel recover` said that no lost signature could be mined any more, and advised `kestrel recover resume`. That lane had no fence, and the command was refused.
An operator who believed the advice had every reason to add `--accept-unwatched`.

**Cause.** The advice went by the next step alone. An unwatched lane has no step of its own, so it counted as ready.

**Fix.** While any shard has an unwatched lane, the advice says that `resume` is refused, and why. It gives the remedy, and what to do before using the flag. `next` is still `resume`, so programs are not affected.

The tester showed what that costs: with a chain that was added in the lost history, the flag let a waiting replay trade 18 keys twice.

The only other refusal at that step is the question about revised orders. Its advice is true, and the refusal names the keys and the flags, so it was left.

**Test.** `TestAPlainResumeIsNotAdvisedBesideAnUnwatchedLane` failed first.

**On real processes.** With a key's table deleted, the advised command was refused before the fix, and worked after it. With the key put back, the advice went to `fence` and then to a plain `resume`, which worked. The control passed.

**Cost.** None.

## A key that was retired long before

The tester also retired a key by the manual before the backup's end. Its lane was unwatched too, and the manual said to put the key back. That made things worse: moving its balance had used a nonce that nobody saw,
so the lane stayed unwatched, and with no funds its fence never ended. The advice and the manual now say to leave such a key out, and that one which is put back needs funds.

## The new advice was not enough

Another independent tester, a model, followed it to the letter, and 6 to 8 keys traded twice in each of three runs. It said to stop submitting the keys that had run. But an order of the kept state is freed by the replay, which comes earlier.
The advice and the manual now say to cancel those keys, and that they then read as cancelled though they ran. With that, none of 40 traded twice, in two runs on real processes. Only words changed, so no new test goes with it.

A third tester, a model, then had a slice trade twice in 1 to 4 of 16 TWAPs. The first slice had run from the unwatched lane, so `adopt --in-turn` gave it the second's transaction, before any advice to cancel was shown.
No match is now `in turn` on a chain with an unwatched lane, and the advice warns at that step too. `TestNoMatchIsInTurnBesideAnUnwatchedLane` fails without that. On real processes, those steps now adopt no slice and `resume` is refused.
Cancelling first and adopting by hash doubled none of 16. The cost is that a cluster with a retired key must name its slices' keys.

A fourth tester, a model, got `in turn` back by stopping the signers, or by adopting before a key that had been put back had started its lane. Up to 5 of 24 slices traded twice. Both states now count as unwatched for that purpose.
The test's two new cases failed first, and the tester's three runs doubled none of 24 each. In one of them no slice happened to be exposed.
A fifth tester, a model, could not break that, and seven ordinary recoveries still matched in turn. But `kestrel recover list` does not say when a missing signer is why a match is `ambiguous`. Only the manual does.

## What was left

Version 6 closed both, with [tombstones](signing-keys.md) and [marks](marks.md). Two rare rollbacks still [need the flag](signing-keys.md#what-is-left).

| Part | State | Why | Test |
|---|---|---|---|
| Once a key has been retired, every recovery needs `--accept-unwatched`, which also waives any other unwatched lane. | Not tried | The witnesses could show that the lane signed nothing more. But none can show that its word is the last, as in [bug 14](bug-14-resume-lifts-too-much.md#lifting-a-pause-that-the-kept-state-has), and such a lane has no fence. A refusal is the safe error. | `TestOpenBug130AKeyThatWasRetiredBeforeTheKeptStateNeedsNoFlag` |
| A key that ran from an unwatched lane cannot be adopted, only cancelled. Its exits then fail, and it does not win its `oco` set. | Not tried | Its transaction is not listed. The advice says what to do by hand. | None of its own |
