# What distrust costs

**Problem.** After the release 1bfdfe9, the cluster stopped believing any single clock, endpoint, file or replica. All of that was built on an
overloaded machine, so nobody knew what it cost the main job.

**Result.** T1's median p99 went from 16.5 to 17.1 ms, its cores from 5.75 to 6.51, and its RPC calls from 4.26 to 6.93 an order. So T1 is still
worse than at the release. A hung endpoint costs about 250 ms, where it cost 40 to 145. `triggers` misses its goal for reads, by design.
Short runs of T10 missed its p99 three times in four, and the release never did. We did not profile that.

Runs are from fresh virtual machines with 32 AMD EPYC cores, after 16 to 24 GiB of memory had been touched. Commits took turns, and every run had a new
seed. Every audit that finished was clean. *Withheld* is the seconds that the cores waited for the host's. Times are in ms.

## What each mechanism costs

None was switched off and measured alone. The CPU shares are from profiles, and are rough.

| Mechanism | Cost | How we know |
|---|---|---|
| Conditions read from two endpoints, with canaries and gas simulations | 2.7 calls and 0.23 requests an order. It is the largest part of the executors' 0.6 more cores. | Counts; exchanges took 2.1 s of a profile, against 1.5 |
| Waiting 200 ms for a second endpoint | One wait of about 250 ms when an endpoint hangs | T3 |
| Trigger prices read twice | 401 reads a block, against 200 | `triggers` |
| Reloading the configuration | 13% of an idle executor, now 4% | Profiles |
| Checking each header's hash | 11% of an idle executor, now 3% | Profiles |
| Noticing pauses, showing commits to witnesses, and reports | Idle executors spend twice as long in the scheduler. The pause watcher alone wakes each 50 times a second. | Profiles; not told apart |
| Checksums | 2% of a store | A profile |
| Comparing files in the leader | 3% of an idle store | A profile |
| Agreed time | Too little to show in a profile | |
| A backup | No shift in T1 that three runs can show | Below |

## Fixes

c2b87a7 parses the configuration only when its text has changed. 23065f9 hashes a header from fields that are already parsed; before, a polled block
and all its transaction hashes went through a second JSON parser. Their separate gains are known only from the profiles above. Together they took
T1's cores from 1.19 to 1.39 times the release's in the same turn, to 1.08 to 1.17 times in the runs of 60 s (1.01 to 1.34 in those of 15 s). The earlier runs had more withheld, which flatters that.
Idle cores did not fall in the one run made (1.09, then 1.07).

## What we left, and what did not work

- **A shorter wait for the second endpoint** would cure T3's regression. It would also widen the time in which one lying endpoint passes a check, so we kept 200 ms.
- **Reading trigger prices once** would meet the goal, and let one endpoint hold every stop back.
- **Merging a batch's conditions into one call** is the way to win the calls back. It was not built.
- **Two cases at once, on 16 cores each,** saved no time. T2 took 1,002 ms that way, and at most 457 alone, though the fixes came between. The host also withheld
  so much that three rounds of T3 say little about small differences.
- **T6 misses on a starved host,** where the release does not. It then makes 8.2 to 8.5 calls an order, against about 7.1. We did not find why.

## T1

| Commit | Length | Seed | p50 | p99 | Longest | Cores | Calls an order | Withheld |
|---|---|---|---|---|---|---|---|---|
| 1bfdfe9 | 20 s | 3763110437 | 10.5 | 16.8 | 24 | 5.66 | 4.26 | 1 |
| | | 1427232845 | 11.3 | 18.9 | 32 | 5.86 | 4.26 | 10 |
| | | 400645070 | 10.8 | 17.3 | 23 | 5.72 | 4.25 | 5 |
| a29e13e, before the fixes | 20 s | 4153030319 | 12.6 | **49.4** | 87 | 7.21 | 6.76 | 47 |
| | | 3816181625 | 11.9 | 19.9 | 31 | 6.99 | 6.75 | 13 |
| | | 4251815831 | 18.3 | **44.4** | 81 | 7.97 | 6.74 | 181 |
| 1bfdfe9 | 15 s | 2316137770 | 10.7 | 17.3 | 24 | 5.74 | 4.26 | 33* |
| | | 706114050 | 11.2 | 17.5 | 23 | 6.11 | 4.26 | 2* |
| | | 1360430842 | 10.4 | 16.0 | 23 | 5.52 | 4.26 | 3* |
| | 10 s, profiled | 1073145132 | 10.7 | 18.3 | 63 | 5.69 | | 2* |
| 23065f9, before a rebase | 15 s | 3282045680 | 12.7 | 20.3 | 40 | 7.69 | 6.92 | 9* |
| | | 1240571759 | 10.7 | 16.8 | 25 | 6.14 | 6.93 | 1* |
| | | 113559745 | 11.5 | 18.8 | 44 | 6.66 | 6.92 | 14* |
| | 10 s, profiled | 892223348 | 11.1 | 17.2 | 50 | 6.52 | 6.93 | 1* |
| 1bfdfe9 | 60 s | 2319096054 | 10.6 | 16.5 | 26 | 5.75 | 4.26 | 3 |
| | | 1090709843 | 10.4 | 16.1 | 24 | 5.56 | 4.26 | 1 |
| | | 3460553550 | 10.7 | 16.5 | 27 | 5.79 | 4.26 | 5 |
| 7efa92b | 60 s | 4023917184 | 10.5 | 16.9 | 69 | 6.22 | 6.93 | 2 |
| | | 3685254458 | 10.8 | 17.1 | 42 | 6.51 | 6.94 | 1 |
| | | 1412682390 | 11.2 | 17.8 | 25 | 6.79 | 6.92 | 3 |
| 7efa92b, `backup --only steady` | 30 s | 2033407085 | 10.4 | 16.1 | 33 | 6.21 | 6.95 | 1 |
| | | 619688266 | 10.8 | 17.3 | 145 | 6.33 | 6.93 | 0 |
| | | 310213445 | 11.5 | 19.5 | 30 | 6.89 | 6.94 | 7 |

\* Together with the other cases of its turn. The backups were at most 1.25, 1.75 and 1.00 s behind, and 0.5 s at the median. Their own process is not in the cores.

## T3

The longest wait, always on 16 cores beside another case. The first two columns are one run on a quiet host. The others are three on a busy one, which withheld
85, 646 and 277 s from 1bfdfe9, and 870, 290 and 713 s from 23065f9.

| Part | 1bfdfe9 | d82a5b9 | 1bfdfe9, busy | 23065f9, busy |
|---|---|---|---|---|
| Holder killed | 67 | 35 | 42, 98, 80 | 649, 57, 76 |
| paused | 412 | 431 | 416, 425, 437 | 458, 391, 448 |
| cut off | | 422 | 429, 404, 444 | 449, 411, 445 |
| Chain's follower killed | 46 | 30 | 24, 59, 39 | 293, 33, 268 |
| paused | 379 | 386 | 405, 297, 390 | 306, 352, 404 |
| cut off | | 398 | 268, 463, 416 | 426, 352, 463 |
| Signer killed | 66 | 60 | 72, 76, 73 | 276, 93, 197 |
| paused | 74 | 73 | 76, 88, 77 | 182, 139, 145 |
| cut off | | 71 | 73, 87, 82 | 417, 78, 218 |
| Store leader killed | 85 | 88 | 96, 85, 74 | 280, 129, 241 |
| paused | 334 | 348 | 328, 341, 309 | 496, 405, 507 |
| cut off | | 403 | 408, 482, 425 | 747, 430, 698 |
| Store follower killed | 28 | 29 | 25, 136, 26 | 132, 108, 150 |
| paused | 29 | 55 | 23, 91, 26 | 136, 97, 130 |
| cut off | | 34 | 33, 94, 44 | 230, 82, 241 |
| Endpoint killed | 37 | 27 | 37, 45, 48 | 45, 57, 63 |
| paused | 39 | **246** | 122, 77, 145 | 268, 267, 286 |
| cut off | | **248** | 47, 84, 73 | 416, 261, 349 |

The seeds, column by column: 560244973, 1771081529; 3565559716, 2089621829, 243141127; 1428258401, 2925008483, 2650320017, 1949532270, 1114210628, 1176777197;
2224092534, 3633141222, 144770134, 4092936000, 3218618112, 2566242068. The empty cells' run shared a time limit of 150 s with a full `triggers` at d82a5b9, and neither result was kept.

## Other cases

Cases marked † ran on 16 cores beside T3.

| Case | Figure | 1bfdfe9 (seeds) | Since (seeds) |
|---|---|---|---|
| T2, 10 s † | All ready | | d82a5b9: **1,002** (2195506886) |
| T2, 8 s | | 361, 253, 256 (2526430474, 3646388031, 4088872333) | 23065f9: 396, 311, 457 (3225424791, 799968879, 3230782413); 7efa92b: 402 (3881996219) |
| T4, 10 s † and 8 s | p99 | | d82a5b9: 52 (16461515); 7efa92b: 47 (2859805820) |
| T5, 15 s † | Dropped: cleared; later p99 | | d82a5b9: 50; 23 (1770287572) |
| T5, 20 s † | Underpriced: the same. Held | | d82a5b9: 2,249; 20. 517 (2181798742) |
| T6, 15 s † | New orders ready | | d82a5b9: 608 (2939500881) |
| The same, on the busy host | | 620, 716, 337 (1935127305, 3516447381, 2159786443) | 23065f9: **1,011, 1,419, 1,894** (4191808555, 3945329529, 252421131) |
| T6, 15 s | | 355, 186, 342 (3270439666, 3647640721, 1458701682) | 7efa92b: 397, 255, 396 (515236583, 1025307894, 3031594906) |
| | Reconciled | 2,891, 2,871, 2,837 | 2,499, 2,740, 2,747 |
| T7, 25 s † | p99; fee ratio | | d82a5b9: 31; 1.16 (1472418707) |
| T8, 10 s † | p99 | | d82a5b9: 167 (1617111863) |
| `triggers --resting 100000`, 10 s | All ready; reads a block | 355; 200 (2106747849) | 23065f9: 556; **401** (1562257917) |
| `idle`, 10 s † and 8 s | Cores; calls a second | 0.63; 98 (3141593882) | d82a5b9: 1.09; 237 (4257079044). 23065f9: 1.07; 133 (3005256237) |
| T10, 10 s | p99; orders/s per core; withheld | 56; 2,608; 6 (1632442998) | 7efa92b: **828**; 2,352; 41 (4206131814) |
| T10, 10 s, another machine | p99 | 79, 50, 67 (1958195802, 3662020514, 3265223774) | 7efa92b: **173**, 88, **121** (2320373414, 469575478, 2192639830) |
| | Orders/s per core | 2,500, 2,564, 2,626 | 2,323, 2,338, 2,270 |
| | Withheld | 21, 2, 2 | 23, 1, 3 |
