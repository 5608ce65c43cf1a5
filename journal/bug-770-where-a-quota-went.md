# Bug 770: the plain soak fell behind its quotas

**Found** by [the soak](soak.md#suspensions-and-the-move-between-guards). With gas limits, the chain whose quotas are learnt signed 78 orders a second for 90 offered. **Fixed** in version 8.

## How it was traced

A throwaway build logged each request with its caller, each round of the leader's pools, each batch and each verdict. Runs were the soak's first two minutes, with its seed and its faults, on four cores of a busy machine.
Three providers give 30,000 units a second. In a backlog, just after a restore, they went so:

| Units a second | | |
|---|---|---|
| Checks | 13,500 | 108 orders were checked for 83 signed. A check's heads, canaries and shared conditions take about 290. |
| Sends and repairs | 5,500 | |
| Following | 4,900 | Receipts are 4,000. Picking ours would cost as much, at 21 a block. |
| Sweeps | 1,600 | Mostly the cross-checks of orders that revert, from each address |
| Polls and tests | 1,300 | |

My guess had been that quota went unused. But 93% was used, and there was no one cause.

## The causes

1. **Each election raised a learnt limit.** A new leader took the last *budget* for the limit that had been found. A budget grows past that, and an endpoint that gets only half of the checks is seldom refused enough to be measured again. Within two minutes one stood at 70 million units. Every check then chose it, it refused them, and the leader paced nothing. An election during a cut lowered the limit by 30% instead.
   A leader now passes on what was found. A limit that it inherits, and that is over three times what gets through, is measured again at the first refusals, since version 7 still passes on its budget.
2. **A sweep that waited for its own budget made the endpoint late.** Behind a quota, sweeps always wait. The endpoint was then polled and tested, and with two late a check asked all three. That wait no longer counts in its time. Following's still does, since that is how an endpoint in a brown-out is left out.
3. **The third endpoint's credit was lost.** A check puts two endpoints in debt for seconds, and an executor could save only a second's worth on the third. In the core's rig it spent 85% of its shares. It may now save one check's worth more while it waits.
4. **The leader charged the quotas for batches that came back unchecked.** All of an executor's lanes offer its one credit, so about half do.
5. **One order that went alone ended a lane's backlog,** and its next batch was cut to two or three.
6. **Plain stops were checked one by one after a rebound.** The longer the queue, the more of them find their trigger false, so a backlog fed itself. They now [go back to rest together](one-members-trouble.md#a-rebound), as guarded ones do.
7. **One low measurement could hold an endpoint a quarter under its quota** for 40 s, while it waited for its turn to be probed. A limit that was just kept to now falls by a tenth at most, unless the flow has fallen by a third.

No call of a check, a send or a cross-check was dropped or shared.

## What they gained

Orders signed a second at `--rate 300 --gas-limits`, which always leaves a backlog, from the 20th second to the 120th. One run each, and equal runs differ by about a twentieth. The changes were not timed one by one on processes.

| | Quotas learnt | Quotas stated |
|---|---|---|
| Before | 85 | 110 |
| With 1 and 3 to 7 | 107 | 123 |
| And only 96% of a stated quota handed out | 101 | 116 |
| And 2, and a new leader begins at the limit, not a tenth under it | 113 | 123 |

`R1` with 2,500 orders rose from 0.58 of the allowed rate to 0.61 with 1, 3, 4, 5 and 7, in one run each. Its calls stayed at 15.

**The cost.** Stated quotas are now spent more fully, and refuse more after a stall: about 4% of the calls in these runs, where it was 2%.

## The whole soak

It ran once for 30 minutes with `--gas-limits` and its old seed, from 713c57ee, on the tracing build of these changes. Other scripts shared its four cores for about half of that. It had 348,140 orders and 467 faults.
**No order was left waiting.** The longest wait unsigned was 23 s where quotas are learnt, from 185 s, and 31 s where they are stated. The audit passed. **The judge still failed it,** on two other counts:

- One of the soak's own suspensions covered no order yet, and was refused by a rule that had just come. That gave three findings. The soak now says that its suspensions are for orders to come.
- One try ended as `unincludable`, which the judge called untrue. Its call was signed behind two that got no-ops, and miners began to shun it 8 s later. Its no-op came 27.7 s after its signature, 21.9 s after it stood first, and 19.7 s into the fault. The judge asks for 23 s of the fault itself.
  The call was shunned, so the reason looks true, and the order ran on its next try. Whether that no-op was early was not settled, and the judge was not changed.

## What lost

| Tried | Why not |
|---|---|
| 96% of a stated quota, to leave room for lumps | It had no fewer refusals. |
| Level off a waiting endpoint's flow, in place of its budget | A flow swings by a third within seconds in the package's model, and two endpoints were probed at once. |
| Spare a fired stop its [round of all addresses](bug-37-few-keepers.md) | Not built. It takes up to 17 checks a second here, but none once 128 orders wait, so it holds up no backlog. |

Version 7 was not traced. By reading it has causes 1 to 6 too, and passed since its load had no watch and no blocked stops. Those take about 2,500 units a second.

**A test changed.** `TestOnlyOneEndpointIsProbedAtATime` ends by requiring that each limit has grown. It read the budget at one instant, and one endpoint was then easing after its turn. It now reads the limit without that easing.
