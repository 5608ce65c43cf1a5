# The baseline

The tag `baseline` is f8656e7332d3da528b7d462507f97f859d26de08, the commit that added the benchmark. It took turns with c00495f
on a virtual machine with 32 AMD EPYC cores and 125 GiB that ran nothing else, after 40 GiB of its memory had been touched once.
The host had other tenants, and kept the cores waiting most in the first round.

## T1

`kestrel bench --case T1`. Every audit was clean, with no bump, no-op, election or lease move.

| Commit | Seed | p50 | p99 | Longest | Cores | Orders/s per core |
|---|---|---|---|---|---|---|
| `baseline` | 3184867477 | 13.5 ms | **25.2 ms** | 151 ms | 6.47 | 461 |
| | 2002433989 | 14.3 ms | 24.7 ms | 120 ms | 6.95 | 430 |
| | 1909432796 | 14.0 ms | 24.4 ms | 202 ms | 6.80 | 439 |
| c00495f | 4230741718 | 13.5 ms | 22.5 ms | 39 ms | 6.32 | 472 |
| | 3800319065 | 14.3 ms | 23.4 ms | 37 ms | 7.03 | 424 |
| | 61959954 | 13.9 ms | 22.6 ms | 33 ms | 6.94 | 430 |

The baseline met T1 in two runs of three. The work since has cut the p99 by 9% and the longest wait by three quarters. It has not
lowered the CPU per order at this rate.

## T10

`timeout 50 kestrel bench --case T10 --seconds 15`: 450,000 orders, each in its own request. No run finished, so there is no
wait and no audit. These are the last progress lines, at 48 s:

| Run | Offered | Queued or sent | Included | Confirmed | Failed |
|---|---|---|---|---|---|
| 1 | 397,039 | 11,733 | 38,302 | 322,034 | 1,900 |
| 2 | 450,000 | 0 | 12,040 | 435,649 | 2,311 |
| 3 | 450,000 | 0 | 14,830 | 432,874 | 2,296 |

The first run had not yet offered its 15 s of load. The other two were waiting for finality, and a longer limit would probably
have given them a result.

At 32c1b0b, with gathered requests, on another machine of the same kind, the full 2 minutes held the rate with clean audits:

| Seed | p50 | p99 | Longest | Orders/s per core |
|---|---|---|---|---|
| 390366565 | 38.5 ms | 134 ms | 216 ms | 1,989 |
| 1097429898 | 40.6 ms | 130 ms | 227 ms | 2,007 |
| 3438660965 | 38.8 ms | 138 ms | 271 ms | 1,995 |

That commit was not run with separate requests, so these runs do not say how much of the gain is the gathering.
