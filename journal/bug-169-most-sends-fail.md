# Bug 169: a gap can pass 60 s while most sends fail

**Found** in the simulation, and on real processes by an independent tester, a model. **Open in part.** Lost messages are inside the fault model.

**How it shows.** Miners shun a call, and most sends hang or are refused. Each run of failures looks like an outage, so the clock stands, or starts again.

**Mended in version 6.** A lane slowed to one send a second, where nine failures in ten give 20 silent seconds one time in eight. A first nonce now goes every 200 ms, until nodes have said nothing of it for 25 s.
That costs a lane at most 100 more sends of one transaction as a true outage begins.

| Sends | Runs over 60 s, of 200 simulated: before | After | Longest gap of four lanes on real processes: version 5 | Before | After |
|---|---|---|---|---|---|
| 70% hang | 1 | 0 | | | |
| 80% hang | 10 | 3 | | | |
| 85% hang | | | 105 s | 71 s | 33 s |
| 90% hang | 144 | 111 | | | 35 s |
| 90% refused | 5 | 1 | 66 s | 80 s | 27 s |

Each real case ran once. The simulation is harsher, since its reads of the pending nonce hang too.

Two things still slowed such a lane. Once its repeats had run out, it read the pending nonce in place of each send. And a new holder knew of no answer, so it made one request a second.
The first nonce now goes each time, and a new holder goes by the journal's last raise. These are of 200 runs each, under [the stricter judge](five-blocks.md#the-judge). None was made on real processes.

| Sends | Before | No read in place of the send | And a new holder keeps the pace |
|---|---|---|---|
| 80% hang | 6 | 4 | 1 |
| 90% hang | 105 | 94 | 53 |
| 90% refused | 1 | 1 | 0 |

**Cause of the rest.** The clock stood from 2 s after each bump until a node answered it. The lane also changes its holder, and each new one waits for a pending nonce.

**Fix.** [The wall clock](wall-clock.md) counts any silence of under 20 s. Meanwhile a send that hangs is repeated every 100 ms, and a line's no-ops go in one request. That page has the figures, the costs, and what chance can still do.
At 200 ms, one run of 200 was still late. A new holder needs about three answers, and 20 s then hold only 100 requests.

**Tests.** `TestAShunnedCallIsClearedWhileNineSendsInTenHang` has 200 seeds, of which about one in ten was late before. `TestAFirstNonceThatGetsNoAnswerIsSentOftenOnlyForAWhile` bounds the sends.

**A further cause.** A new holder did not know that nodes had taken the call. A silence of 5 s then set the clock back, if the line was young. The saved clock now says when nodes last took anything.

**What is left.** Ten seconds without an answer pass for an outage, even if they are chance. That was twenty until [bug 341](bug-341-brief-outages-count.md).
`TestOpenBug169ALineIsInTimeThroughALongRunOfHungSends` plants such a silence. No sender can tell it from an outage, for which the count must stand still: both are sends without an answer. Counting it would let every real outage of that length cost whole lines their tries.
At ten sends a second, such a silence follows one first send in 38,000. A change of holder slows the sends, so it is commoner than that.
After these changes, none of the 576 mixes was late on one seed. Of 2,400 single lines with half or nine tenths of their sends hanging, two were.

Chance can also pass for a refusal. With a draft of these changes, one mix charged a sound call as `unincludable`, since its sends hung while it stood first and a ping was answered. That rule is unchanged.
Demanding 10 s of silence before blame would acquit calls that nodes truly ignore for a whole turn, and broke `TestAnUnansweredCallIsBlamedOnlyAfterAWholeTurn`. I undid it.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds only for a silence that lasts nearly to the end of the 60 s.** Chance and an outage do look alike, but one plan can suit both.
After an outage, only the first call of a lane may lose its try. So when answers come again, the lane could give that call one short turn, without blame, and still clear its line by the wall clock. It would take more time only if too little were left for that.
The test's silence ends at 25 s, which leaves enough. The cost is that a first call which is slow for another reason has less than its 25 s after an outage. This was reasoned, and not built.
