# The product's size at version 4

Version 3 had grown by 54%. The aim for version 4 was to replace three piles of rules with pure cores, and end no larger.
**That aim was missed.** From 61c641e (version 3) to de0fdf8, the product grew by 24%, and its named numbers by 30%.

At b8050af it has 53,897 lines, which is 32% more than version 3. The 3,269 since de0fdf8 are mostly `append`, `after`, webhooks, pools of executors and skipping blocks. Named numbers were not counted again.
At bbe1ebb it has 55,712, or 36% more. Of the last 1,815, about 660 make the leader quicker and 300 keep `after` in turn and sources apart. `slot`'s rule for giving up [shrank to three cases](giving-up.md), but the package did not shrink.

## The count

Lines are those of hand-written Go, comments and blanks included, without tests and the lab. `cmd/` counts whole, with the lab's commands.

    git grep -c '' REV -- 'cmd/*.go' 'client/*.go' 'internal/*.go' ':!*_test.go' ':!*.gen.go' ':!internal/lab'

A named number is a constant in those files whose value has a numeric literal or a unit of time, and no `iota`. Most are tuning or limits, and a few
are sizes that a format fixes. Numbers written in place, such as `*9/10`, and the presets' fields are not counted, so there is more tuning than this.

| Package | Lines at 61c641e | At de0fdf8 | Change | Named numbers then | Now |
|---|---|---|---|---|---|
| `store/dispatch` | 3,346 | 3,337 | −9 | 45 | 52 |
| `store/schedule` | 0 | 2,284 | +2,284 | 0 | 49 |
| `executor/lane` | 1,851 | 1,725 | −126 | 42 | 31 |
| `executor/slot` | 0 | 1,009 | +1,009 | 0 | 16 |
| `executor/ethrpc` | 3,955 | 3,449 | −506 | 58 | 42 |
| `chain/agree` | 357 | 0 | −357 | 4 | 0 |
| `chain/endpoint` | 0 | 2,763 | +2,763 | 0 | 42 |
| `chain/hedge` | 0 | 68 | +68 | 0 | 4 |
| `store/ledger` | 4,727 | 5,720 | +993 | 38 | 42 |
| `signer/keys/remote` | 0 | 615 | +615 | 0 | 9 |
| `executor/api` | 3,634 | 4,143 | +509 | 30 | 30 |
| `backup` | 1,821 | 2,231 | +410 | 22 | 24 |
| `client` | 1,748 | 2,063 | +315 | 17 | 23 |
| `executor/follow` | 764 | 906 | +142 | 9 | 13 |
| `wire` | 1,164 | 1,373 | +209 | 4 | 5 |
| `order` | 804 | 948 | +144 | 4 | 5 |
| `cmd/…` and `cli/…` | 3,742 | 4,178 | +436 | 15 | 18 |
| `node/…` | 3,491 | 3,935 | +444 | 40 | 49 |
| `store/replica/…` | 4,614 | 4,620 | +6 | 46 | 46 |
| The rest of `store` | 2,091 | 2,207 | +116 | 28 | 28 |
| The rest of `executor` | 1,477 | 1,598 | +121 | 15 | 15 |
| The rest of `signer` | 633 | 720 | +87 | 4 | 5 |
| The rest of `chain`, `policy` and `version` | 724 | 736 | +12 | 9 | 11 |
| **All** | 40,943 | 50,628 | +9,685 | 430 | 559 |

Tests went from 31,576 to 40,630 lines, the lab without its tests from 19,614 to 24,722, and generated code from 16,792 to 18,923.

## Where it grew

The three rewrites were expected to remove about 1,100 lines. They added 5,126.

| Rewrite | Lines | Named numbers | What came with it |
|---|---|---|---|
| `dispatch`, and now `schedule` | 3,346 to 5,621 | 45 to 101 | The budget, tips, priorities and tags' shares are new. The old queue, hand-out and verdicts were moved and reshaped, and none of their jobs went away. `dispatch` refilled with ways to judge followers, holders and leaders by their progress. |
| `lane`, and now `slot` | 1,851 to 2,734 | 42 to 47 | Telling a full chain from a stuck nonce takes nine standings. Sending and rechecking stayed in `lane`. |
| `ethrpc` and `agree`, and now `endpoint` and `hedge` | 4,312 to 6,280 | 62 to 88 | Waiting for a slow endpoint, learning rate limits, moving sends, bundling checks and `doctor` are new. |

The rewrites did put the decisions in cores with named states and table tests, and the simulation now runs the real endpoint logic, where it ran a copy.
They did not make the rules fewer. Nor was it later patches that made them large: `schedule`, `slot` and `endpoint` had 5,577 lines between them as first committed.
`endpoint`'s `Request` is again hard to check by reading.

The rest is mostly features. `ledger` gained successors, sweeps, listings and better suggestions. Keys in a KMS or an HSM, a backup's histories and the clients' `replay` are new.
Typed halts were meant to save 100 lines. They cost more, because entries of version 3 must keep their effect, and so `format3_halts.go` keeps the old rules beside the new.

## What a second reading found

- **No dead code to speak of.** `deadcode` finds only `consensus.MemDisk`, which simulations use, and the public `client.Big`. A search for six or more repeated lines
  finds only imports, lists of constants and generated code. The growth is rules, not leftovers.
- **One stall, where two rules met.** The scheduler tried first a lane that an order was waiting for, and let no `low` order pass a `normal` one. If a `low` order waited for the lane that is kept for urgent
  ones, that lane took nothing and no other was asked, so the whole chain stopped. It was found by reading, and a unit test now shows it. Both places now ask one function, `serves`.
- **Two smaller faults.** An unfunded lane's slots counted as gas about to be mined, which held the other lanes back. A tip floor that was learnt in a term's first minute lasted one block.

## What could still go

| Change | Why it was not made |
|---|---|
| One routine that splits a slow batch, for `schedule/pacing.go`, `lane`'s `fitRechecks` and `follow/probes.go` | Not tried. The three split by different factors, so merging them changes behaviour. |
| `format3_halts.go` and `format2_observe.go` | Logs of those versions must still replay. |
| `tableFence` and `InDoubt`, and *fence* in the Spin model of the gate, which use two words in older senses | The test of released constants pins the first two by name. |
