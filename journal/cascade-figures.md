# The cascade with the second guard, in turn with version 7

These runs are of 2027-01-10, on a machine of 32 AMD EPYC cores that ran nothing else. The seeds were new: D is 1709442861, E is 402917733, and F is 3560188204.
No order gives a `gas_limit`, a tenth give a `max_fee`, and no quota is stated. No run was repeated or left out. Times are milliseconds.

## R2

Version 8 is 333cc83a, and it ran in turn with 713c57ee under its own benchmark. The chains ran side by side, each on five or seven cores. **Every audit was clean, no order was lost, and no node exited.**

| Chain | Seed, market | Version 7: p99, calls | Version 8: p99, calls | Floor | Enforced: p99, calls | Its floor | Its target | Ideal |
|---|---|---|---|---|---|---|---|---|
| Base | D, rival | 84417, 4.86 | 11468, 0.196 | 10700 | 9852, 0.268 | 9100 | 9900 | 18800 |
| Base | E, cliff | 64015, 4.85 | 11250, 0.213 | 10700 | 9849, 0.294 | 9100 | 9900 | 18800 |
| Base | F, surge | 68831, 5.21 | 11276, 0.216 | 10700 | 9868, 0.296 | 9100 | 9900 | 18800 |
| Arbitrum | D, steady | 60018, 4.42 | 16293, 0.188 | 15250 | 14049, 0.251 | 13000 | 14125 | 27250 |
| Arbitrum | E, drift | 61019, 4.56 | 16301, 0.207 | 15250 | 14297, 0.243 | 13000 | 14500 | 28000 |
| Arbitrum | F, patient | 60528, 4.61 | 16306, 0.188 | 15250 | 14031, 0.244 | 13000 | 14250 | 27500 |
| Ethereum | D, cliff | 72036, 7.68 | 72032, 0.611 | 60500 | 60050, 0.646 | 48500 | 66000 | 108000 |
| Ethereum | E, steady | 96008, 8.16 | 84035, **0.804** | 72500 | **72043, 0.808** | 60500 | 72000 | 120000 |
| Ethereum | F, fade | 96019, 9.01 | 84073, **0.880** | 84500 | **84025, 0.944** | 72500 | 78000 | 132000 |

**The margins are thin.** Base meets the enforced target by 32 to 51 ms, and a run on four busy cores took 10.25 s. On the baselines' three seeds, at 86e57830, Arbitrum missed `R2`'s target by 11 to 61 ms.
Nitro gave no result here, since my command named its model where the benchmark wants its part. Its figures are [those of 86e57830](second-guard.md).

What each change gained is in the pages on [the second guard](second-guard.md), [enforced conditions](enforced-conditions.md), [pacing](pacing-carriers.md) and [full blocks](full-blocks.md).
On Base, 0.6 to 0.8 s is left above the floor, which is itself gas. So the next gain must come from less gas, or from the ends of blocks.
