# Sign no more than blocks take

**The problem.** The scheduler signs about one block's gas ahead. But a block can be full of bytes, or of better bids, with gas to spare. In the simulation, 100 orders on a chain that took two in each 2 s block were all signed at once, and the last waited 100 s on its nonce. No clock can mend that, since no-ops need room too.

**The rule.** `schedule/uptake.go` measures how many calls blocks take while a healthy lane's first call has waited for 8 s. The chain may then have 20 s of that signed and unmined, and at least two blocks. Urgent orders may add as much, and are not bound where blocks are full of gas, since they tip more. Fewer than eight calls begin no queue. A stuck lane's calls are left out, so they use up nobody's place.
A block that takes more raises the measure at once. It is forgotten two minutes after the queue has gone.

| Option | Outcome |
|---|---|
| Measure whenever a block leaves a call out | Not built. Where inclusion takes up to three blocks, a light load would be taken for the chain's limit, and slow the next cascade. |
| A measure from one slow block | Not built. A stuck lane still shows healthy when its second block is applied, so one stuck call would throttle Ethereum. It needs two blocks, so on 12 s blocks a queue must be four blocks long to show. |
| Let urgent orders add half as much | My first rule. On 12 s blocks that was one block's worth, which could never grow: after a queue of normal calls, 12 of 100 stops were signed. |
| Two blocks, whatever they took | I thought that enough. An independent tester, a model, showed that a lane may stay healthy for three blocks. A trickle on another lane was then taken for the chain's limit, and 100 urgent orders went two a block. Most of a sample's calls must now have queued themselves: `TestAStuckLineBesideATrickleIsNoQueue`. |
| Start low and double, as TCP does | Not built. It would cover the first cascade too, but cost every cascade on a roomy chain several blocks. |
| A window for each lane | Not built. Lanes share the blocks, and only the leader sees them all. |

**Tests.** `TestAFullChainQueuesOrdersAndNotNonces` also requires that no room is left unused. `TestRoomThatComesBackIsSoonUsed` bounds the cost.

**Cost.** When room comes back, what is signed grows tenfold in each 2 s block, and only doubles in each 12 s one.

**What is left.** Nothing is known before the first queue, or just after an election. A cascade that meets such a chain unawares still signs a block's gas.
