# The figures of version 8's release

These are all the runs behind [the manual's page](../docs/performance.md), which has the method. They are of 2027-01-10, and the code is a4b84120, unless a row names another. None was repeated or left out.
Every audit was clean, no order was lost, and no node exited. Times are milliseconds. *Declared* is `reverts_without_gas`, which is not the default.

The seeds were new: J is 317695526; K is 10308303; L is 2464348226; M is 66450747; N is 1339484782; P is 4239298891; Q is 3996032373; R is 4021320172; S is 3933587639.

## R2

713c57ee's six runs of a round went side by side, and then version 8's, five or six at a time. Each had six cores, or four on Ethereum, and 713c57ee's `R4` and `R9` had five. The host withheld 4, 78 and 11 s of CPU from the three rounds.

| Run | Seed | p99 | Floor | Calls an order | Ideal | Gas an order | Over the ideal's | Market |
|---|---|---|---|---|---|---|---|---|
| `r2`, Arbitrum | J | 16791 | 15250 | 0.243 | 27500 | 162463 | 0.534 | steady |
| | K | 17532 | 16000 | 0.249 | 29000 | 162503 | 0.534 | surge |
| | L | 17051 | 15250 | 0.249 | 27500 | 162504 | 0.534 | waves |
| `r2`, Arbitrum, declared | J | 16297 | 15250 | 0.19 | 27500 | 162468 | 0.534 | steady |
| | K | 17050 | 16000 | 0.214 | 29000 | 162427 | 0.534 | surge |
| | L | 16072 | 15250 | 0.186 | 27500 | 162474 | 0.534 | waves |
| `r2`, Arbitrum, 713c57ee | J | 60284 | 16000 | 4.54 | 27500 | 169086 | 0.556 | steady |
| | K | 60016 | 16500 | 4.52 | 29000 | 168887 | 0.555 | surge |
| | L | 59274 | 15750 | 4.72 | 27500 | 168816 | 0.555 | waves |
| `r2`, Base | J | 12652 | 10500 | 0.298 | 18800 | 161180 | 0.535 | drift |
| | K | 13458 | 10100 | 0.207 | 18000 | 161196 | 0.535 | patient |
| | L | 12649 | 10500 | 0.295 | 18800 | 161153 | 0.535 | steady |
| `r2`, Base, declared | J | 10861 | 10500 | 0.229 | 18800 | 161180 | 0.535 | drift |
| | K | 10480 | 10100 | 0.167 | 18000 | 161235 | 0.535 | patient |
| | L | 11086 | 10500 | 0.198 | 18800 | 161184 | 0.535 | steady |
| `r2`, Base, 713c57ee | J | 67817 | 10900 | 5.04 | 18800 | 167537 | 0.556 | drift |
| | K | 65421 | 10500 | 4.95 | 18000 | 167140 | 0.555 | patient |
| | L | 64419 | 11100 | 4.97 | 18800 | 168132 | 0.558 | steady |
| `r2`, Ethereum | J | 84023 | 60500 | 0.683 | 108000 | 168307 | 0.559 | patient |
| | K | 72010 | 60500 | 0.624 | 108000 | 167622 | 0.556 | waves |
| | L | 72011 | 60500 | 0.671 | 108000 | 168144 | 0.558 | drift |
| `r2`, Ethereum, 713c57ee | J | 72023 | 60500 | 7.42 | 108000 | 179589 | 0.596 | patient |
| | K | 72019 | 60500 | 8.57 | 108000 | 180289 | 0.598 | waves |
| | L | 72032 | 60500 | 7.17 | 108000 | 181807 | 0.603 | drift |
| `nitro` | J | 14940 | 7750 | 0.262 | 26250 | 162511 | 0.534 | steady |
| | K | 14677 | 8125 | 0.314 | 28250 | 162525 | 0.534 | surge |
| | L | 14781 | 7750 | 0.282 | 26500 | 162491 | 0.534 | waves |
| `nitro`, declared | J | 7475 | 7750 | 0.198 | 26250 | 162486 | 0.534 | steady |
| | K | 7795 | 8125 | 0.239 | 28250 | 162484 | 0.534 | surge |
| | L | 7552 | 7750 | 0.201 | 26500 | 162476 | 0.534 | waves |
| `nitro`, 713c57ee | J | 61276 | 8000 | 4.57 | 26250 | 168962 | 0.555 | steady |
| | K | 60013 | 8375 | 4.59 | 28250 | 169144 | 0.556 | surge |
| | L | 60528 | 8000 | 4.67 | 26500 | 168930 | 0.555 | waves |
| `enforced`, Arbitrum, declared | J | 13789 | 13000 | 0.248 | 27500 | 137712 | 0.452 | steady |
| | K | 14538 | 13750 | 0.298 | 29000 | 137689 | 0.452 | surge |
| | L | 14039 | 13000 | 0.252 | 27500 | 137704 | 0.452 | waves |
| `enforced`, Base | J | 13839 | 9100 | 0.363 | 18800 | 136569 | 0.453 | drift |
| | K | 13443 | 8700 | 0.269 | 18000 | 136582 | 0.453 | patient |
| | L | 13221 | 9100 | 0.35 | 18800 | 136621 | 0.453 | steady |
| `enforced`, Base, declared | J | 9444 | 9100 | 0.319 | 18800 | 136638 | 0.453 | drift |
| | K | 9040 | 8700 | 0.21 | 18000 | 136640 | 0.453 | patient |
| | L | 9430 | 9100 | 0.269 | 18800 | 136639 | 0.453 | steady |
| `enforced`, Ethereum, declared | J | 60052 | 48500 | 0.563 | 108000 | 143320 | 0.475 | patient |
| | K | 60059 | 48500 | 0.577 | 108000 | 144335 | 0.479 | waves |
| | L | 60036 | 48500 | 0.565 | 108000 | 143880 | 0.477 | drift |

**With default settings, `R2` meets its target in every run on no chain.** With the venue's word it does on all three where it ran, so the providers' gas is what stands in the way. `enforced` alone gains nothing on Base for the same reason.
On Ethereum, seed J took a block longer than 713c57ee. That was not traced.

## R4 and R9

| Run | Seed | p99 | Floor | Calls an order | Urgent p99 | Ideal | Longest gap |
|---|---|---|---|---|---|---|---|
| `r4-guarded`, Arbitrum | J | 20839 | 14250 | 0.632 | 1552 | 25250 | 2308 |
| | K | 19285 | 14750 | 0.642 | 2220 | 25750 | 2119 |
| | L | 18789 | 14250 | 0.643 | 1106 | 25250 | 3071 |
| `r4-guarded`, Arbitrum, declared | J | 16043 | 14250 | 0.562 | 1538 | 25250 | 3015 |
| | K | 16553 | 15000 | 0.59 | 1889 | 25750 | 2496 |
| | L | 15542 | 14250 | 0.562 | 1806 | 25250 | 2497 |
| `r4-guarded`, Base | J | 18248 | 9900 | 0.68 | 1839 | 17200 | 1600 |
| | K | 18034 | 9500 | 0.706 | 1970 | 16600 | 1915 |
| | L | 19035 | 9900 | 0.686 | 991 | 17400 | 1217 |
| `r4-guarded`, Base, declared | J | 10856 | 9900 | 0.638 | 2472 | 17200 | 2420 |
| | K | 11263 | 9500 | 0.554 | 2321 | 16600 | 2358 |
| | L | 11285 | 9900 | 0.64 | 1763 | 17400 | 2217 |
| `r4-guarded`, Base, 713c57ee | J | 72437 | 10300 | 6.29 | 1659 | 17200 | 1266 |
| | K | 79009 | 9900 | 6.28 | 2591 | 16600 | 979 |
| | L | 80214 | 10300 | 6.79 | 2337 | 17400 | 1521 |

`R4` is held against `R2` of the same seed and settings. **Urgent orders missed 1.5 s in all six declared runs,** where [five of seven had met it](declared-reverts.md#what-is-left-urgent-orders-at-the-faults) on a busy machine. They missed it in four of the six default runs. Why the declared ones are no quicker was not traced.

| Run | Seed | p99 | Floor | Calls an order | Ideal |
|---|---|---|---|---|---|
| `R9`, Arbitrum | J | 19313 | 17250 | 0.418 | 27750 |
| | K | 20050 | 17750 | 0.412 | 28250 |
| | L | 19796 | 17000 | 0.405 | 27750 |
| `R9`, Arbitrum, declared | J | 18800 | 17250 | 0.36 | 27750 |
| | K | 19586 | 17750 | 0.383 | 28500 |
| | L | 18792 | 17000 | 0.355 | 27750 |
| `R9`, Base | J | 17639 | 12500 | 0.411 | 19600 |
| | K | 17043 | 11900 | 0.369 | 18800 |
| | L | 17661 | 12500 | 0.432 | 19600 |
| `R9`, Base, declared | J | 13658 | 12500 | 0.392 | 19800 |
| | K | 13279 | 12100 | 0.334 | 19000 |
| | L | 13832 | 12500 | 0.419 | 19800 |
| `R9`, Base, 713c57ee | J | 71012 | 12900 | 6.66 | 19400 |
| | K | 70237 | 12300 | 6.42 | 18600 |
| | L | 69425 | 12900 | 6.72 | 19400 |

## A chain with room

Each run had the machine to itself, and the builds ran in turn. db134ba ran under its own benchmark. Every order became ready.

| CPU that the host withheld, in seconds | M | N | P |
|---|---|---|---|
| From the older builds' six runs | 70 | 19 | 207 |
| From version 8's six | 8 | 4 | **788** |

Round P still counts. It shows that at 30,000 orders a second there is no slack for a lack of CPU, in either version. The host's figure is for a whole round, so it does not show which run lost most.

| Run | Seed | p50 | p99 | Cores | Calls an order | Orders/s a core |
|---|---|---|---|---|---|---|
| `T1` | M | 12.6 | 28.5 | 4.47 | 8.36 | 668 |
| | N | 12.8 | 30.3 | 4.61 | 8.4 | 646 |
| | P | 13.1 | 30.1 | 4.38 | 8.34 | 682 |
| `T1`, db134ba | M | 12.4 | 21.5 | 6.63 | 4.25 | 450 |
| | N | 10.5 | 16.6 | 5.5 | 4.26 | 542 |
| | P | 10.7 | 17.2 | 5.57 | 4.25 | 537 |
| `T1`, guarded | M | 48.5 | 150 | 2.91 | 0.128 | 1027 |
| | N | 46.7 | 148 | 2.77 | 0.136 | 1076 |
| | P | 56.2 | 163 | 3.38 | 0.129 | 885 |
| `T1`, 713c57ee | M | 14.1 | 128 | 4.03 | 8.01 | 742 |
| | N | 13.6 | 78.4 | 4.47 | 8.31 | 667 |
| | P | 16.9 | 645 | 4.86 | 8.05 | 614 |
| `T1`, guarded, 713c57ee | M | 48.6 | 151 | 2.84 | 0.398 | 1052 |
| | N | 47.8 | 149 | 2.95 | 0.425 | 1010 |
| | P | 48.1 | 150 | 2.75 | 0.392 | 1085 |
| `T10` | M | 401 | 1162 | 13.7 | 7.45 | 2177 |
| | N | 262 | 906 | 13.7 | 7.37 | 2175 |
| | P | 254 | 4261 | 12.8 | 6.48 | 2267 |
| `T10`, db134ba | M | 58.9 | 176 | 11.7 | 3.62 | 2544 |
| | N | 22.8 | 83.8 | 11.6 | 3.69 | 2566 |
| | P | 21.5 | 84 | 11.7 | 3.7 | 2562 |
| `T10`, guarded | M | 50.9 | 153 | 10.7 | 0.088 | 2782 |
| | N | 55.5 | 246 | 11.2 | 0.087 | 2666 |
| | P | 6081 | 13925 | 9.09 | 0.048 | 1994 |
| `T10`, 713c57ee | M | 640 | 3188 | 12.6 | 7.59 | 2361 |
| | N | 516 | 1356 | 13.6 | 7.48 | 2200 |
| | P | 525 | 2205 | 12.8 | 7.33 | 2326 |
| `T10`, guarded, 713c57ee | M | 47 | 214 | 10.8 | 0.35 | 2771 |
| | N | 52.9 | 218 | 11.4 | 0.35 | 2622 |
| | P | 1496 | 6171 | 10.2 | 0.234 | 2641 |
| `T12` | M | 7.23 | 12.6 | 0.588 | 4.63 | 340 |
| | N | 7.52 | 12.6 | 0.542 | 4.72 | 369 |
| | P | 7.85 | 14.4 | 0.59 | 4.58 | 339 |

| Run | Seed | p50 | p99 | Cores | Calls an order | Orders/s a core | The burst is ready | Share checked twice |
|---|---|---|---|---|---|---|---|---|
| `T2` | M | 14.7 | 369 | 5 | 8.12 | 895 | 405 | 0.046 |
| | N | 14 | 349 | 4.7 | 8.18 | 951 | 376 | 0.066 |
| | P | 39.8 | 1188 | 6.44 | 7.94 | 694 | 1253 | 0.03 |

## The other cases

Five to seven runs went side by side. Each had six cores, or four in `R5` and `R6`. The host withheld 7, 9 and 101 s of CPU from the three rounds. 713c57ee ran in turn with version 8 in `R1` and `R7`.
`R1` had 4,000 orders, `R3` had 50,000 resting stops and not the million, and `R5`'s loads lasted 30 s.

| Run | Seed | p99 | Floor | Calls an order | Share of the rate | Ideal |
|---|---|---|---|---|---|---|
| `r1-direct`, Base | Q | 73002 | 7300 | 14.7 | 0.617 | 6800 |
| | R | 72407 | 7300 | 14.4 | 0.623 | 6800 |
| | S | 75006 | 6900 | 15.4 | 0.608 | 6400 |
| `r1-direct`, Base, 713c57ee | Q | 87806 | 7300 | 18 | 0.519 | 6800 |
| | R | 87404 | 7300 | 17.3 | 0.522 | 6800 |
| | S | 81202 | 6900 | 16.5 | 0.561 | 6400 |

`R7` and `W2` are on Aave and anvil. `W2`'s orders are enforced, and its p99 is of first liquidations. The blocks between later ones were not kept.

| Run | Seed | p99 | Floor | Calls an order | Gas an order | All liquidations | Their floor |
|---|---|---|---|---|---|---|---|
| `R7` | Q | 48021 | 40500 | 0.58 | 150145 | | |
| | R | 48061 | 40500 | 0.58 | 150098 | | |
| | S | 48065 | 40500 | 0.58 | 150146 | | |
| `R7`, enforced | Q | 40093 | 34500 | 0.55 | 127928 | | |
| | R | 40058 | 34500 | 0.55 | 127927 | | |
| | S | 40039 | 34500 | 0.55 | 127911 | | |
| `R7`, 713c57ee | Q | 52083 | 42500 | 3.82 | 153373 | | |
| | R | 60082 | 42500 | 3.96 | 153578 | | |
| | S | 50059 | 42500 | 3.92 | 153426 | | |
| `W2` | Q | 42065 | 34500 | 0.8 | 128366 | 80053 | 70500 |
| | R | 40137 | 34500 | 0.83 | 128367 | 80080 | 70500 |
| | S | 40093 | 34500 | 0.81 | 128416 | 80074 | 70500 |

| Run | Seed | p99 | Floor | Calls an order | Refusals | New orders' p99 | The first 500 come back | Late by | The second 500 | Late by |
|---|---|---|---|---|---|---|---|---|---|---|
| `r8-before`, Base | Q | 18636 | 10700 | 0.436 | 0 | 17678 | 2263 | -837 | 5217 | -5883 |
| | R | 18074 | 10700 | 0.4 | 0 | 17582 | 2012 | -1088 | 5012 | -6088 |
| | S | 18644 | 10300 | 0.377 | 0 | 17875 | 1825 | -1275 | 4816 | -6284 |
| `r8-with`, Base | Q | 27455 | 10700 | 0.584 | 0 | 21902 | 2429 | -671 | 4619 | -6481 |
| | R | 28639 | 10700 | 0.561 | 0 | 24062 | 2013 | -1087 | 4812 | -6288 |
| | S | 29267 | 10300 | 0.493 | 0 | 22374 | 1836 | -1264 | 4412 | -6688 |

**`R8` is slower than [an earlier build with a cheaper check](cascade-figures.md#the-other-cases),** which took 11.5 and 20.5 s. The first part now misses 1.2 times any `R2` above. That was not traced, and `R8` did not run declared.

| Run | Seed | p99 | Floor | Calls an order | Calls a second at rest | First sent | Positions due | Drifting one due | Due to block | Late by | Accepted |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `r3-guarded`, Base | Q | 2226 | 1300 | 1.21 | 31.3 | 508 | 400 | 4551 | 1885 | 385 | 40000 |
| | R | 2226 | 1300 | 1.21 | 31 | 495 | 398 | 2760 | 1829 | 329 | 40000 |
| | S | 2826 | 1300 | 1 | 30.8 | 725 | 710 | 4177 | 2116 | 616 | 40000 |
| `r3-book`, Base | Q | 19403 | 1700 | 21.5 | 46.1 | 781 | 442 | 1544 | 18961 | 17461 | 40000 |
| | R | 20202 | 1700 | 21.7 | 52.8 | 1936 | 446 | 1529 | 19756 | 18256 | 40000 |
| | S | 23002 | 1700 | 23.1 | 49.9 | 796 | 511 | 3751 | 22490 | 20990 | 40000 |

| Run | Seed | p99 | Floor | Calls an order | A true trigger's ratio, or the block to the send |
|---|---|---|---|---|---|
| `r5-calm`, Base | Q | 541 | 698 | 18.4 | |
| | R | 606 | 698 | 17.2 | |
| | S | 514 | 695 | 17.2 | |
| `r5-guarded`, Base | Q | 560 | 696 | 2.8 | |
| | R | 572 | 700 | 2.91 | |
| | S | 513 | 692 | 2.88 | |
| `r5-trigger`, Base | Q | 641 | 698 | 18.5 | 1.23 |
| | R | 801 | 698 | 19.1 | 1.15 |
| | S | 793 | 696 | 18.9 | 1.25 |
| `r5-stop`, Base | Q | 402 | 700 | 122 | 221 |
| | R | 602 | 700 | 184 | 219 |
| | S | 402 | 700 | 124 | 222 |

| Run | Seed | p99 | Floor | Calls an order | Leaving the lane | Left late | Blocks until armed | Stuck orders |
|---|---|---|---|---|---|---|---|---|
| `R6`, Base | Q | 1477 | 677 | 15.8 | 1252 | 0 | 2 | 2 |
| | R | 1060 | 695 | 14.9 | 1318 | 0 | 3 | 1 |
| | S | 1259 | 697 | 15.1 | 1177 | 0 | 4 | 1 |
