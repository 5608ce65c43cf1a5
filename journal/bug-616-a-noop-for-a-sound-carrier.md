# Bug 616: halving gave no-ops to carriers that were not too large

**Fixed in version 8,** before its release. The guarded `mixed` scenario had failed so once in CI, and its record was not kept. With six copies on four cores, two failed the same way. Both records showed a no-op from [halving](halving.md).

| What the chain's log showed | Cause | Fix |
|---|---|---|
| A carrier was given up 1.0 and 1.3 s after it was sent. The harness was making empty blocks quickly, to reach finality. | The 3 s were counted in blocks. | They must also have passed on the clock. |
| A carrier of 2,448 bytes was mined, undone by a reorg whose node forgot it, and given up 0.2 s later. So was one of 987 bytes on another lane. | It stood first in a stuck lane and blocks had room, so it was a misfit. Its members were mined elsewhere, which taught a size. | A carrier that a block has taken is never a misfit. In a scripted case the next carriers had 3 members, and now have their usual size. |
| Not in those logs: when miners tripled their least tip, a script's carriers fell from 110 members to 29. | The halves were mined because they offered more. The test of that compared with a first burst, whose carriers are small anyway. | Members teach a size only if they are mined at no higher tip than a block has refused their misfit. The tests now compare with a second burst. |
| In both failures the carrier was mined before its no-op. | The audit asked for the reason `delayed`, which only a mined no-op gives. So it could explain no such no-op that lost its race. | It asks for the same evidence of the chain when the carrier ran. Both records now pass, and a test plants a violation. |

The last row loosens a judge, and it alone decides these two records: blocks with room had left those carriers out.

**What is left.** A new leader does not know which carriers were mined before its term. And a carrier that every endpoint acknowledges and drops still looks like one that is too large, since some sequencers do just that. [Bug 906](bug-906-an-early-noop-with-no-cause.md) took up both.

**Seeds 164 and 180 of the guarded markets** were suspected too, and are not halving's. In both the base fee stays above the ceiling for 70 s, and the first no-ops come 37 to 40 s after it rose. That is [bug 385](bug-385-a-price-between-the-ceilings.md). Of the 27 seeds in 300 that fail, 24 have that fault, two a halt and one a paused leader.
