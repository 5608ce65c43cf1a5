# The 60 s, in every mix

Each late line so far came from a mix of troubles that no test had. So `TestEveryMix` plays all 576 of these, judged by the chain's own blocks and wall time:

| Part | Values |
|---|---|
| Blocks | 12 s, 2 s, 200 ms, and 2 s where the preset says 200 ms |
| Line | 1, 2 or 16 calls that miners shun on every try, each with two sound ones behind it. Or one, with 2,400 orders in the next 12 s. |
| Lanes, route | One or sixteen; plain or guarded |
| Trouble | None, nine sends in ten hang, or each of three endpoints takes 25 calls a second |
| Killed, 5 to 50 s in | Nobody, the oldest line's holder, or the leading store |

The trouble lasts for up to five minutes. After it, every sound order must confirm. CI runs a few mixes, and this runs all:

    go test ./internal/lab/dst -run TestEveryMix -mixes -v | grep mix:

## In the simulation

Each row has 48 mixes, on one seed. A cell gives how many were late, the longest gap, and the share of sound orders that lost a try. That share leaves out the mixes of 2,400. A gap of about 300 s lasted as long as its trouble.

| Blocks | Trouble | Version 6 (2262fc80) | Before the wall clock (4fb59a60) | After (f42735dc) |
|---|---|---|---|---|
| 12s | calm | 23; 84 s; 46% | 21; 84 s; 46% | 0; 60 s; 38% |
| 12s | hangs | 40; 303 s; 42% | 42; 303 s; 42% | 0; 60 s; 40% |
| 12s | quota | 27; 304 s; 33% | 22; 302 s; 34% | 0; 60 s; 30% |
| 2s | calm | 0; 48 s; 37% | 0; 48 s; 37% | 0; 46 s; 38% |
| 2s | hangs | 35; 238 s; 40% | 35; 194 s; 40% | 0; 52 s; 38% |
| 2s | quota | 13; 302 s; 18% | 15; 302 s; 15% | 0; 44 s; 15% |
| 200ms | calm | 0; 43 s; 40% | 0; 43 s; 40% | 0; 42 s; 40% |
| 200ms | hangs | 28; 285 s; 45% | 33; 294 s; 43% | 0; 54 s; 42% |
| 200ms | quota | 44; 304 s; 14% | 44; 300 s; 11% | 0; 44 s; 15% |
| tenfold | calm | 12; 106 s; 32% | 20; 106 s; 50% | 0; 46 s; 41% |
| tenfold | hangs | 30; 192 s; 32% | 40; 297 s; 46% | 1; 68 s; 41% |
| tenfold | quota | 24; 302 s; 15% | 33; 301 s; 19% | 0; 47 s; 23% |
| All | Late, of 576 | 276 | 305 | 1 |
| | A sound order failed | 55 | 0 | 0 |

The last column has [the wall clock](wall-clock.md), [suspects](suspects.md) and the fixes of bugs [214](bug-214-lines-behind-a-small-quota.md) and [261](bug-261-a-stuck-lane-shows-healthy.md).

- `tenfold,2400behind,1lanes,plain,hangs,leader` was late, at 68 s. I have not traced why.
- An earlier run, at 03a2863e, had six late mixes, all with 12 s blocks, hanging sends and a death. They took 64 to 91 s. The clock changed between the runs, but one seed does not show that those are gone. That run also found [bug 345](bug-345-blamed-without-a-turn.md).
- Version 6's figures are too kind. Its own judge of early no-ops ended 71 runs before their lines were cleared.
- The first two columns are too harsh behind quotas. The simulation's follower was then dearer than the real one.
- Most lost tries come from several stuck calls in one lane, which leave no time for turns. A guarded order also counts as losing one when it leaves a stuck lane for another.
- With no trouble, a single stuck call cost plain orders a try in three mixes only: 30 of 2,400, in one lane on 12 s blocks. A sixteenth more than a block is signed there, and what the fourth block cannot hold gets no-ops. Ethereum's preset allows a lane only 16 calls.

## On real processes

A script drew 24 of the mixes, with each value equally often. It ran each once, eight at a time on four cores of a busy machine. The simulated chain shuns nonces, so there the stuck calls stand first in their lanes, and are stuck for one try. A gap runs from a nonce's signing to its block, with no exception.

| Mix | Gap in version 6 | Gap after | Tries that sound orders lost in version 6 | After |
|---|---|---|---|---|
| `12s,1stuck,1lanes,guarded,calm,holder` | 45 s | 45 s | 0 | 0 |
| `12s,2400behind,16lanes,plain,hangs,nobody` | 92 s | 47 s | 0 | 0 |
| `12s,2400behind,1lanes,plain,quota,holder` | 45 s | 45 s | 0 | 0 |
| `12s,2stuck,16lanes,guarded,calm,nobody` | 46 s | 46 s | 2 | 3 |
| `12s,2stuck,16lanes,guarded,hangs,holder` | 85 s | 37 s | 1 | 3 |
| `12s,2stuck,16lanes,plain,quota,leader` | 56 s | 45 s | 0 | 0 |
| `2s,2stuck,1lanes,plain,calm,holder` | 35 s | 33 s | 0 | 0 |
| `2s,16stuck,1lanes,plain,hangs,nobody` | 51 s | 40 s | 2 | 8 |
| `2s,2stuck,16lanes,guarded,quota,nobody` | 29 s | 28 s | 0 | 4 |
| `2s,16stuck,16lanes,plain,calm,holder` | 29 s | 28 s | 0 | 0 |
| `2s,1stuck,16lanes,plain,hangs,holder` | 35 s | 28 s | 0 | 0 |
| `2s,2400behind,16lanes,plain,quota,nobody` | 29 s | 28 s | 0 | 0 |
| `200ms,2stuck,1lanes,plain,calm,leader` | 31 s | 30 s | 0 | 0 |
| `200ms,2400behind,1lanes,guarded,hangs,holder` | 27 s | 25 s | 0 | 0 |
| `200ms,1stuck,16lanes,plain,quota,nobody` | 25 s | 25 s | 0 | 0 |
| `200ms,1stuck,16lanes,guarded,calm,nobody` | 25 s | 25 s | 0 | 0 |
| `200ms,16stuck,1lanes,plain,hangs,leader` | 47 s | 40 s | 3 | 29 |
| `200ms,16stuck,1lanes,guarded,quota,leader` | 40 s | 40 s | 0 | 0 |
| `tenfold,2400behind,1lanes,guarded,calm,leader` | 51 s | 29 s | 528 | 0 |
| `tenfold,2400behind,16lanes,guarded,hangs,leader` | 50 s | 29 s | 125 | 40 |
| `tenfold,1stuck,16lanes,guarded,quota,leader` | 54 s | 29 s | 0 | 1 |
| `tenfold,16stuck,1lanes,plain,calm,leader` | 102 s | 42 s | 44 | 34 |
| `tenfold,16stuck,1lanes,guarded,hangs,nobody` | 102 s | 40 s | 43 | 34 |
| `tenfold,1stuck,1lanes,guarded,quota,holder` | 50 s | 28 s | 3 | 0 |

Four were late in version 6, and none is now. No order failed or traded twice in either.
Two rows with hanging sends lose more tries than before, which is the price of the 60 s. While sends hung, the line was cleared at 40 s, with the sound calls that had been signed behind 16 stuck ones.
The sample missed version 6's worst case, which is many stuck lanes behind a quota. [Bug 214](bug-214-lines-behind-a-small-quota.md) has those runs.
