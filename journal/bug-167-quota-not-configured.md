# Bug 167: a quota that is not configured was found slowly

**Found** by an independent reviewer, a model, who [ran the budget's tests on other seeds](judges-checked.md).

A third of a cascade's calls were refused, and its first time to drain was up to twice too long. I logged every request of R1 on processes, by kind and method, and saw three causes.

- **A true limit was taken for random refusals.** A provider with no credit refuses any large request, and at 90% of its limit it takes ten seconds to save up. So refusals outlasted five cuts, were "borne", and the budget leapt to 17,000 of 10,000.
- **The budget kept overshooting for the second that it measured,** by about 35%.
- **The first burst's stale sends were checked again, one at a time, for nine seconds.** That was mended with the calls of checks.

Now a refusal slows work to 70% at once, until the provider has saved half a second. Only refusals well under the limit count as random. The later cuts went.

| In the simulation: three providers of 300 calls a second, 12 or 24 seeds | Refused a second, mean (worst) | Orders a second | |
|---|---|---|---|
| Before | 98 (157) | 51 | |
| Half the limit until the provider has saved 0.7 s | 75 (138) | 49 | Checks ran into long debts |
| 70%, until 0.5 s | 84 (149) | 50 | |
| The same, from the first refusal on | 36 (94) | 53 | Kept |
| Also wait before a repeat, until the provider can pay for it | 43 (108) | 52 | No gain |
| *Checks became cheaper here* | 41 (82) | 69 | |
| Measure only through unbroken refusals, of 0.4 s (`cdcd9f03`) | 45 (75) | 68 | |
| The same, of 0.8 s | 70 (155) | 69 | On processes it missed a true limit for 7 s, since our own back-off breaks the refusals |
| Cut a known limit only if 35% is refused | 55 (113) | 69 | Kept, for providers that refuse bursts |

A limit that has fallen to under a third grows back twice as fast. At the pace of a limit on trial, the model had 1,341 of 4,000 units refused, where its test allows 1,000.

**The time to drain** averaged over 8 s, and so remembered the seconds spent finding the limits. With a memory of a fifth of the backlog's age, the promise at 8 s was right, but the one at 20 s was up to 1.7 times too long.
The memory is now 1.5 s at first, and grows from the eighth second on. Over 24 seeds the two promises were 0.88 to 1.44 and 0.74 to 1.26 times the time taken.
I took that for a fix, but after other changes one seed of eight gave 1.70. So short a memory holds only a few batches.

I had only ever looked at two moments. Printed for every second, the promise was 0.0 to 10.7 times the truth for six seconds, and then 0.7 to 1.4 until the queue's last moments. No average can mend that, since the pace itself changes while the limits are found.
So **no time is shown until signing has been measured for 6.75 s,** unless the chain's room is what holds the queue. The same goes for an order's `eta`.

The later misses had another cause: signing sometimes stops for 3 s, at about 17 s. From the moment that it is shown, the promise now has a memory of 20 s. The warning `orders_backed_up` keeps the short one.

| In the simulation, against the time taken | At 8 s | At 20 s |
|---|---|---|
| A memory of up to 8 s, 150 seeds | 0.77 to 1.38 | Up to 1.53 |
| A memory of 20 s, 200 seeds | 0.79 to 1.31 | 0.72 to 1.26 |

In five seeds of both, the 20th second falls in such a stop, and the time is shown as unknown. They are 32, 57, 79, 91 and 126, and `TestTheTimeToDrainCountsAQuotaAndAWarningNamesIt` fails with those. I did not trace the stop, which is listed as [bug 438](bug-438-signing-stops-behind-a-quota.md).
On real processes, 2,000 orders behind 100 calls a second were first promised 0.0, 2.1 and 2.4 times their time. Now they showed `unknown` for 6 s, and then 0.9 to 1.2 times for two minutes.
Where the chain's room sets the pace, a time is still shown within a second. On the models of Base and Ethereum it was at most about 2 s and a block short, in one run each.

**Tests.** `TestATimeToDrainIsUnknownUntilItIsNearlyRight` looks four times a second. The older test allowed the first promise three times the truth, and now allows 1.5.

**Cost.** A short backlog gets no time at all. After a quota changes, the figure takes about 20 s to follow, where it took 8 s.

## What did not work

The test on anvil behind 100 calls a second still takes about 100 s, as it did with every variant above. Its two URLs share one bucket of 20 calls, and one order's check is 24.
Every check is thus partly refused, the learnt limits are about 75% of the truth, and about 60% of the quota is used. Three orders to a check took 108 s, and no budget at all 211 s. So my guess that the budget was at fault was wrong.
