# Sound orders behind calls that lapse in a reorg

**Problem.** A reorg forgets signed calls, and a fifth of them have preconditions that have since turned false. Each of those needs a no-op before anything behind it can run. Sound orders were measured from outside to wait 11 to 123 s. The target is 2.2 s.

**The target is missed.** The change that gained most, a test of the earlier calls of a tag, [was a weaker check, and is undone](bug-1000-an-exit-loses-its-entry.md). [What is left](#without-the-test-of-earlier-calls) gains less.

That load's script was not to be had, so the case `lapse` rebuilds it from its description, on the three default chains. Its clock is a price that is set at the start of each block.
The figure is the p99 of the sound orders' ready wait. Unless it says otherwise, a figure is one run on four cores of a shared, busy machine.

At half the rate, 70a418de took 29.5 s. That was all on 9003, whose blocks take 1 s and hold a transaction back for up to three. The two chains with 250 ms blocks took 2.1 s.

## The least that it could be

A failed check counts once it has failed again on a later block. Calls that were signed just before the reorg lapse in the second after it, so the last no-op can be due two blocks on. That is 2 s on 9003, and the lane's whole line must be checked and sent meanwhile.
The second reorg undoes the blocks that mined the first one's transactions too. So 9003 has about 14,000 to check and send again, which is three full blocks.

## What the wait consisted of

Each lane logged its slots' states every 80 ms.

| Cause | Seen as |
|---|---|
| A call that fails waits for every unmined earlier call of its tag ([bug 43](bug-43-held-by-another-order.md)). Those stand in other lanes, behind calls that wait in the same way. | Lapsed calls went one block's worth at a time, and each such layer took two checks and an inclusion. |
| A lane took new orders whenever its line moved. They stood behind hundreds of unsent calls, outlasted their checks, and a fifth lapsed. | A further block lost for each such batch, long after the reorg |
| The pool kept 64 calls behind the gap and dropped the rest. The lane found that out only once the gap was filled. | One more round of lapses |
| A hang cut the window to as little as 8, and rechecks covered only the window. Half of a send that hung was repeated, and mostly hung again. Back-offs grew though the pending nonce moved. | About 500 calls a second for each lane, where it is now about 1,000 |

I had expected no-ops to be signed a few at a time. They already went 256 at once.

## The wait for a tag

| Option | |
|---|---|
| Give the no-op at once, and let the order try again | Not built. An exit that only needs its entry would wait for finality, or fail if it has `once`. |
| Wait only for calls that had been mined before its check | Not built. It takes out only the layers that one inclusion spans. |
| Run the earlier calls, and see whether the check then passes | Not built. Only some of them may be mined. A lapsed sale could hide that the purchase after it mends the check. |
| Run them, and see whether the failure changes at all | Built in a2f0bd2e, and undone. The rest of this section describes it. |

The holder asks the leader for the earlier calls. One `eth_simulateV1` runs what failed, and runs it again after each of them. The failure stops waiting only if two endpoints show that every earlier call succeeds, and that the failure's result is the same to the byte throughout.
That holds for that one precondition, or for the call, until a reorg reopens another slot. The failure must still repeat on a later block, as any other does. Nothing changes in the ledger.

A call waits as before if:

- An earlier call changes what it reads, or reverts in the simulation. The test is repeated once there are fewer.
- It has over 256 earlier calls, or they need more gas than a node gives a simulation.
- It has `append`, or the condition that failed has that or deploys its own code.
- Fewer than two endpoints serve `eth_simulateV1`, or its holder or its leader is of version 8.

**Cost.** One simulation on two endpoints for each failing call that is behind, and one a second while none is answered.

## What each change gained

The full size ran on a machine of 32 cores, two runs side by side, three times. Its processors were kept waiting for 170 to 380 s in each pair of 44 s, so it was not quiet.

| Each row adds to the last | Half the rate, 16 keys | Full size | Full size, the two quick chains |
|---|---|---|---|
| 70a418de | 29.5 s | Not run | |
| The test of earlier calls | 7.0, 8.9 s | 7.7, 8.5, 8.8, 9.5, 10.7, 11.3 s | 1.7 to 6.6 s |
| No new orders behind a call that needs its recheck; the calls behind the gap go again too | | 4.9, 5.7, 5.8, 6.0, 6.6, 7.5 s | 0.5 to 2.3 s |
| All the changes | 8.1 s, with the machine's load at about 60 | Not run | |

The rest ran on 9003 alone, with 4 keys and 250 orders a second. That is the same load for each lane, and four cores carry it.

| | Seed 2 | Seed 3 | Seeds 11 and 12, with the machine's load at about 80 |
|---|---|---|---|
| As in the last row above | 4.0 s | 3.7 s | |
| Rechecks run ahead of the window | 2.8 s | 3.8 s | |
| A read of the pending nonce follows a large send that hangs, and one that has moved ends the back-off | 1.9 s | 3.1, 2.3 s | |
| **No new orders while any attempt that is older than `max_check_age` is unsent** | 1.7, 1.7 s | 1.7, 1.7 s | 6.6, 2.3 s |
| Only the test of earlier calls and that last rule | 2.8 s | 2.5 s | 7.0, 2.5 s |

The first rule for new orders let 100 in at a moment when 400 calls were checked but unsent. In the lane's test rig, where a check costs no time, the changes to sends gain only 5%.

## Guarded orders, and quotas

Guarded orders never had this wait, since the guard skips a lapsed member: 259 ms before, and 263 ms now, at a quarter of the rate.

Behind quotas nothing was gained. The part `rented` has 30 orders a second on each chain, 70 ms round trips and 10,000 units a second. The quick chains take 0.5 to 0.7 s in both builds.

| On 9003 alone, seeds 5 to 7 | |
|---|---|
| 70a418de | 11.0, 8.9, 8.5 s |
| Version 9 before these changes | 11.7, 9.5, 9.7 s |
| The test of earlier calls and the rule for new orders | 10.6, 13.0, 8.0 s |
| All the changes, with the calls behind the gap always sent again | 10.8, 11.1, 11.2 s |
| All the changes | 10.2, 11.7, 9.5 s |

With all three chains, one run took 6.8 s on 70a418de and 9.2 s with all the changes. So the calls behind the gap now go again early only where the quota has room to spare.
In the lanes that were traced, no call waited for its tag. Their rechecks ran into the quota, and the follower fell two blocks behind. After the lines were out, no new order was signed for 3 s more. Why was not traced.

## Other cases

Each ran once at 500 orders a second, beside the build from before. T4's p99 was 148 ms against 190, at the same calls. T7's was 284 ms against 232, at 12.0 calls an order against 10.9.
Those calls are probably the early rechecks and resends behind a gap (a45e9455), which are wasted where the pool had kept the calls. They also [failed sound orders](bug-1001-a-pooled-exit-is-rechecked.md), and are undone.

## Without the test of earlier calls

Every figure above but those of 70a418de, and of version 9 before these changes, has that test. These have only the other changes, still with the early resends: `--rate 750 --keys 4 --shape small`, in turn, with the machine's load at about 55.

| Seeds 2 and 3 | 9003 | The two quick chains |
|---|---|---|
| daa4a8d3 | 25.8, 22.8 s | 0.2 to 0.6 s |
| Now | 15.0, 20.4 s | 0.1 to 0.3 s |

## What stands in the way

**A call that fails must wait for the earlier calls of its tag,** since only their mining shows whether they mend it. After a reorg those waits form a chain across the lanes, and each link takes two checks and an inclusion: three to five of 9003's blocks.
With the wait cut out, the same load for each lane took 1.7 s. So the wait is nearly all of the miss. Guarded orders do not have it.
A client could declare that a precondition depends on no other order, but that is a new field. A no-op at once, with a new try, would fail orders with `once`.

Behind that lie the rechecks. In a trace at full size on four cores, checks of 256 calls took 0.3 to 1 s, and a call is checked up to three times on two endpoints, since its check goes out of date with each block.

**Tests.** Those in `internal/executor/lane/arrears_test.go` fail without their changes.
