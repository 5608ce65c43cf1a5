# Benchmarks under real conditions

**Problem.** Every published figure came from endpoints on loopback with no quota, local keys, and a contract that burns a fixed amount of gas. On those, version 5 matches an ideal sender.
Testers who put a quota in front of it saw it collapse. Speed work needs cases that show this, and the release's figures on them.

## What was built

- **Providers** are faults of the simulator's endpoints: a delay, a tail, weighted units, and a pace of gas. A request's gas waits for earlier requests' only once they are a whole call's cap ahead,
  since a provider has many nodes. The old weight of a send, 250, stays the default, because `C6` is defined by it.
- **The venue** books each trade in the perps contract. So the audit judges it from storage that it already understands, and learnt only one new view. A venue with books of its own would have needed a second model in the audit.
- **Checked twice** is counted by the chain, from the blocks at which an order's call is simulated. A metric of Kestrel's would not have worked for the release.
- **The rival** of `R4` is only a false precondition on a tenth of the stops. To plain orders that is the same as a rival who came first. It uses no gas, and guarded orders will need a real race.

The venue took three tries to calibrate against Aave V3. Each figure is its gas over Aave's.

| | A health view | 120 views | Plain | 2 | 10 | 40 | 40 with health |
|---|---|---|---|---|---|---|---|
| Four transfers | 1.10 | 0.97 | 0.98 | 0.98 | 1.07 | 1.11 | 1.11 |
| Three, and more shared settings | 1.05 | 0.90 | 1.03 | 1.01 | 1.06 | 1.08 | 1.07 |
| Two, and a longer series of interest | 1.07 | 0.97 | 0.98 | 0.96 | 1.01 | 1.03 | 1.05 |

The second was within a tenth too, but its views were nearly a tenth too cheap, which would have flattered the lens. The last errs against batches: 40 with their health cost 0.51 of plain orders, where Aave's cost 0.48.

## The release's figures

36cc57e9's nodes ran under the benchmark of b241d33c, three times, on an otherwise idle machine of 32 cores. The five clusters ran side by side. [Performance](../docs/performance.md#a-cascade) sums them up.
"Lost" orders had not landed when the case gave up and cancelled them. They were not lost in the sense of the promises.

| Runs 1, 2 and 3 | Lost | p99, s | Landed a second | Calls an order | Checked twice |
|---|---|---|---|---|---|
| `R1` Ethereum | 0, 0, 0 | 108, 190, 108 | 14, 8, 12 | 30, 29, 30 | 18%, 14%, 12% |
| `R1` Base | 3,847, 0, 5,663 | never, 252, never | 10, 45, 8 | 35, 8, 30 | 46%, 14%, 35% |
| `R1` Arbitrum | 0, 0, 786 | 634, 241, never | 18, 47, 15 | 41, 8, 41 | 76%, 17%, 69% |
| `R4` Ethereum | 0, 177, 0 | 120, never, 132 | 12, 6, 9 | 50, 50, 62 | 37%, 37%, 39% |
| `R4` Base | 3,758, 9,025, 4,593 | never | 9, 13, 7 | 39, 6, 36 | 49%, 10%, 42% |
| `R4` Arbitrum | 86, 8,431, 0 | 768, never, 696 | 13, 11, 15 | 48, 8, 47 | 73%, 13%, 79% |
| `R5` Base | 0, 0, 0 | 0.66, 23, 0.79 | 23, 17, 23 | 21, 22, 21 | 27%, 29%, 30% |

**The second run is not sound.** All five clusters were disturbed at once, with gaps of up to 87 s, and the machine waited 202 s for its host, against 46 and 99 s. Its audits failed in `R1` (4 violations: long gaps and
unchecked calls), `R3` (307 missed triggers) and `R4` (3: long gaps and stale checks). None was a double or a lost order. A stall of the machine is the likely cause, but its logs were not kept, so that is not known.
Nor is it known why it then landed four times as fast with a fifth of the calls. The run is reported, and was not repeated.

Wrong guess: I expected three providers and a send of 50 units to lift the release well above the 13 orders a second that two had given. They did not. Between a third and three quarters of its checks are made twice, and each repeat slows the next.
With three executors and 1,500 stops, one run on a busy machine landed 23 a second, so 24 executors make it worse.

## Not built

`R2`, `R6` and `R7` need guarded orders. So does the venue of 20 pools. The ideal sender is charged the gas that Kestrel's orders used, which from version 6 includes a mark's 4,300.
