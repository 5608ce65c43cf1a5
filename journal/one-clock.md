# One clock for a stuck nonce

Version 7 [counts wall time instead](wall-clock.md).

## The problem

While a no-op ended its order, every guess between an outage and a bad call either lost an order or broke the 60 s. So the lane gathered evidence: it compared a refused call with probes, had other lanes send
witnesses, asked the leader's leave for a test, checked other orders' calls as controls, and gave each shunned call a trial. That was nine files, and bugs [32](bug-32-time-without-a-chance.md),
[33](bug-33-no-trial-of-its-own.md), [46](bug-46-refused-in-unknown-words.md), [47](bug-47-gaps-without-a-bound.md) and [132](bug-132-no-ops-in-turn.md) stayed open. The simulation's judge excused long lines too.

With [tries](tries.md) a mistaken no-op costs a finality, and no order. So the evidence can go.

## The rule

A first nonce gets its no-op after 25 s of blocks with room. A line is cleared only once a no-op has been mined. That covers every case in which an outage looks like a bad call: the no-op is then not mined either, so only the first nonce has one.
[Mechanisms](../docs/mechanisms.md#the-clock) has the details.

The judge now holds a whole line to 60 s, and counts the blocks that mine its no-ops. With it and the new scenarios, 13 tests failed on the old code.

## When to clear a line

The plan was to clear it at the second stuck nonce. These are 128 signed calls, of which miners shun the first few, in `slot`'s test rig. Each cell is when the lane was empty, and how many sound calls got no-ops.

| Blocks | Shunned | Version 5 | At the second stuck nonce | **Turns until 40 s** |
|---|---|---|---|---|
| 250 ms | 2 | 26 s, 0 | 30 s, 126 | 30 s, 0 |
| | 3 | 27 s, 0 | 30 s, 125 | 35 s, 0 |
| | 4 | 27 s, 0 | 30 s, 124 | 40 s, 124 |
| | 128 | 58 s | 30 s | 40 s |
| 2 s | 3 | 40 s, 0 | 34 s, 125 | 40 s, 0 |
| | 4 | 42 s, 0 | 34 s, 124 | 46 s, 124 |
| | 128 | 750 s | 34 s | 46 s |
| 12 s | 1 | 48 s, 0 | 48 s, 0 | 48 s, 0 |
| | 2 | 84 s, 0 | 60 s, 126 | 60 s, 126 |
| | 128 | 4,620 s | 60 s | 60 s |

Ten more seconds of the promise save a lane of sound orders from waiting a finality, so I kept the turns. The other is commit 5231b790.
The table also shows the price against version 5: on quick chains, four shunned calls in a row now delay every sound one behind them.

With 12 s blocks the promise has five blocks. The first call gets three, so the next gets only the block that mines the no-op. Two and two would also fit, but if builders skip one call in ten, ten times as many sound first calls would get no-ops.
I did not build that. A line that is signed just after a block is cleared with no time to spare.

## Blocks that are full of bytes (bug 146)

No header shows them, so lanes took each such block for a skip, and outbid each other. A block that took an earlier call of ours now had no room, unless it also took a later one that is *no smaller*.
The plan said "no larger", but a small call fits in what a large one cannot use, so that shows nothing.

On real processes, with 1,500 orders of 3 KB, 16 lanes and blocks of 130,000 bytes, all confirmed in 1,530 attempts, and no tip passed twice the least. That run also had the new first offer.
Version 5 raised 10 to 18 times, and lost 4 to 30 orders.

## What I could not delete

| Kept | The case that needs it |
|---|---|
| Sending the last mined transaction again | A firewall can reject any request that holds one call. That looks like lost sends, which must cost no no-op. |
| Simulating a no-op | One call's slow check spoils its whole read, which looks like slow endpoints. |
| The lane's debt to its first call | Without signers the clock would run out, and the first thing signed afterwards would be a no-op. |
| A lane's own floor, beside the leader's offer | Without it a line under a hidden floor took 155 s to clear, and two recoveries passed their 60 s. The offer rises at most sixteenfold for each call that is mined. |
| 40 s for a call that waits for its tag | It got its no-op a moment before the other lane was cleared. |

## Outbidding a no-op

Nodes that check nonces and pass nothing on look like a refusal of the first call. Once they have refused its no-op six times, the call is signed again. So the no-op is on offer for under a second in each 25 s.
Of 41 such outages of 40 to 190 s on each of four presets, one of the 164 ended with the no-op mined, before the call got a last send (see below). A slot's attempts last for about eight rounds. After that the no-op stays.

Sending the old call and the no-op in turn would last for ever. I did not build it, since the journal would then not say which of the two is meant to run.

## Wrong guesses

- **That a refusal of the mined transaction shows an outage.** Nodes may refuse every call of a contract, mined or not. Only no reply at all shows one.
- **That any wait counts.** On a lane that mined a call every 8 s, the fifth got its no-op after 5 s as the first. A mined call now starts the clock again, unless a no-op came before it.
- **That a block which mines a no-op is no wait.** After a reorg, one tag's calls then got their no-ops in turn, past 60 s. Counting it, and the blocks in which a call's check is failing, closed bug 132.
- **That every stuck call speaks for its line.** One that waited for its tag took the sound calls behind it along. Those have checks of their own, so a failing check now clears no line.
- **That a no-op may follow the clock at once.** An outage that ended in the last second before it cost a try. The call is now sent once more first.
- **That a missing block can be counted as it is missed.** The judge saw no-ops after 24 s. Each now counts for one block time, and only once it is late.

The new scenarios also found an older fault. A call that was bumped while the follower was catching up after an outage got no further raise, since its next was due after blocks that were never counted.

## What it costs

- A halt of a chain without empty blocks now costs each busy lane's first nonce, where a probe used to tell. Before version 6 is in force, that ends the order.
- A call that gets no answer costs one more send a second, and one whose check gets none a simulation a second. No probe is paid for, and a line that is cleared pays a no-op for each call.
- While fees, funds or a pause excuse a lane, its holder writes the clock once a second, or once a block if that is longer. Otherwise a new holder would count the last block.
- The change took 1,505 lines out of the product and put 742 in, many of them moved.

## What an independent tester found

An independent tester, a model, ran about 90 cases on real processes, on the default chains and the models of Ethereum, Base and Arbitrum, at version 6, at version 5 and on the last release.
No order ran twice or was answered wrongly. Halts, pauses, empty purses, base fees over the ceiling, lost signers and sends that hung or failed for 70 s cost no mined no-op. A stop outbid its no-op only within its minute.

| Case | Before | After | The mend |
|---|---|---|---|
| Blocks take nothing for 45 s, and the lane's last nonce was a cancelled order's no-op | 14 of 14 sound calls got no-ops | 1 | A line is cleared only once a stuck call's no-op of the same wait is mined. The stores keep that. |
| Nodes drop every third call of 60 | 161 s | 49 s, and 34 sound calls got no-ops | The same: a sound call in between no longer spares the line |
| Nodes refuse every third call of 60 | 122 s; the release took 26 s | 26 s, and no sound call got one | A call that nodes keep refusing, while they take later ones, needs no turn. The replies show that at no cost. |
| Ten shunned calls on Arbitrum's model, with three executors | 63 s | 44 s | The waits that show a call to be ignored count |
| A sequencer refuses a call as reverting, and holds the one behind it for a second | 37 s | 27 s | The same |
| A shunned call of 8M gas, in blocks of 10M that another shard uses | 122 s, as long as the load lasted | 26 s | That shard is no excuse once the call tips four times as much |
| A least tip between the two ceilings, for 70 s | 15 no-ops | 2 | [Bug 165](bug-165-tip-over-the-ceiling.md) |
| At version 5, the call behind a no-op, with 12 s blocks | It ended with no block of its own | Two blocks and a raise | Seen only in `slot`'s tests |

The second is a trade: the 60 s are kept, and those 34 wait a finality, which on a real chain is longer than the line would have taken.
Other testers found three more: a cancellation's no-op kept the clock running on a lane that was only slow, a line of reopened calls was never cleared, and a no-op that waited behind another started the clock again.

**Left as it is.** Endpoints that simulate a no-op and no call still count against the calls. [Bug 33](bug-33-no-trial-of-its-own.md) has two open parts.
**Not tried:** go-ethereum, a contract that skips its work, and wrong clocks beside a stop's minute.

**Changed judges.** These were restored, and pass: that no new order joins a line, that a banned address keeps its first try, the gap judge wherever nodes refuse no-ops for under 60 s, the raise before version 6, a line of mostly barred calls,
calls that wait for their tag, and seven seeds. [Bug 56](bug-56-urgent-orders-wait.md) was reopened, and bug 77's first part got a test.
These follow from the rule, and stay: a halt of an idle chain may cost the first nonce, only three shunned calls spare their line, sound calls in a cleared line get no-ops, and a call that waits for its tag has 40 s, or three blocks of 12 s.
The audit now also excuses a no-op in a line whose first was mined together with sound calls. The case of bug 147 now gives its order `once`, since it would otherwise try again.

## Sends that fail often

With eight sends in ten failing, the tester saw a shunned call take 37 and 100 s, and with nine 110 s. Any three failed sends of the call, or six of its no-op, passed for an outage and started the clock again.
That now takes a slot of which no node has taken anything for 20 s. A pause of under 6 s between two blocks that skip the call counts too. On real processes, three runs with eight in ten took 25 to 27 s, and two with nine took 26 and 40 s.

These are the shares of about 100 simulated runs each in which the nonce stayed open for 60 s.

| Sends | Before | Only a long run is an outage | And short pauses count |
|---|---|---|---|
| 70% are refused | 13% | 0 | 0 |
| 80% | 38% | 0 | 0 |
| 90% | 79% | 16% | 15% |
| 70% hang | 27% | 4% | 1% |
| 80% | 62% | 24% | 17% |
| 90% | 94% | 90% | 87% |

With up to 80% refused, 3 of 1,500 runs still passed 60 s. A new holder knew of no send that had been taken, and so let the call outbid its no-op. It now goes by the journal's last raise, and none of 2,000 did.

While sends hang, no endpoint replies for many seconds at a time. That is an outage that shows, so the clock stands, and I left it so.
The price of the change: after an unseen outage of under 20 s, a call that also needs a higher tip has only what is left of its 25 s. If such an outage begins once a call has been skipped for 5 s, its no-op stays on offer for 35 s.

## A raise that tipped its whole cap

Each raise doubled the cap up to half the ceiling, and after that took a tenth more. The eighth reached the ceiling, where an attempt cannot be outbid and so tips all: 50 gwei under a floor of 1.
A call's cap now doubles only up to an eighth of its limit, unless a node has refused it. A node that wants the cap doubled costs such a call one more round.

## A second independent test

An independent tester, a model, ran about 50 cases on real processes: shunned and refused calls, outages, failing sends and miners' floors, plain and guarded, and some on version 5 too. No order ran twice or was answered wrongly.
Each mend has a test that failed first.

| Case | Before | After | Mend |
|---|---|---|---|
| Ten shunned calls, while every block takes urgent orders | 100 s. On a sequencer, for as long as those came, as in version 5. | 40 to 49 s | The clock runs in any block with gas to spare that takes no earlier call of ours. Only the raise waits. |
| The same with 12 s blocks | 82 s, and 70 s for the first | 70 s, and 58 s | The rest is in [bug 33](bug-33-no-trial-of-its-own.md)'s row: a call checked on the same block passes for an earlier one. |
| A large call at its `max_fee`, in blocks that are half full (simulated) | For ever, in a `healthy` lane | Under 60 s | The same |
| Guarded, on eight lanes, with a tip between the ceilings | A sound order had used its four tries in 52 s, and failed | It confirms, after three no-ops | Each carrier had looked like a first try. The ledger now notes its members' tries in it. |
| A carrier that nodes refuse | No-op at 51 s | 26 s | It had also looked like a last try. |
| Sends are refused for over two minutes, or often hang | A call tipped 45 or 50 gwei | Under 1 gwei, in unit tests | A cap that replacements have lifted is not tipped whole, and silence does not double it. |
| Most sends fail | | | [Bug 169](bug-169-most-sends-fail.md) |

**Worse than version 5, and kept.** Under a floor of 20 gwei that no endpoint shows, a call's raises reach only 12.8 gwei, so each lane loses a try. Version 5 paid 50 gwei after 11 s, and lost none.
Under 0.5 or 5 gwei on Base's model it failed two orders, which now confirm.

**The two changes to the judge of gaps.**

- *A tip over the ceiling* is kept. Fees over the ceiling stop the clock, and the old judge already excused a base fee there. A no-op could fill such a gap, but no call could follow it. The tester extended this to carriers whose members have lost a try.
- *A spurned no-op* is kept, and narrowed. In 40000429 the first nonce was mined 66 s after the second was signed, so no sender could have filled that one in time. The old judge would have passed only a line that was cleared while blocks took nothing of ours, which an outage must not cost.
  But the new one counted from the no-op's signature, so it also excused one that was never sent. It now counts only blocks in which a node held it, and one must have left it out at its ceiling.

**Not tried:** go-ethereum or anvil, killed nodes, an upgrade under load, and nodes that want a replacement to pay double.
