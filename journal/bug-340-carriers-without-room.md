# Bug 340: a large carrier may find no room on a full chain

**Open.** I found it in the simulation, with new seeds of `TestGuardedMarkets`.

**How it shows.** Blocks hold 960,000 gas, and a cascade fills them. In 4 of 40 runs a lane's first carrier waited until its deadline, and its line got no-ops. In a fifth, a sequencer kept the carriers and the gap passed 60 s. No order was lost in the four.
Before [the wall clock](wall-clock.md), four of those 40 seeds had a line over 60 s.

**Cause.** Of 150 seeds, 11 failed. Nine had a base fee between the two ceilings, which is [bug 385](bug-385-a-price-between-the-ceilings.md), and no lack of room. In one of those nine, a sequencer's carriers were then late as the queue drained.
That one and the other two have 12 s blocks of 960,000 gas. The scheduler counts a carrier by the gas that it will use, but a block needs room for its limit, which there is 39 to 49% of it. Other lanes' smaller calls keep passing it.

| Tried, and undone | Outcome |
|---|---|
| Sign only urgent orders while our own calls have kept a large first carrier out for 8 s | All three seeds still failed. |
| Have such a carrier offer five times the market's tip | All three still failed. In one, it was mined, and the large carrier behind it ran out of time. |

**Left to try.** Count a lane's carriers by their limits, and sign no more than its blocks can take in time.

**Test.** `TestOpenBug340ACarrierFindsRoomOnAFullChain` is expected to fail. It may meet a seed of bug 385 first.
