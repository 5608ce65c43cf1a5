# Bug 591: elections keep a refused order with `append` alive

**Open.** An independent tester, a model, restarted the leader every 20 s. After 65 s all ten orders were still queued, and all traded once the price moved.

**Cause.** [Bug 299's 30 s](bug-299-steady-source.md) are counted in the leader's memory. The guarantees had listed that among what no sender can do. A second reader, a model, objected that it is a choice, so it is a bug.

**Left to try.** The ledger saves an order's `LastCheck` when it has waited 200 ms for its source. A named cause and the start of the wait could ride on that entry, and a new leader go on from them. Today only its text says that it is this wait, and text must not steer code. The same field would serve [an order's story](version-8.md#planned).

**Test.** `TestOpenBug591ARefusedOrderWithASteadySourceEndsThroughElections` is expected to fail.
