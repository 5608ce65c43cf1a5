# Bug 238: revisions let one token take all of a chain's room for triggers

**Found** by an independent tester, a model. A token rested 1,700 stops on one trigger call, and revised each to a call of its own. Every other token's stop then got 429.

**Cause.** The ledger dropped the leader's refusal for any revision that was no larger, so that a full store would let a stop trail. Size is only one of three kinds of room. A search found two more faults: a due order could be revised into a resting one past `max_waiting`, and a full chain refused a revision that only swapped its own call for another.

**Fix,** from version 7. `ledger/room.go` counts what a submission adds to the order that it replaces: bytes, a distinct trigger call, or a place among the waiting. Submissions and replays share it. The leader cannot decide this, since the order that a revision replaces may be in a proposal that it has not applied.

A revision from resting to due is not limited. It is what a stop's firing does, and it goes on counting against `max_waiting`.

**Tests.** `TestARevisionNeedsTheRoomThatItAdds` and `TestARevisionCannotRestPastTheLimit` failed before. The tester's case and its control pass on real processes.

**Why no judge saw it.** The tests of each limit sent only new orders.

**Cost.** A token that has its share of the room now gets 429 for a revision that needs more. A stop that trails by its threshold is never refused.
