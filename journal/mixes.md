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
