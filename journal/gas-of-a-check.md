# Where a check's gas goes, and what could be saved

**The problem.** Since [bug 733's fix](bug-733-a-limit-never-tried-alone.md), a member without a `gas_limit` runs four times on each of two endpoints, and [the providers' gas](provider-gas.md) sets a cascade's pace. `R2` on Base needed about an eighth less to meet its target. No run could be dropped, and the guard could not change.

**The result.** A check takes 6% less gas, `R4` about 4 s less and `R9` 2 s less. **All three still miss their targets, and so does the enforced cascade, which gained nothing.**

## Where it went

One run each on Base with seed 2846117530, on a busy machine, with a log in the lanes and the providers. Gas is in thousands, on each of two endpoints.

| For a checked member | `R2` | Enforced | `R4` | `R9` |
|---|---|---|---|---|
| Two runs in company | 309 | 261 | 275 | 231 |
| Two runs alone | 455 | 412 | 410 | 350 |
| The enforced reading | | 34 | | |
| Warming, and calldata | 19 | 18 | 20 | 19 |
| In no record: frames, late answers, a third endpoint, sifts | 27 | 85 | 89 | 66 |
| **In all** | **810** | **810** | **794** | **666** |
| Members checked | 11,505 | 11,708 | 14,062 | 16,853 |
| **For a signed member** | **822** | **831** | **993** | **980** |

In `R2` the providers were 97% busy, so there was little waste to find. Of a run, the conditions are 34. The call is 112 in company and 192 alone, where it meets cold storage and is the first to write.
In `R4` and `R9`, each member whose position had gone was checked twice: behind others, and then at the head of a carrier.

## What each change gained

Each row adds to the last. Times are the p99 on Base in seconds, for seeds 2846117530, 917354201 and 3301928476. Three to five runs went side by side, each on six to ten of 32 cores. Every audit was clean. One round gave no result, since its host withheld CPU until its time ran out. **One build's runs differ by up to 2 s,** since a late check brings more gas and so more late checks.

| Step | `R2` | `R4` | `R9` |
|---|---|---|---|
| Before | 13.9, 13.4, 13.5 | 24.6, 25.2, 23.8 | 19.2, 20.2, 18.2 |
| A condition that is false alone needs no second check | | 22.8, 21.6, 23.2 | 20.7, 18.5, 18.6 |
| No other order passes the window with an urgent one | | 23.6, 19.6, 18.3 | |
| Both runs alone share one reading of the conditions | 12.7, 12.5, 12.7, and see below | 18.3, 19.2, 19.2, and 18.8 to 22.0 in six more | 18.1 to 19.9 in six |
| Skipped carriers do not double the next | | | 18.8, 17.1, 17.1 |
| The window doubles back after a pause | | | 18.1, 16.6, 16.7 |

**A false condition.** The run alone is the very check that the member would get next, on the same two endpoints. So its false condition is now the verdict. That saves 1,500 of `R4`'s 14,500 checks. A revert is still checked again, since warmed storage could be its cause.

**Urgent orders** pass [the window](pacing-carriers.md), and their batches were then filled with others. So 240M gas was out under a window of 74M. Checks came late, and the window fell to its least again and again.

**One reading.** Conditions are views, so they leave nothing but warm storage. A frame now reads them once, and both calls run in frames inside it. Each meets the same state, warmth and gas as before, which a test compares on go-ethereum. The guard is entered three times for two, so about 50,000 is left of the saving: 770,000 a member for 820,000.
That is fewer opcodes, so a real node gains too. With one cheap condition, as in the enforced case, it saves nothing: nine runs took 13.4 to 14.2 s. Members with updates, and endpoints that share no call, run as before.

**Its gain in time is less sure than that in gas.** Of nine pairs of `R2` with and without it, eight were faster, by a median of 0.8 s, and one was 1.6 s slower. But all 17 runs with it took 12.4 to 14.9 s, and the nine without 13.1 to 14.2, with a median of 13.5 for both. The slow ones that were logged had up to 17 late checks, against about 5, or a host that withheld CPU.

**After a rebound,** carriers that had been skipped on chain made the leader expect half the gas of a member. So it made them twice as large. One then took 410 to 500 ms by itself, and the window stayed shut for 2 s. The least that it now learns is four fifths. The window also remembers its size, and doubles back to it until a batch is slow.

## Tried, and not kept

| Change | Result |
|---|---|
| The window grows twice as fast, and forgives a lone late batch | `R2` took 15.3 to 15.7 s, with 40 late checks. I had thought it too timid. |
| It aims at four tenths of the time to spare | `R2` took 12.5 to 14.1 s in six runs, with fewer late checks. **`R4` took 26 to 35 s,** probably because small urgent batches set the least time, and a full one behind the two far providers is then always over the mark. |
| Small batches do not set the least time | `R4` took 21.5 and 20.3 s, for 20.8 and 24.4, on a host that withheld CPU. That shows nothing. |

So the window is near its edge on both sides. It takes a batch's own gas for a queue, and its least time creeps up under load. A mark that allows for each batch's size and endpoints is the next thing to try.

## Not built

| Way | By arithmetic | Why not |
|---|---|---|
| An access list that warms what a call reads | Up to 13% | **That gain would be only the model's,** which times a call by its gas. A real node has cached those reads anyway. |
| A stand-in for the guard, which reads conditions once in company too, and takes each member's bytes once | 8% more, which is about enough | No run would then be of the code and the bytes that are signed. |
| One run alone on each endpoint, compared with the other's | 29% | One lying endpoint could then pass a limit. |
| Runs alone with no conditions at all | 5% more | A venue that hides its own test of the same thing brings [bug 732](bug-732-a-run-alone-that-fails.md) back. |
| No trial for a member with a postcondition | Nothing in these cases | Nothing shows that the postcondition is one that only the trade makes true. |

[A venue's word that it reverts without gas](declared-reverts.md) spares three runs of the four, and is what meets `R2`'s target today.
