# What version 9's fixes cost

**Beside blocked stops, a cascade takes 1.8 times the RPC calls. `R2` is 8% slower on Arbitrum, and may be slower on Base.** Watches were not timed.

[A later comparison](version-9-figures.md) replaces these figures. There `R8`'s calls are back at version 8's, `W2` is one or two blocks slower, and `T1`'s median is no slower.

## Method

Version 8 is 70a418de, and version 9 is 7a4114ca. They ran in turn on 2027-01-10, three times each with no warm-up, on a machine that ran nothing else, of 32 AMD EPYC cores. 32 GiB of its memory was written once beforehand.
Each build ran its own benchmark. Both had the same new seeds: A is 1840271, B is 90417733, and C is 2716054. No run was repeated or left out.

    taskset -c 0-5   kestrel bench --seed S --json --keep --case R2 --only r2 --chain-model base
    taskset -c 6-11  kestrel bench --seed S --json --keep --case R2 --only r2 --chain-model ethereum
    taskset -c 12-17 kestrel bench --seed S --json --keep --case R8 --only r8-with --chain-model base
    taskset -c 18-23 kestrel bench --seed S --json --keep --case R1 --only r1-direct --chain-model base --orders 4000
    taskset -c 24-29 kestrel bench --seed S --json --keep --case R4 --only r4-guarded --chain-model base
    taskset -c 24-31 kestrel bench --seed S --json --keep --case T1 --seconds 10

The first five ran side by side, and `T1` followed `R4`. So `T1` had eight cores and busy neighbours, and cannot be held against [the manual's](../docs/performance.md), which had the machine to itself.
The host withheld 1, 1 and **106** s of CPU from version 8's rounds, and 3, 4 and **128** s from version 9's.

## Every run

All 36 audits were clean, no order was lost, and no node exited. Each cell has seeds A, B and C. Times are milliseconds.

| Case | Figure | Version 8 | Version 9 |
|---|---|---|---|
| `R2`, Base | p99 | 13240, 12461, 12879 | 15266, 13063, 13075 |
| | Calls an order | 0.255, 0.229, 0.248 | 0.274, 0.232, 0.256 |
| | Gas an order | 161208, 161179, 161150 | 161271, 161188, 161155 |
| | The longest gap | 569, 418, 433 | 710, 542, 647 |
| `R2`, Ethereum | p99 | 72017, 72008, 72047 | 72016, 72056, 72050 |
| | Calls an order | 0.642, 0.669, 0.665 | 0.647, 0.657, 0.675 |
| | Gas an order | 168923, 167988, 168192 | 168436, 168333, 167686 |
| `r8-with`, Base | p99 | 30041, 28619, 28292 | 27277, 26454, 29464 |
| | Calls an order | 0.551, 0.549, 0.577 | **0.983, 1.018, 1.019** |
| | Calls a second | 149, 154, 150 | **306, 315, 303** |
| | `bounded` stops' wait | 1842, 2221, 2643 | 2020, 2052, 2022 |
| | `limited` stops' wait | 4810, 4609, 5027 | 5209, 5425, 5010 |
| | The longest gap | 470, 429, 519 | 835, 559, 541 |
| `r4-guarded`, Base | p99 | 17847, 19820, 19039 | 17076, 17833, 18281 |
| | Urgent p99 | 1380, 1983, 1327 | 1404, 1568, 1299 |
| | Calls an order | 0.630, 0.621, 0.637 | 0.676, 0.625, 0.644 |
| | The longest gap | 1658, 1738, 1532 | 1885, 1852, 2130 |
| `r1-direct`, Base | p99 | 74611, 75603, 76803 | 72405, 72603, 71407 |
| | Calls an order | 14.4, 14.6, 14.7 | 14.4, 14.4, 14.1 |
| | The longest gap | 282, 282, 292 | 307, 375, 325 |
| `T1` | p50 | 16.3, 15.2, 22.5 | 20.8, 18.4, 19.2 |
| | p99 | 62.9, 51.0, 162 | 79.4, 57.5, 111 |
| | Cores | 3.80, 3.80, 4.01 | 4.02, 4.05, 3.85 |
| | Calls an order | 8.38, 8.39, 8.41 | 8.39, 8.36, 8.36 |

## Did carriers get wide limits?

These come from each run's kept `blocks.log`. A mined carrier counts as [wide](bug-751-other-mixes-of-members.md#the-wide-limit) if its calldata holds the number 3,000,000. None of version 8's did. Spare gas is the mean of a carrier's limit less its use, in millions.

| Case | Wide carriers in version 9 | Spare gas, version 8 | Version 9 |
|---|---|---|---|
| `R2`, Base | 276 of 276, 270 of 270, 269 of 269 | 1.29, 1.29, 1.29 | 3.32, 3.32, 3.32 |
| `R2`, Ethereum | 39 of 39, **0 of 38, 3 of 38** | 1.26, 1.27, 1.28 | 3.30, 1.28, 1.43 |
| `r8-with` | 336 of 336, 346 of 346, 334 of 334 | 1.27, 1.27, 1.26 | 3.30, 3.30, 3.30 |
| `r4-guarded` | 408 of 485, 392 of 469, 397 of 473 | 1.32, 1.32, 1.32 | 3.03, 3.02, 3.03 |

So only seed A shows what wide limits cost on Ethereum, and there they cost no block. A carrier stays narrow where a wide one could be priced out, which may explain the other two. That was not traced.

## What differs

Beyond the spread of the runs:

- **`R8` makes twice the calls a second,** and 1.8 times as many an order, since [blocked stops get more checks](bug-611-a-large-book-that-sifts-misjudge.md). Its cascade is no slower, and no new order was refused. Those checks now share their calls, and `R8` makes [157 a second](version-9-figures.md#every-run).
- A lane's longest gap grew in every pair on Base: by up to 0.6 s in `R4`, 0.4 s in `R8`, and 0.1 s in `R1`. The bound is 10 s. `R2`'s grew by up to 0.2 s, with ranges that overlap.
- `R1` is 3 to 7% quicker.

Not settled by three runs:

- **`R2` on Base was slower in every pair,** by 2.0, 0.6 and 0.2 s. Two of version 9's runs lie inside version 8's range. Wide limits are a suspect, but no commit was timed alone.
- `T1` was slower in both rounds that the host left alone: by 3 to 5 ms at the median, with 6% more CPU. It was quicker in the third. [Later runs](leader-at-30000.md#t1-has-not-become-slower) showed no difference.

## Arbitrum

This was timed later in the same way, against 39c5541f, on eight cores with `--chain-model arbitrum-async` and seeds 553100 to 553102. All six audits were clean.

| Figure | Version 8 | Version 9 |
|---|---|---|
| p99 | 16784, 16790, 18552 | **18045, 18064, 20073** |
| Calls an order | 0.243, 0.231, 0.292 | 0.235, 0.230, 0.291 |

Each pair differs by 1.3 to 1.5 s, with the same gas and calls. The suspect is again the wide limit, which leaves more of each block's end unused. It was [timed alone later](ends-of-blocks.md), and is the whole cause.

## Not timed

- `W2`, and so every fix to watches. With 600 loans, neither version had finished within the 95 s that each run was given. It was [timed later](version-9-figures.md#every-run).
- `r8-before` on this commit. [Bug 611's page](bug-611-a-large-book-that-sifts-misjudge.md) has all of `R8` at d67b08e3.
- Every other case, a cluster of mixed versions, and every commit after 7a4114ca.
