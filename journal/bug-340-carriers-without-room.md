# Bug 340: a large carrier may find no room on a full chain

**Open.** I found it in the simulation, with new seeds of `TestGuardedMarkets`.

**How it shows.** Blocks hold 960,000 gas, and a cascade fills them. In 4 of 40 runs a lane's first carrier waited until its deadline, and its line got no-ops. In a fifth, a sequencer kept the carriers and the gap passed 60 s. No order was lost in the four.
Before [the wall clock](wall-clock.md), four of those 40 seeds had a line over 60 s.

**Cause.** Not traced in full. [One such run](bug-87-model-chain-runs.md#with-one-clock) had a carrier of nearly half a block, which other lanes' calls kept passing.

**Left to try.** Signing nothing new on a chain while an older carrier has lacked room for some blocks. Or smaller carriers, once one has.

**Test.** `TestOpenBug340ACarrierFindsRoomOnAFullChain` is expected to fail.
