# Bug 71: no room for a successor, a restarted deadline, and an untrue wait

**Found by** two independent testers, both models.

## The ledger's two faults

| How it showed | Cause | Fix, from version 5 |
|---|---|---|
| A stop with `rearm` got no successor once its chain watched 10,000 trigger calls. | An order gives up its trigger's place when it is signed. | Successors may go to twice the limit, and new orders may not. |
| An order that was revised every hour never expired. | Each revision got a fresh default deadline. | It keeps the one that it had. A revision that drops an expiry or a trigger still gets a whole hour. |

Keeping the place until the order ends would be exact. But an order whose no-op is mined need not be in memory, so a store that restarted would count differently.

**Tests.** `TestASuccessorHasRoomThoughOthersHaveTakenItsTriggersPlace` and `TestARevisionKeepsTheDefaultDeadline`, which failed before the fix.
On processes, both of the testers' cases and their controls passed.

**Cost.** A follower may read up to 20,000 trigger calls for each block.

## The untrue wait

With the base fee at its floor, 20,000 orders whose `max_fee` was just too low showed `waiting_for: check` and an `eta` of now, and were checked every 1.3 s.
The leader predicted that the fee would fall, so it did not set them aside, while lanes go by the head's fee. It now takes the higher of the two, both to set an order aside and to wake it.

`TestAnOrderJustUnderTheFeeIsSetAside` fails without the fix. On real processes the orders now show `fees`, and cost 21 calls a second, as in the control. While the fee falls, such an order is woken a block later than before.
