# The baseline

The tag `baseline` is f8656e7332d3da528b7d462507f97f859d26de08, the commit that added the benchmark. Each table here is from a fresh
virtual machine with 32 AMD EPYC cores and 125 GiB that ran nothing else, after 50 GiB of its memory had been touched once.
The two commits of a table took turns, the older first. Every run is listed, and every audit was clean.

The host had other tenants. *Withheld* is how long the machine's cores waited for the host's during a run, summed over the cores.

## T1

`kestrel bench --case T1`. No run had a bump, a no-op, an election or a lease move.

| Commit | Seed | p50 | p99 | Longest | Cores | Orders/s per core | Withheld |
|---|---|---|---|---|---|---|---|
| `baseline` | 1063533389 | 13.1 ms | 23.1 ms | 135 ms | 6.18 | 483 | 9 s |
| | 63823111 | 12.4 ms | 22.2 ms | 149 ms | 5.77 | 517 | 2 s |
| | 2059633343 | 12.6 ms | 21.4 ms | 145 ms | 5.88 | 508 | 4 s |
| 131e861 | 2119416968 | 12.4 ms | 18.9 ms | 34 ms | 5.75 | 519 | 3 s |
| | 3993702835 | 12.2 ms | 18.9 ms | 25 ms | 5.55 | 538 | 4 s |
| | 3525740207 | 12.4 ms | 18.9 ms | 28 ms | 5.73 | 521 | 3 s |

The work since the baseline has cut the p99 by 15% and the longest wait by four fifths. The 3% gain in orders per core is less than
the spread of the baseline's runs.

Machines of one kind differ. On another, with 40 GiB touched, the baseline's p99 was 25.2, 24.7 and 24.4 ms, at 430 to 461 orders/s
per core, and c00495f's was 22.5, 23.4 and 22.6 ms. So only runs that took turns can be compared.

## T10

`kestrel bench --case T10`, with gathered requests. The baseline cannot gather them, so the older commit here is 241ca1d.

| Commit | Seed | p50 | p99 | Longest | Pace | Stores' cores | Orders/s per core | Withheld |
|---|---|---|---|---|---|---|---|---|
| 241ca1d | 3301493909 | 56.8 ms | **193 ms** | 617 ms | 1.00 | 9.73 | 2,016 | 112 s |
| | 834780728 | 46.2 ms | **139 ms** | 241 ms | 1.00 | 9.96 | **1,980** | 34 s |
| | 3097314974 | 17.0 s | **33.7 s** | 51.8 s | **0.80** | 9.24 | **1,697** | 403 s |
| 3bfb1bf | 956456159 | 25.2 ms | 90.2 ms | 159 ms | 1.00 | 7.79 | 2,289 | 8 s |
| | 2566916474 | 24.9 ms | 94.8 ms | 213 ms | 1.00 | 7.84 | 2,278 | 120 s |
| | 1871552597 | 26.1 ms | 99.8 ms | 235 ms | 1.00 | 7.87 | 2,274 | 4 s |

The saving is in the stores: executors and signers used 5.1 cores before and 5.3 after. [The key index](key-index.md) and
[the leader's lock](leader-lock.md) describe the changes.

The host withheld more from 241ca1d, so the ratio of the median p99s, 0.49, flatters the change. The best older run against the worst newer one
gives 0.72. In its third run 241ca1d fell behind, with 134,372 refusals and 28,533 bumps, and the generator itself ran 19 s late at p99.
That run does not show what 3bfb1bf would do with as much withheld.

The baseline was tried three times on the other machine, as `timeout 50 kestrel bench --case T10 --seconds 15`, with each of the 450,000
orders in its own request. No run finished, so there is no wait and no audit. At 48 s the first had offered only 397,039 orders. The other
two had confirmed 435,649 and 432,874 and were waiting for finality, so a longer limit would probably have given them a result.

## The seeds of the other cases

These ran at 131e861 on a third such machine, in three rounds. [The performance page](../docs/performance.md) has their commands and figures.

| Case | Seeds | p99 of each run, ms |
|---|---|---|
| T2 | 4142463352, 939943292, 3925067463 | 315, 320, 269 |
| T3, worst part | 3372058167, 919069833, 3794109756 | 309, 272, 222 |
| T4 | 2653084778, 677404977, 3807844757 | 47.7, 47.3, 46.6 |
| T5, with the 12 s hold | 1636994405, 2279329755, 778604945 | 11,369, 11,364, 11,287 |
| T6 | 1544691013, 3551654268, 1597175318 | 211, 224, 203 |
| T7 | 1566570847, 1834039506, 2738629764 | 20.0, 21.7, 18.7 |
| T8 | 1699372783, 1606235647, 2111076803 | 157, 155, 155 |
| `triggers` | 4102853194 | 55.9 |
