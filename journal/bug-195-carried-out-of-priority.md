# Bugs 195 and 197: guarded orders are carried out of priority

## 195: a member that needs another check (fixed)

Seed 1522 of `TestGuardedSeeds` at dccc26a2 carried a low order before a normal one. Members ahead of the normal one burnt all of the simulation's gas, in one check after another, so it was not reached.
The batch's next carrier passed, and took the lane's last room. A member that needs [a second gas trial](judging-carriers.md) loses its place in the same way.

The lane now leaves the batch's lower priorities unsigned when a member was not reached, which throws away their checks. Second gas trials are common, and a stream of them would starve the lower priorities.
So those hold them back only when the batch would fill the lane's window. Other lanes still sign lower priorities meanwhile, as they do beside any order that is being checked.
`TestAMemberThatNeedsAnotherCheckKeepsItsPlace` failed before.

## 197: an order that rides alone (fixed)

My first guess for that seed was the order of a batch's carriers. The guess was wrong, but the fault was real. A batch was sorted by class before priority, so an urgent order that rides alone, as one with `once` does, came behind every shared carrier.
A lane with room for one carrier signed the low orders, and returned the urgent one.

Priority now comes before class. Orders that others' changes keep setting back still go first. A batch with several priorities and classes can take a carrier more for each.
`TestAnUrgentOrderThatRidesAloneGoesBeforeALowCarrier` failed before.
