# Benchmarks of orders as users send them

**The problem.** The README said that 11,279 stops land on Base in 11.3 s. Every order of that benchmark gave a `gas_limit`, which is not the default. An independent tester, a model, left the limits out and got 40 s.
With a generous `max_fee` on a tenth of the orders as well, **version 7 takes 64 to 68 s,** where an ideal sender of single transactions takes 18.8 s.

The benchmark was kind in other ways too. `R4`'s faults came after a guarded cascade had ended. `R3` timed its triggers, and not the orders that they fired. `R7` had no providers. No case had a stop that cannot run, a rebound or a cancellation. `--nodes` dropped priorities in the C cases.

I read a run's `cluster.toml` for anything else that only the benchmark sets. It has the guard, `batched` and `sign_delay`, which stands for a KMS, and nothing more. `r1-views` also sets `view_gas`, which is its subject.
Two things still favour Kestrel: every key is rich, and the providers' delays and quotas begin only once the stops are saved.

## Decisions

[The benchmarks' reference](../internal/lab/bench/README.md#real-conditions) defines the cases.

| Question | Chosen | Why, and what else was considered |
|---|---|---|
| What is a cascade held against? | Its floor, from the ideal sender with Kestrel's mean gas, no limit on a sender's transactions, and no room lost at a block's end | Half the ideal's wait [cannot be reached](distance-from-the-floor.md) with today's gas. With limits, the code gives 10.5 s on Base, where the earlier estimate was 10.4. |
| Whose gas? | That of the orders that landed | Otherwise skips and no-ops would raise the floor that judges them. **Small carriers still do:** on Ethereum version 7 meets its target with 184,000 gas an order, since that moves the floor up a block. Read the gas beside the floor. |
| When is the peak? | A quarter of the time that single transactions would need | It is 0.4 to 0.6 of the floor on every chain. Timing it by Kestrel's progress would give each build another test. The chains' peaks differ, and a region is lost for all of them at once, so `R4` has a cluster for each. |
| Do hostile calls give a `gas_limit`? | Yes, and only they | **I first took theirs away too.** None then reached the chain: they rested for ever, and the run waited for them until it was cut off. |
| When has a cascade landed? | When the chain has logged a trade for each stop that is owed one | The cluster's counts cannot tell, once a stop may or may not lose its race. |
| What does the rival take? | It trades on an eighth of the positions, in real transactions that open blocks | It is late for some. Against version 7, which is slow, it took 11 to 12%. A false precondition from the start, as in `R4`, never meets a signed carrier. |
| For which stops does the price come back? | It moves in every market, and 500 have limits that it reaches | Giving those 500 markets of their own would spare Kestrel the search. |
| What shows a refusal in `R8`? | New orders beside the cascade, whose stops were saved before | If the cascade itself were refused, nothing would be learnt about the queue. |
| How is Nitro modelled? | Slots of 125 ms, where a block that is not full waits for a second slot | One slot of 64M gas would have had neither the early blocks nor their limit of bytes. Today's Arbitrum model is unchanged. Crowds are drawn for each slot, so a surge there is twice as large. |

My wrong guess was that refused orders fell out of the wait, for lack of a chain in the audit's record. They have one, and a test now shows that they wait for ever.

## What a tenth with a `max_fee` costs

I expected 40 s and 3.1 calls an order, and got 64 s and 4.8. So I ran seed A once more on Base with no `max_fee`, on eight cores of a busy machine.

| | p99 | Calls an order | Gas an order |
|---|---|---|---|
| A tenth give one | 64.0 s | 4.84 | 166,642 |
| None does | 45.6 s | 3.14 | 163,784 |

That run had 482 transactions. One with fees, on the same busy machine and another seed, had 740 and took 72 s. So the fees make carriers smaller, although each would pay for ten trades at the ceiling.
With gas limits they cost nothing that shows. I did not trace the cause.

## Every run of version 7

The nodes are 713c57ee, and the benchmark is 774c7563. The machine had 32 AMD EPYC cores and ran nothing else. Eight runs went side by side, each on four cores and with one chain, and Kestrel used 0.5 to 1.2 cores in each.
They made two sittings of about 11 minutes, in which the host withheld 66 s and 7 s of CPU. No other build ran in turn with them, since there was none to compare yet.

The seeds are A, 3182555448; B, 2727087124; and C, 918871146. **Every audit was clean, and no node exited.** No run was repeated or left out.
`R1` had 4,000 orders, and `R5`'s loads lasted 30 s. Arbitrum is `arbitrum-async`. Times are milliseconds, and fees are over the ideal's, where I kept them.

| Part | Chain | Seed | Market | Lost | p99 | Floor | Ideal | Calls | Gas | Fees | Longest gap | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `r2` | Ethereum | A | cliff | 0 | 84041 | 84500 | 120000 | 7.958 | 185202 | 0.474 | 34380 |  |
| `r2` | Ethereum | B | fade | 0 | 84007 | 84500 | 120000 | 8.33 | 183706 | 0.506 | 23903 |  |
| `r2` | Ethereum | C | cliff | 0 | 72076 | 60500 | 108000 | 7.172 | 181226 | 0.438 | 23623 |  |
| `r2` | Base | A | drift | 0 | 64006 | 10900 | 18800 | 4.837 | 166642 | 0.476 | 317 |  |
| `r2` | Base | B | surge | 0 | 68030 | 10900 | 18800 | 4.914 | 167618 | 0.18 | 319 |  |
| `r2` | Base | C | fade | 0 | 65426 | 11100 | 18800 | 4.981 | 167695 | 0.329 | 332 |  |
| `r2` | Arbitrum | A | cliff | 0 | 63022 | 15500 | 27000 | 4.543 | 168745 | 0.037 | 393 |  |
| `r2` | Arbitrum | B | waves | 0 | 60021 | 15750 | 27250 | 4.582 | 168903 | 0.037 | 418 |  |
| `r2` | Arbitrum | C | patient | 0 | 61776 | 16250 | 29000 | 4.812 | 168704 | 0.032 | 407 |  |
| `r2` | Nitro | A | cliff | 0 | 59022 | 8000 | 25500 | 4.595 | 168792 | 0.022 | 596 |  |
| `r2` | Nitro | B | waves | 0 | 61778 | 8000 | 26000 | 4.575 | 168472 | 0.022 | 707 |  |
| `r2` | Nitro | C | patient | 0 | 62019 | 8125 | 28375 | 4.637 | 169190 | 0.021 | 427 |  |
| `r2`, limits | Ethereum | A | cliff | 0 | 72091 | 72500 | 120000 | 0.769 | 166810 |  | 35684 |  |
| `r2`, limits | Ethereum | B | fade | 0 | 60093 | 60500 | 120000 | 0.639 | 166951 |  | 23663 |  |
| `r2`, limits | Ethereum | C | cliff | 0 | 72017 | 60500 | 108000 | 0.669 | 167065 |  | 23739 |  |
| `r2`, limits | Base | A | drift | 0 | 11067 | 10500 | 18800 | 0.214 | 161041 | 0.449 | 1020 |  |
| `r2`, limits | Base | B | surge | 0 | 11464 | 10500 | 18800 | 0.246 | 161032 | 0.473 | 1893 |  |
| `r2`, limits | Base | C | fade | 0 | 11083 | 10500 | 18800 | 0.256 | 161044 | 0.367 | 1305 |  |
| `r2`, limits | Arbitrum | A | cliff | 0 | 16312 | 15000 | 27000 | 0.221 | 162310 | 0.131 | 3687 |  |
| `r2`, limits | Arbitrum | B | waves | 0 | 16309 | 15250 | 27250 | 0.203 | 162310 | 0.13 | 2423 |  |
| `r2`, limits | Arbitrum | C | patient | 0 | 16823 | 15500 | 29000 | 0.223 | 162291 | 0.127 | 1928 |  |
| `r2`, limits | Nitro | A | cliff | 0 | 8838 | 7750 | 25500 | 0.217 | 162313 | 0.137 | 703 |  |
| `r2`, limits | Nitro | B | waves | 0 | 8695 | 7750 | 26000 | 0.202 | 162299 | 0.138 | 506 |  |
| `r2`, limits | Nitro | C | patient | 0 | 8307 | 7875 | 28375 | 0.227 | 162281 | 0.158 | 651 |  |
| `r1-direct` | Base | A | drift | 0 | 86003 | 7300 | 6800 | 17.46 | 305528 |  | 312 | rate 0.53 |
| `r1-direct` | Base | B | surge | 0 | 85807 | 7300 | 6800 | 16.95 | 305539 |  | 334 | rate 0.531 |
| `r1-direct` | Base | C | fade | 0 | 86603 | 7300 | 6800 | 17.78 | 305533 |  | 283 | rate 0.526 |
| `r1-direct`, limits | Base | A | drift | 0 | 50204 | 7300 | 6800 | 9.845 | 305528 |  | 612 | rate 0.66 |
| `r1-direct`, limits | Base | B | surge | 0 | 53006 | 7300 | 6800 | 9.75 | 305539 |  | 1635 | rate 0.628 |
| `r1-direct`, limits | Base | C | fade | 0 | 52404 | 7300 | 6800 | 10.82 | 305533 |  | 1796 | rate 0.633 |
| `r1-views` | Base | A | drift | 0 | 62202 | 7300 | 6800 | 11.41 | 305528 |  | 402 | rate 0.497 |
| `r1-views` | Base | B | surge | 0 | 65406 | 7300 | 6800 | 11.86 | 305539 |  | 292 | rate 0.471 |
| `r1-views` | Base | C | fade | 0 | 64606 | 7300 | 6800 | 11.71 | 305533 |  | 386 | rate 0.48 |
| `r1-views`, limits | Base | A | drift | 0 | 25010 | 7300 | 6800 | 4.566 | 305528 |  | 995 | rate 0.726 |
| `r1-views`, limits | Base | B | surge | 0 | 27214 | 7300 | 6800 | 5.282 | 305539 |  | 2200 | rate 0.669 |
| `r1-views`, limits | Base | C | fade | 0 | 25811 | 7300 | 6800 | 4.835 | 305533 |  | 999 | rate 0.715 |
| `r3-guarded` | Base | A | drift | 0 | 8812 | 1500 | 1200 | 9.874 | 236581 |  | 323 | 103 calls/s at rest; first sent 529, due 1029, drift 939, due to block 7979 |
| `r3-guarded` | Base | B | surge | 0 | 9619 | 1500 | 1200 | 11.03 | 244420 |  | 336 | 110; 415, 886, 3820, 8732 |
| `r3-guarded` | Base | C | fade | 0 | 9224 | 1500 | 1200 | 10.51 | 243291 |  | 334 | 111; 534, 972, 2821, 8366 |
| `r4-guarded` | Ethereum | A | cliff | 0 | 108026 | 84500 | 120000 | 12.19 | 192991 |  | 82088 | urgent 38116 |
| `r4-guarded` | Ethereum | B | fade | 0 | 96108 | 84500 | 120000 | 13.7 | 195988 |  | 45699 | urgent 35893 |
| `r4-guarded` | Ethereum | C | cliff | 0 | 84085 | 72500 | 96000 | 12.92 | 194793 |  | 47672 | urgent 33297 |
| `r4-guarded` | Base | A | drift | 0 | 74809 | 10300 | 17200 | 6.399 | 172239 | 0.475 | 1165 | urgent 3879 |
| `r4-guarded` | Base | B | surge | 0 | 83030 | 10300 | 17400 | 6.417 | 172574 | 0.194 | 1906 | urgent 1770 |
| `r4-guarded` | Base | C | fade | 0 | 85042 | 10300 | 17200 | 6.716 | 172429 | 0.341 | 849 | urgent 3089 |
| `r4-guarded` | Arbitrum | A | cliff | 0 | 70014 | 14500 | 24750 | 5.963 | 173364 | 0.046 | 2305 | urgent 2906 |
| `r4-guarded` | Arbitrum | B | waves | 0 | 78022 | 15000 | 25000 | 6.283 | 175492 | 0.047 | 2555 | urgent 2515 |
| `r4-guarded` | Arbitrum | C | patient | 0 | 77529 | 15250 | 25750 | 6.312 | 174818 | 0.04 | 2108 | urgent 1853 |
| `r5-calm` | Base | A | drift | 0 | 775 | 697 | 197 | 17.19 | 305525 |  | 203 |  |
| `r5-calm` | Base | B | surge | 0 | 552 | 697 | 197 | 16.82 | 305534 |  | 252 |  |
| `r5-calm` | Base | C | fade | 0 | 543 | 698 | 198 | 17.14 | 305514 |  | 221 |  |
| `r5-guarded` | Base | A | drift | 0 | 778 | 699 | 199 | 7.295 | 239012 |  | 243 |  |
| `r5-guarded` | Base | B | surge | 0 | 730 | 695 | 195 | 7.487 | 240127 |  | 249 |  |
| `r5-guarded` | Base | C | fade | 0 | 711 | 697 | 197 | 7.606 | 241867 |  | 254 |  |
| `r5-trigger` | Base | A | drift | 0 | 872 | 698 | 198 | 19.21 | 305525 |  | 211 | ratio 1.211 |
| `r5-trigger` | Base | B | surge | 0 | 806 | 694 | 194 | 19.79 | 305534 |  | 211 | ratio 1.477 |
| `r5-trigger` | Base | C | fade | 0 | 836 | 696 | 196 | 19.35 | 305514 |  | 251 | ratio 1.185 |
| `r8-before` | Base | A | drift | 14161 | never | 21500 | 18800 | 21.62 | 337926 | 0.881 | 660 | 8571 refusals |
| `r8-before` | Base | B | surge | 14169 | never | 21700 | 18800 | 21.56 | 340977 | 0.384 | 636 | 9262 refusals |
| `r8-before` | Base | C | fade | 14156 | never | 21300 | 18800 | 21.59 | 333166 | 0.604 | 552 | 8438 refusals |
| `r8-with` | Base | A | drift | 11343 | never | 11900 | 18800 | 20.6 | 181353 | 0.486 | 867 | 8476 refusals |
| `r8-with` | Base | B | surge | 11317 | never | 12100 | 18800 | 20.47 | 186181 | 0.223 | 1301 | 9193 refusals |
| `r8-with` | Base | C | fade | 11453 | never | 11900 | 18800 | 20.23 | 182270 | 0.335 | 573 | 8433 refusals |
| `r9` | Ethereum | A | cliff | 0 | 132033 | 132500 | 156000 | 23.7 | 206465 |  | 24019 | 171 taken |
| `r9` | Ethereum | B | fade | 0 | 132056 | 120500 | 144000 | 21.06 | 208629 |  | 23917 | 169 taken |
| `r9` | Ethereum | C | cliff | 0 | 120022 | 120500 | 144000 | 21.83 | 206489 |  | 23922 | 169 taken |
| `r9` | Base | A | drift | 0 | 75213 | 12900 | 19200 | 6.915 | 173877 | 0.436 | 305 | 1407 taken, 112 cancelled, 561 revised |
| `r9` | Base | B | surge | 0 | 71222 | 12700 | 19400 | 6.529 | 171732 | 0.221 | 340 | 1399, 109, 557 |
| `r9` | Base | C | fade | 0 | 68604 | 12700 | 19400 | 6.817 | 172135 | 0.389 | 429 | 1398, 113, 549 |
| `r9` | Arbitrum | A | cliff | 0 | 68028 | 17250 | 27000 | 6.332 | 173737 | 0.056 | 630 | 1364, 108, 516 |
| `r9` | Arbitrum | B | waves | 0 | 68021 | 17500 | 27000 | 6.285 | 174732 | 0.056 | 450 | 1369, 109, 542 |
| `r9` | Arbitrum | C | patient | 0 | 62523 | 17750 | 28000 | 6.113 | 173389 | 0.052 | 775 | 1355, 104, 512 |

In `R8`, *lost* counts the stops that had not landed when the benchmark gave up and cancelled them, and the new orders that had not either. In all six runs, the p99 of the new orders and of both sets of 500 was for ever too.

| | Seed A | Seed B | Seed C |
|---|---|---|---|
| `R7`, Aave on anvil: p99, with a floor of 42,500 and none lost | 56,112 | 58,036 | 56,005 |
| Calls an order; calls refused | 4.23; 17 | 4.24; 0 | 4.56; 35 |
| Gas an order | 153,386 | 153,445 | 153,596 |
| `T1` for 10 s, alone on the machine: p50; p99 | 25.5; 433 | 18.7; 172 | 22.2; 193 |
| Cores; calls an order | 4.5; 7.67 | 4.6; 7.76 | 4.7; 7.78 |

`R7`'s blocks were 72 to 95% full for the first 15 or so, and then about half full. That looks like `max_fee_lift` at work, which [it was](full-blocks.md#r7s-half-full-blocks). Its floor has whole blocks throughout, so **default settings may not be able to meet that target.**
The ideal's rule for the lift would put the floor at about 60 s, by arithmetic, which version 7 already beats. So I kept the stricter one.

On Ethereum, `R4`'s gaps of 46 to 82 s pass their target of 36 s. The reorg takes back four blocks, and a gap may be counted from before it. That was not traced.

**Not measured:** `R1` at its full size; `R1` and `R8` beyond Base; plain `R3` and `R4`; `r3-room`, `r5-stop`, `R6` and `pools`; `R7` on Uniswap or go-ethereum; `fill` on Nitro; `T10`; and guarded `T1`.
