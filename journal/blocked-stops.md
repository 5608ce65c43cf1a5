# Blocked stops

**The problem.** A stop whose trigger held and whose check failed went round for ever: fired, queued, checked, ruled on, rested for up to 5 s. Each round took two log entries, two events and several calls.
Beside 100,000 of them, [case R8](honest-benchmarks.md) never landed its cascade. The rest made a stop-limit [miss its window](bug-513-a-missed-window.md), and [nothing warned](bug-514-silent-stops.md) of a halted venue.

## The design

The ledger knows one thing: since when a stop has been blocked. Such a stop is out of the index of triggers, and `Op.Wake` queues it again. All else is the leader's, in package `blocked`, and is learnt again after an election.

A *sift* is a list of conditions' calls and of stops, which the follower reads through the lens on one endpoint. For a stop's own call the lens is put at its real sender, the key or the guard, and *rehearses* it in a frame that reverts.

| A sift finds | The stop then waits | It is sifted again |
|---|---|---|
| A false condition | At a *gate*, ordered by its bound | When a reading of that one call opens the gate |
| A revert | In a *pile* with those that have its trigger's call and revert alike | When that call's value changes, one of them passes, or the slow round comes |
| No verdict | As *opaque* | In the slow round. It gets [a check every 3 s](bug-610-stops-that-sifts-misjudge.md), as does one whose revert no check has seen. |
| A pass, on two endpoints | It is woken. | |

Making a pile due is one assignment, and a reading visits only the gates that it opens. So the leader's work follows the sifts, which the quota bounds, and not the book.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds the second triggers? | The leader, which asks the follower for reads | The follower's book of triggers. 50,000 closed positions are each one unit from their bound, so they would all count as near, and push real triggers out. |
| Does the ledger store which condition failed? | No | A check's verdict names it only in words, and a stored cause must be rewritten whenever it changes. The price is one sift of every stop after an election. |
| Is one endpoint's pass enough to wake? | No, the next must agree, or the one after it | An endpoint that passes everything would have every stop woken and blocked again at each of its turns. |
| Do rehearsals share state? | No | In a row they are cheaper, but the sound stops of a cascade would move the price for those behind, which would then revert just as the stale ones do. |
| Does one pass wake all that reverted alike? | It makes them all due for a sift | In R8 the price comes back for 500 of 25,000 that revert with the same error. |
| What if a blocked stop's trigger turns false? | That is a gate too, for 10 s. Then it rests as before. | At once: a price that hovers at the trigger would write three entries for each stop at each crossing. Never: it would fire later than other stops, and inside a quarter of the quota. |
| How do tags take turns? | By eight classes: a tag's first 8 stops, its next 24, and so on | A ring of tags in each pile is exact, but costs a node and a map's entry for each tag in each pile. |

These were argued on paper. Only the order within a class was built both ways, below.

## When sifts are wrong

A sift reads every condition as a view, has no postconditions, and its sender has code. So it can be wrong in the same way for ever, in either direction.

- **It passes what checks fail.** A stop that is blocked again after a wake is not woken by sifts until one has failed it. So it is written twice, and then waits for a check outside the queue.
- **It fails what checks pass.** [Up to 64 stops a second](bug-611-a-large-book-that-sifts-misjudge.md) get a cross-check, which writes nothing, and causes take turns. After three of a cause in a row have passed there and failed a sift, all of that cause are woken.
- **One endpoint is wrong.** Each slow round begins on another.

If a sift fails a few stops of a large cause wrongly, and with the same error as the rest, their bound is the round of checks. At version 8 that was a second for each stop, and it is now a second for each 64. That is the design's weakest point.

## A crowd that fires with a cascade

While a kind's failures lead its passes by 16, and 128 orders wait, its stops are sifted before they are handed out. One is blocked on that word only if a condition is false, or it reverts with an error that a check has seen for its kind. The rest get checks.
Conditions are read first, and only the calls whose conditions hold are rehearsed. A cascade with no failures pays nothing.

## The alarm

Closed positions never page, since a false condition is what the trader asked for. Reverts page after 20 s, if 100 are alike, or more than 10 have come with no order of their function signed since.
A count alone fails both ways: stale stops add up over weeks, and a small venue's halt blocks few. A new leader [goes on from the last one's warning](bug-609-an-election-ends-the-alarm.md).

## What the first runs showed

R8 with its crowd, on Base, on four shared cores, one run each.

- **Small piles starved large ones.** Piles first took turns of 16 stops. Each pass made them all due again, so the small markets were tried over and over. 315 of 500 stops had landed a minute after their price came back. A pile now gives all that it owed when its turn came, and all 500 were woken in 20 s.
- **The quota's pace was the wrong one.** Sifts were paced by the time of an order's check, which swung from 10 to 50 ms, and reads of 256 calls cost as much as sifts of stops. They are now charged their calls, at the endpoints' limits.
- **Closed positions took the prices' places.** The calls that are read at each block were those that had moved, and then those with most stops. A cascade moves its traders' positions, so 500 stops with a limit as their precondition waited 36 s for the slow round. A call that is a stop's trigger too now weighs 256 times as much, and the calls have a slow round of their own. They then took 3.8 to 4.2 s on a quiet machine.
- **Woken stops were sifted three times:** on two endpoints, and again as part of a crowd, since their kind had failed a moment before. Their calls are now not rehearsed unless one has reverted, woken stops are a kind of their own, and the piles keep to one sift meanwhile. Together these gave 1.5 to 2.0 s. The first alone gave 3.4 s on the shared cores.
- **Firing itself [cost an election](bug-608-a-firing-deposes-the-leader.md).**

## Figures

`kestrel bench --case R8 --chain-model base`, at f70bac48, on a quiet machine of 32 cores with the three parts side by side. The seeds were 3182555448, 2727087124 and 55511. No order was lost or refused, and the audits were clean. At 713c57ee neither cascade landed.

| p99 | The three runs | Target |
|---|---|---|
| R2 alone | 11.5, 11.5 and 11.3 s | |
| The crowd fired a minute before | 11.2, 11.9 and 11.5 s | 1.2 times R2 |
| The crowd fires with it | 19.5, 19.1 and 19.3 s | 3 times R2 |
| The price comes back, and limits are preconditions | 1.5 to 2.0 s | 3.1 s |
| The same, with limits only in the calls | 4.2 to 5.0 s | 11.1 s |

One earlier run each with the crowd, on four shared cores, took 72 s on Ethereum against a floor of 60.5, and 26 s on Arbitrum against 15.8. Both comebacks were in time. R2 was not run beside them.

**Cost over time.** 100,000 stops stayed blocked on a development cluster, half by a precondition and half by a revert, while the price moved every 0.8 s. Three periods of 40 s had no event, 9.1, 8.9 and 9.0 log entries a second, and 78, 76 and 82 calls a second. Those include following the chain.
The first such run made 440 calls a second, since no quota bounded the sifts and the endpoints answered at once. Sifts of piles are now 125 ms apart, which came after the table above. `TestTheCostOfBlockedStopsDoesNotGrowWithTime` holds a million to no write and a fixed rate of sifts, in the core.

**Where the 19 s go,** beside a floor of 10.7. Firing takes about 3 s. Sifting then goes at 6,000 to 9,000 stops a second, and the sound ones are signed as it finds them.
It seems bound by the providers' gas, which it shares with the checks: a sift of 1,000 sound stops took 1.6 s, and one of stale ones 0.3 to 0.8 s. Giving rehearsals only twice the gas of the reverts seen so far would spare most of the former. It was not tried.

## The rules in detail, at version 8

A stop that fails its check while its trigger holds is *blocked*. Its state is `waiting`. It is out of the queue, and causes no write and no event until it can run.
Kestrel *sifts* such stops, a thousand at a time: one endpoint reads their conditions and tries their calls as their real sender. One that passes there and on a second endpoint joins the queue, and gets its check.

| What blocks it | It is read again |
|---|---|
| A false condition | At each block, for the 512 calls with the most stops. One that is their trigger too comes first. |
| A revert | When such a read shows a new value of its trigger, or a stop that reverted alike passes |
| Either | In a slow round: every 5 s in a small book, and about every minute beside 100,000 |

Tags with few blocked stops go first. While other orders wait, all this takes at most a quarter of the quotas. Once a stop's trigger has been false for 10 s, it rests as if it had never fired.

A sift is not a check. It reads every condition as a [view](../docs/chains.md#conditions), skips postconditions, and its sender has code. So one blocked stop a second also gets a real check. Those that sifts cannot judge, or fail as no check has, get one every 3 s, up to 64 a second. If three in a row show the sifts wrong, all that failed alike join the queue.

While most checks of a kind of stop fail, the queued ones of that kind are sifted first. So a stale crowd that fires with a cascade does not stand before it. That may take another quarter of the quotas.
