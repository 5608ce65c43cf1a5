# Bug 110: orders that waited for a source starved all others

**Found** by an independent tester, a model.

**How it showed.** With endpoints 100 ms away, 600 orders waited for a dead or stale source. Plain orders were then unsigned after 24 s, on an empty chain.

**Cause.** Each order was tried again on its own timer, and a lane took any number of such batches. It checks them one after another, so they ran out of time. Their orders were blamed for that and came back in smaller batches, which took longer still.

**Fix.**

- A lane gets at most two batches for one source. Other orders of that source go to another lane, or wait and then go together.
- Where 16 or more wait, they wake together on the second, and each source's are tried at 500 a second.
- A source's failure is a verdict even if it comes late.

I began with the last two. They mended the dead source, and the stale one starved plain orders as before.

**Tests.** `TestALaneGetsNoMoreBatchesOfOneSourceThanItCanCheckInTime` and `TestOrdersThatWaitForASourceAreTriedInFewBatches` fail without the fix.

**On real processes** plain orders waited about 105 ms, as in the control: beside 600 orders of a dead or a stale source, and beside 1,500 of a stale one at 50 ms. Once it mended, all had ended within 5 s, where it took 28 s.

**Cost.** Over 500 orders of one source are tried less often than once a second, where that began at 2,000. The first that goes through still wakes the rest.

**Several sources.** An independent tester, a model, spread the 600 orders over 2 to 12 stale sources, and plain orders starved as before. Both bounds were for each set of sources, and a lane checks all of them in one line.

- A lane now gets three such batches in all, also of orders that name its address. If there are more sets than that, the last batch takes the rest.
- Orders that have already waited for a source share one batch, whichever they name.
- All sets share the 500 tries a second equally.

`TestALaneGetsNoMoreBatchesOfManySourcesThanItCanCheckInTime` and `TestOrdersThatWaitForManySourcesShareOneBatchAndOnePace` failed first. On real processes, beside 3 and 12 stale sources, plain orders and those of a sound source
waited about 220 ms and at most 0.9 s, where they waited 110 ms before the fault. All 600 had ended 4 s after it.
The cost is that a slow source can delay another's orders by its 250 ms, where they have waited too or a lane has more than three sets at once.

**IDs that hang.** Another independent tester, a model, had a source hang on 3,000 IDs and answer one. Each that hung made the whole source count as silent, so the sound ID's fetches failed at once, and 15 of 15 of its orders were unsigned after 30 s.
A feed whose own last fetch was in time is now always asked, and so is a new one if the source has answered in the last 3 s. `TestIDsThatHangDoNotSilenceThoseThatAnswer` fails without that.
On real processes those orders waited 75 ms at most, and 1.5 s beside 20 new hanging IDs a second. When a whole source hangs, each of its feeds now costs one wait of 250 ms.

**Orders that name a signer.** A third independent tester, a model, gave all 600 one `signer`. 47 of 60 plain orders of that address stayed unsigned: the lane could not keep up with the retries, which are the oldest, and so always stood first.

- A retry that no lane can take now stands by outside the line, and is called in turn when a batch ends (`schedule/standby.go`). Retries leave an eighth of a lane's window.
- An order counts as a retry from its first failure with a source's bytes, and not only once it waits for them.
- A batch that only waited for a slow source, and had nothing to sign, no longer shrinks the chain's batches.

I began with the first, and real processes were no better. A trace of each batch showed the other two: the window had fallen from 4,096 to 16, and each order needed three checks before it counted as waiting.
`TestRetriesThatALaneCannotKeepUpWithHoldNoOtherOrder` failed first, on retries that never had a turn, and `TestASlowStaleSourceDoesNotShrinkEveryonesBatches` fails without the third.
On real processes, with a source that takes 200 ms, that address's plain orders waited 0.5 s, and 1 s at most. Once the source mended, its 600 took 16 s through the one lane.

If those 600 were urgent, the address still starved, as a fourth tester, a model, showed. In a backlog a lane is kept for an urgent order that waits in it for its source, and some retry always did. A retry no longer keeps a lane.
`TestUrgentRetriesKeepNoLaneToThemselves` fails without that. On real processes the others waited 0.3 s, and 26 s before. The cost is that a slower order can take a nonce ahead of an urgent one whose source has just mended.

**A source that has mended.** A fifth tester, a model, failed a sound source for 1.5 s beside those 600. Its orders for that address then waited 18 s to over 26 s, in 5 of 5 runs, against 0.2 s with no failure and 2.1 s with no `signer`. The last release signed none.
One failed fetch makes an order a retry, and retries stood in one line, by priority, whichever source had mended.

- A retry that stands by now gets a number. Each set of sources has an equal share of the numbers, and divides it among its IDs, with more for higher priorities.
- Those that are called lead the lane's next batch. Back in the line, older and more urgent retries took their room.
- An ID for which few wait is no longer paced like the thousands of another ID of its source. I found that one by the test: its orders slept for 6 s.

The test that was expected to fail is now `TestOrdersWhoseFeedHasMendedDoNotWaitBehindAnothersRetries`, with cases for small batches, an ID for each order, and another ID of the same source.
On real processes the tester's orders were signed after 2.5 s and 2.9 s, the failure's 1.5 s included, beside 600 urgent and 600 normal ones.
The cost is that a source's urgent retries get four fifths of its turns beside normal ones, and no longer all.
