# Bug 87: runs on model chains fail or are eased, and CI makes none

**Found** in earlier work ([full-chain-figures.md](full-chain-figures.md#at-bbe1ebb), [simulating-full-chains.md](simulating-full-chains.md)). **Partly fixed.**

| Fault | State |
|---|---|
| CI did not run the last release. | Fixed. `.ci/run` builds it, and upgrades from it. |
| CI plays no fault scenario on a model chain. | Open. On 12 s blocks each takes minutes. |
| Scenarios on model chains are eased: finality is 8 blocks and is mined ahead, rates are cut, and the lies `final` and `omit` need no warning. | Open. |
| `paused-signer` failed on Ethereum's model with seed 1168817051, and `poor-endpoint` with seed 437662517. | Open. Neither was traced. `paused-signer` passed one run with that seed today, which does not show that its cause is gone. `poor-endpoint` played its eleven faults, and my limit of 12 minutes cut it off before its audit, so it has no verdict. With both endpoints a block behind their sockets, its recovery took 72 s. |
| The simulation's seed 3641729 made an orphan final, and 7 of 6,000 seeds failed with `-full 1 -slow 0.4`. | Open. None was traced, and those seeds draw other runs on today's code. That seed passes now, as do seeds 1 to 300 in that mode, which are too few to show a rate of 1 in 900. |

**Test.** `TestOpenBug87AScenarioKeepsTheFinalityOfItsModelChain` shows the easing: 8 blocks, where Ethereum's model has 64. The failing runs take too long to be tests in CI.
