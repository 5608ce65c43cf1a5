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

**Tried later,** on the 170 or so guarded markets of seeds 1 to 1,500 that have 12 s blocks. None closed it.

| Rule | Failed | Seconds to drain | Kept |
|---|---|---|---|
| None | 21 | 265 | |
| After two blocks, a call offers a quarter over the market ([bug 899](bug-899-seeds-of-markets-and-relays.md#in-markets)) | 15 | 266 | Yes, for large or outbid calls, with which 13 fail |
| That, and a carrier's gas is scaled by the room that its limit wastes | 13 | 271 | No |
| Only count a signed carrier by its limit (9849a764) | 11 | 282 | No. It drains slower, and a lone member's limit can be 14 times its gas. |
| Old calls outbid urgent ones too, blocks are counted less a carrier's spare limit, and nothing is signed while a lane's first call has missed two blocks | 9 | 268 | No. It is three more rules, and was not measured on a large chain. |

Every row but the first also has bug 899's resend on slow blocks. Most failures that are left have a wave of urgent orders, which no count of signed carriers can foresee.

**Test.** `TestOpenBug340ACarrierFindsRoomOnAFullChain` is expected to fail. It may meet a seed of bug 385 first.
