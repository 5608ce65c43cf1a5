# Bug 56: urgent orders waited for a lane that could not serve them (partly open)

**Found** by two independent testers, which were models. The open parts were known from earlier sweeps.

## Fixed: a reserved lane that cannot pay or sign

In a backlog every other lane counted as wrong for an urgent order. If the reserved lane's balance was too low, or its key was refused, the order waited while hundreds of normal ones passed.

An urgent order now remembers the lanes that could not pay for it, and ranks them and any with `slow_checks` below the rest. Such a slow lane is not reserved either.
`TestAnUrgentOrderLeavesALaneThatCannotPayForIt` and `TestAnUrgentOrderAvoidsALaneThatCannotSign` fail without the fix.
On real processes, with 12 s blocks, the order beside the poor lane was signed after 8 s, where it had been unsigned after 120 s. In the control it was signed at once. It then waits behind its lane's slower orders.
Beside a refused key, five urgent orders waited 2.2 s at most, and in the control 16 ms. Until the lane shows `slow_checks` it still gets them, and their last check blames `max_check_age`.

## Open

- A flood can lift the base fee past the ceiling, and urgent orders then wait until it falls. The brake applies only once the leader has seen an urgent order, and never to the quarter of the target that is always Kestrel's.
  `TestOpenBug56AFloodLeavesRoomUnderTheCeiling` shows it. The attempts are below.
- [Limits in a cascade](limits-in-a-cascade.md) tells of a shunned urgent call that blocks its lane, and other sweeps of urgent orders that wait where a pool keeps fewer than the window. Those seeds were not run again, and have no test of their own.

Two rules were tried in that test's market, after one urgent order. Each cut the quarter to what others leave of the target, once the fee passed seven eighths of the ceiling. Neither was kept.

| The cut applies | Result |
|---|---|
| While our own gas accounts for some of the fee | The fee still passed the ceiling, at block 49. |
| Always | After 100 blocks the fee was at 93% of the ceiling, and still creeping up. Normal orders went at one a block, as they would whenever others hold the fee there. That swaps one stall for another. |

A higher ceiling for urgent orders would need neither rule. It changes the signers' policy, and was not tried.
