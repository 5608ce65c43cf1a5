# CI on a busy host

**The problem.** CI failed on 27875349 after 37 minutes, in the race step. `geth/hides_its_pool` of the faulty providers' test did not confirm its first order in 150 s. Its logs show a head of block 30 where about 450 were due, and Kestrel reporting both endpoints as too slow for `max_check_age`. Orders must wait then.

**The cause, as far as it is known.** That node is go-ethereum inside the test, so the race detector instruments it too. Its ten cases took 458 s of processor time under the detector. They passed here, alone and five at once, so the failure was not reproduced.
The simulation ran beside them under the detector for 34 minutes, at the lowest priority. A priority counts only inside one machine, and we have seen a host take 60% of the processor time from a guest that used every core.

**The options.**

| Option | Verdict |
|---|---|
| Give the test more time, or a longer `max_check_age` | No: that changes a fault test's limits. |
| Compile go-ethereum without the detector | Not tried. Its atomics would be hidden, which can give false reports. |
| Run the simulations in a step of their own | Chosen |
| Run the cases that have both nodes only on anvil under the detector | Chosen. Kestrel's code is the same for both. |

**The cost.** Every test still runs without the detector. Under it, the simulation plays only its storms, on a fifth of their seeds, which takes 70 s on 12 cores. A data race that only one of its other tests would reach now goes unseen.

## Two failures of the next run

`price-source` still expected `simulation_reverted` for a price that grew old, which [bug 429](bug-429-a-price-that-aged-in-an-outage.md) made `delayed`.

The guarded `mixed` scenario failed its audit, on two carriers that got a no-op with no cause. That run's record was not kept, and 19 more runs passed. With five times the reorgs, one of 14 runs failed with the same message.
There, another try of a member had reverted in a block that a reorg then removed. Such a revert stops an order's other carriers at once, but the audit remembered only a nonce's last receipt. It now remembers them all, and passes that record. A second reader, a model, has since [narrowed that rule](judges-read-a-fourth-time.md) and planted its violations.

## Two more causes

**`TestConformanceOfPoolLimits` failed once with "already known".** go-ethereum puts back what its pool has dropped, 10 s after it starts. The test's node starts before the test waits for its turn, so that moment can fall between two of its steps. A pause of 11 s there repeats it. That node now runs without the feature, which the simulator lacks too.

**On two cores, the README's command failed in the chaos scenarios.** `go test` ran the simulation beside them, which now takes both cores for 12 to 15 minutes. Orders waited a minute, and one run had gaps of over 100 s. No other package failed, but for one test whose ports another program had taken.

| Tried, on two cores of a busy host | Scenarios that were starved |
|---|---|
| As it was, at b6f5b43e | 5 |
| The simulation at the lowest priority (69d117dd) | 3, all while it ran. Why they still starved is not traced. |
| The two packages take turns, on four cores or fewer | None. Chosen. But the simulation then hung, since an expected failure runs in a child process, which waited for its parent's turn. Children now share it. Only one such test was run again on two cores. |
