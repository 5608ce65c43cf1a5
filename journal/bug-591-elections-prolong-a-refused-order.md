# Bug 591: elections kept a refused order with `append` alive

**Found** by an independent tester, a model, which restarted the leader every 20 s. After 65 s all ten orders were still queued, and all traded once the price moved.

**Cause.** [Bug 299's 30 s](bug-299-steady-source.md) were counted in the leader's memory. The guarantees had listed that among what no sender can do. A second reader, a model, objected that it is a choice, so it is a bug.

**Fix.** The ledger already saves an order's `LastCheck` when it has waited 200 ms for its source. The start of the wait rides on that entry, as `RefusedSince`, and a new leader goes on from it.
Every later delay carries it along. A last check normally stands for 10 s, but one that lacks the start is replaced at once. Otherwise a source that was down at first would hide the refusal from leaders that last under 10 s.

| Option | Result |
|---|---|
| Count from when the order fell due, which is saved already | Not built. An order that had queued for 30 s would get no wait at all. |
| Let the ledger date the first such entry | Not built. A failure is first shown a block later, which on Ethereum makes 42 s of the 30. |
| Save a cause's name beside the time | Not needed. The field is set for this wait alone. |
| **The leader sends the start, on the agreed clock** | Chosen |

**Cost.** At most one more entry for an order whose last check was another delay. A new leader must still see the failure on two blocks and have it confirmed, which takes about two seconds.
The field is saved from version 8, so the bug lasts until a cluster is raised.

**Tests.** `TestARefusedOrderWithASteadySourceEndsThroughElections` was the expected failure. It now replaces the leader every 7 s, on both routes, and wants the end within 35 s.
`TestAnElectionDoesNotShortenTheWaitForTheNextPrice` has the bound from below.
