# Bug 56: urgent orders waited for a lane that could not serve them (partly open)

**Found** by two independent testers, which were models. The open parts were known from earlier sweeps.

## Fixed: a reserved lane that cannot pay or sign

In a backlog every other lane counted as wrong for an urgent order. If the reserved lane's balance was too low, or its key was refused, the order waited while hundreds of normal ones passed.

An urgent order now remembers the lanes that could not pay for it, and ranks them and any with `slow_checks` below the rest. Such a slow lane is not reserved either.
`TestAnUrgentOrderLeavesALaneThatCannotPayForIt` and `TestAnUrgentOrderAvoidsALaneThatCannotSign` fail without the fix.
On real processes, with 12 s blocks, the order beside the poor lane was signed after 8 s, where it had been unsigned after 120 s. In the control it was signed at once. It then waits behind its lane's slower orders.

## Open

- A flood can lift the base fee past the ceiling, and urgent orders then wait until it falls. The brake applies only once the leader has seen an urgent order, and never to the quarter of the target that is always Kestrel's.
  `TestOpenBug56AFloodLeavesRoomUnderTheCeiling` shows it. No fix has been tried. Stopping that quarter near the ceiling would also starve normal orders when others hold the fee there.
- [Limits in a cascade](limits-in-a-cascade.md) tells of a shunned urgent call that blocks its lane, and other sweeps of urgent orders that wait where a pool keeps fewer than the window. Those seeds were not run again, and have no test of their own.
