# Bug 12: a late try of a cancellation by prefix cancelled later orders

**Found by** an independent tester, a model.

**How it showed.** One link held its bytes for 6 s. `cancelPrefix` succeeded on another executor, new stops were placed, and the held tries then cancelled 9 of 30.

**Cause.** Both clients hedged a request that cancelled whatever was open when it arrived.

**Fix.** The client first takes a position, which is each shard's next order ID, and sends it with every try. The sweep reaches only lower IDs, and successors whose first key has one.
A shard that is down is left out, and the client repeats both steps until it is back, so the other shards' orders are not kept live. Where an executor or a leader of version 4 gives or takes no position, the client lists the orders and cancels each by key.

| Option | Verdict |
|---|---|
| Do not hedge | A retry after a timeout has the same race. |
| Always list and cancel by key | It needs no change to the server, but takes a request for each order, and a listing fails while any shard is down. Kept for the upgrade. |
| A time as the position | Shards' clocks differ, and orders can share a time. |
| The sum of the overview's counts as the next ID | My first plan, since released stores give it. It is wrong: a fence's no-ops leave the counts. |
| The next ID, from a listing | Chosen |

**Tests.** `TestALateTryOfACancellationByPrefixSparesLaterOrders`, which failed first, two more in `position_test.go`, and three in the TypeScript `retries.test.ts`.

**On real processes.** The original case passed but proved nothing, since the link now held the request for the position. With that let through, it held 10 cancellations and 0 of 30 new stops were lost. The control passed.
Both new clients cancelled 30 of 30 on a cluster of the last release, and so did the released command on this build.

**Cost.** One more round trip and one more checkpoint for each call.

**A position from before a restore.** Another independent tester, a model, sent one again after a recovery, and it cancelled a newer order, since IDs are used again. A position now has each shard's generation,
and with another it cancels nothing and gets 504 `recovering`. `TestAPositionFromBeforeARestoreCancelsNothing` was written after the fix.

On processes, that last case and its control passed.

## A recovery's steps

A `begin` that was held up until after the `resume` halted the shard again, and a held `resume` or `release` could act later than its call.
From version 5 the client first reads a position, which has each shard's generation and a count of steps, and sends it with every try. The first try that arrives moves the count, even if it is refused, so no other acts.
The generation alone was not enough: a `begin` during a recovery does nothing, and its late try then finds the same generation after the end.

`TestALateTryOfARecoverysStepDoesNothing` failed before the fix, against a scripted store, and now has a real ledger. `TestAReleaseThatWasRefusedDoesNotActLater` was written with the fix.
**Cost.** One more round trip, for which every shard must answer. A plain request without a position is as before.

**A fault of that fix,** found by an independent tester, a model. While one shard was down, `begin` got no position and halted no shard, so 10 of 20 orders ran. It now goes on without a position after 5 s.
Such a try may arrive late, but can only halt a shard again. `TestBeginHaltsAShardWhileAnotherIsDown` failed before. On processes, 0 of 20 orders then ran.

Another found that a deadline of 5 s or less was used up by that wait, so no shard was halted. The wait now takes at most half of the time that is left.
`TestBeginIsSentWithinAShortDeadlineThoughNoPositionComes` failed first. On processes, `--timeout 5s` halted 6 of 6 lanes, as the default did.

**The rule that replaced both.** `GET /v1/recovery?within=D` gives a position that leaves out the shards which have not answered by then. `begin` halts the others at that position, and the client repeats both until no shard is left out.
So no `begin` goes without a position, and `resume` and `release` refuse one that leaves a shard out. The test of a short deadline had demanded the blind try, and is now `TestBeginHaltsTheOtherShardsWithinAShortDeadline`.

`TestALateBeginThatWasSentWhileAShardWasDownHaltsNothingThatWasResumed` has a real ledger. On real processes, with one shard of two down, `--timeout 2s` halted the other's 6 lanes.
Every `begin` was then sent again after the recovery. The build before halted both shards again, and this one none.

## A shard of version 4 that is down

Listing and cancelling by key began by reading the recovery, which needs every shard. So while one was down during an upgrade, the new clients cancelled nothing, where the released ones cancelled the other shards' orders.
If that reading has no answer in a second, they now send the bare prefix, as the released clients do. An order that stays live is worse than the chance of a late try.

`TestAShardOfVersion4ThatIsDownKeepsNoOtherShardsOrdersLive`. On processes of the last release with one shard of two down, the command before cancelled none of the other shard's 18 stops, and this one all.
An independent tester, a model, found the same, and their script now passes at each stage of an upgrade. Cancelling 100,000 stops by key took the new command 9 s on the release's cluster, where the old one takes 3 s.

Another found that with `--timeout 2s` nothing was cancelled beside a frozen shard: the position waited 2 s for it, and that reading 3 s. A position now takes `within` too, which counts only once some shard has answered.
The clients ask for half a second, and for up to two in later rounds, so that a slow shard is not left out for ever. `TestAPositionDoesNotWaitForASilentShardOnceAnotherHasAnswered` came with that. On real processes both clients then cancelled all of the sound shard's stops in 2 s.

## The rule of version 6

A late try without a position is the same bytes as a fresh call, so either both act or neither does. Version 5 let both act, for the sake of clients of version 4, and called that unfixable.

**Rule.** A request that would do harm if it came late names its position, or is refused: a cancellation by prefix, `resume` and `release`. One that only stops things, a pause or `begin`, always works.
A refusal is seen at once and says where to get a position, where a late cancellation took away stops in silence.

I did not build a `force` flag for a bare pause or `begin`: a late try would carry it too.

**Tests.** `TestALateTryOfACancellationByPrefixSparesLaterOrders` now sends the bare prefix, as the open test did. `TestWithoutAPositionARecoveryCanBeginButNotEnd` is new.
The open test of a late bare `begin` went, since the rule decides the other way. That is a limit in the guarantees, with [bug 44](bug-44-late-resume.md).

**Cost.** A script needs one more request. Both clients lost their fallback of listing and cancelling by key, about 100 lines.

## The test

An independent tester, a model, sent missing, foreign, partial and stale positions to two shards, through two recoveries. None acted on anything later. Pauses went through beside other changes, in a recovery, and with a shard down, where the other shard took them.
The release's command line, clients and four examples worked against this build, also through a void try and a `moved` event. Data of version 4, killed under load, showed version 5 in its first answer and finished.
A `resume` with its position in the body was told only that one is required, so the message now says where it goes. `kestrel events` called a `moved` order's try void, which is mended.
