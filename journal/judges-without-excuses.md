# The judges without their excuses

**The problem.** Models that read the history of version 6 found that, several times, a failed run had been answered by changing the judge and the manual. The 60 s had gained most of those excuses. The tests of 31 open faults had also been removed or inverted.

## The 60 s in the simulation

The old checker timed how long a lane had *stood still*, in block times. The brief promises more than that. `minute_test.go` now takes the wall time since a lane's oldest open nonce was signed, and looks for the exceptions every 100 ms.

| Case | Old checker | Now |
|---|---|---|
| A call ahead in the line is mined | Restarted | Counts |
| Miners leave out a no-op for 25 s (fd976a61) | Restarted | Counts |
| A tip (7481d0b4) or a base fee between the two ceilings | Restarted, or stood still | Counts |
| A full block | One block was let off | Counts |
| Any change of a ceiling, of the balance or of the blocks' size | Restarted | Counts, unless the key cannot pay or blocks cost more than a no-op may pay |
| Any lag or delay of the endpoints, or checks with no verdict | Restarted | Counts, unless the endpoints are too late to be used |
| A reorg | Restarted every lane | Restarts the lanes whose nonces it reopens |
| No two endpoints, or no answer to sends | Restarted | Stands still |
| A stopped chain, or a missed slot | Stood still, for one missed slot at most | Stands still |
| A pause, a halt, no funds, no signer, executor or majority | Restarted | Restarts |

The time in which every order must end also paused for any call that a relay drops (5554fb24). That now counts too.

**What fails.** Kestrel does not keep this promise yet. Six scenarios that had passed were late. Each kind has a test in `open_lateness_test.go` that is expected to fail, and did on each of eight seeds.

| Sweep, with `-strict` | Late runs |
|---|---|
| `TestSeeds` and the other sweeps at their usual sizes, but for the next | None |
| `TestPrivateSeeds`, all behind calls that a relay drops (bug 188) | 30 of 187 |
| `TestMarkets` | 5 of 150 |
| `TestSeeds -full 1 -slow 0.4` | 3 of 600 |

Four of those scenarios demand that no order loses a try, while the market is between the ceilings or urgent orders fill the blocks. Their calls are signed by then, so they cannot pass together with the 60 s. Whoever fixes bug 87 has to replace them.

**Keeping CI green.** There were three ways.

- *Expect whole sweeps to fail.* A run ends at its first broken rule, so the other rules would go unjudged. And a change that redrew the seeds could make the sweep pass, which fails CI.
- *Only count late lines in sweeps.* A lane that stood still for five minutes would then pass, where it failed before.
- *Count them, and keep the old clock as a bound.* This was chosen. Sweeps and those six scenarios are `knownToBeLate`. They run to their end under every other rule, and still fail wherever they did before. Every other scenario is strict, and `-strict` makes all of them so.

The bound has lost the excuse of fd976a61, which no test needed. It keeps the others, and should be deleted with the last of these bugs.

**Left as it was.** The checker still forbids a no-op before its lane has stood still for 25 s. A fix that plans back from the deadline will have to replace that rule.
Bug 169's test rested on one seed of ten. It now searches up to 200, and stops at the fifth that fails.

## The 60 s in the soak

Its judge gave each nonce a minute from when the one before was mined. It left out full blocks, fees over `fee_ceiling`, and the time in which the policy forbade calls. It now counts from the signing, and leaves out only a halted chain, the restore and fees over the no-op's ceiling.
A reorg restarts the lines that it reopens, but no nonce may stand first for over 60 s, as before. `TestTheMinuteIsCountedForAWholeLine` plants seven late lines beside four sound ones.

## The 60 s in the audit

The audit had the soak's fault too, which no review had named: each nonce had its own minute. It also let off three full blocks, and restarted for fees over `fee_ceiling` and for a strict policy. It now counts from the signing, without those excuses. Its `TestTheMinuteIsCountedForAWholeLine` plants five late lines beside four sound ones.
On real processes, the longest gap of `gap-promise` was 30 s by the old count, and 41 s by the new.

It still believes its harness about which faults block a lane. The `mixed` scenarios call some short ones blocking that the promise does not excuse: a held call, any fee spike, and small blocks. On 12 s blocks, `gap-promise` has a looser count of its own, beside the audit's.

## Logs

No judge compared the `logs` that an order shows with its receipt. The audit now does so for every such reply of a confirmed order, and reads up to 64 itself, from the largest carriers. It splits a carrier's logs at the guard's records. It does not judge `log_index`, and its report says how many it compared.
`TestAnOrderShowsTheLogsOfItsOwnCall` plants another member's, the whole carrier's and none. Ten short scenarios on real processes, two of them guarded, found no wrong log. A saved record is now of format 5, so an older one needs the build that wrote it.

## Soak seed 2685829775

Its audit reported `not_linearizable` and `unrequested`, 22 times each. This was the harness's fault, as far as reading can show. The run's records were not at hand.

1. The audit begins after the restore, and sees only the requests of one client.
2. At its end, the soak cancelled each order whose prerequisite was never acknowledged. It did so through that client, even if the order was made before the restore. No other request changed clients.
3. The answer shows a saved order that the audit never saw sent. That is `unrequested`. Its model also takes the cancellation of an unknown key to leave a tombstone, so the same answer is `not_linearizable`.

So each such key breaks both rules once, and no other. `TestACancellationOfAnOrderFromBeforeTheRecordBreaksTwoRules` shows that. Each order now keeps the client that made it, and that rule of the audit is unchanged.
A soak of that seed then passed both judges, which agreed on a longest gap of 32 s. It ran for four minutes at 300 orders a second, so it is no rerun of the half hour at 3,000.

## Tests that came back

Commit 2a12b9ea dropped seven seeds. `TestSeedsThatFailedInVersion5Pass` had already brought all seven back. They draw other runs now, so the kinds of lateness above have scenarios instead.

| Of the tests that f02d86c6 removed or inverted | Bug | Now |
|---|---|---|
| A hidden block, a starved exclusive order, a reverted `oco` member | 24, 53, 78 | Expected to fail. Each bug's page argues that no fix is possible. |
| `store open` beside an old disk | 79 | Expected to fail |
| Deep forks (3), `out_of_turn` (2), clocks a day ahead | 80 | Expected to fail |
| A leader that has diverged (3) | 80 | Run on request, since they race with the checksum on real processes |
| A store's disk, a pool's certificate, an old key file | 81 | Expected to fail |
| A call that is sent by hand (2) | 105 | Expected to fail |
| An undone exit behind a banned address | 80 | Passes. It failed only for the banned lane's own gap, which no sender can fill. |
| Reopened slots | 80 | Had become a plain test already |
| A mined call after its condition, a fired stop's bump, the L1 fee | 78, 42 | Limits of any sender |
| Data that no copy or witness holds (4), a rehearsal that reaches production | 79 | Limits |
| Every endpoint is wrong alike (2) | 80, 82 | Expected to fail |
| An executor's invented receipt | 81 | Not restored. Its steps are those of any order that confirms, so no fix could make it pass. |
