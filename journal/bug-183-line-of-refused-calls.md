# Bug 183: a line of refused calls outlasted 60 s on slow blocks

**The problem.** Endpoints refuse ten calls of a lane in unknown words, on a chain with 12 s blocks. The first no-op was mined at 48 s, and the other nine were signed only at 60 s.
A test of [private sending](private-sending.md) found it. It looked like a fault of the relays, but failed in the same way without them.

**The cause.** A block counts against a refused call only if the endpoints have just answered a test send. The lane made those only while its *first* slot went unanswered.
So none was made while the no-op waited, and the block that mined it did not count for the next call. The lane also took itself for cut off, and moved to another holder.

**The rule.** The test sends go on while a no-op waits and the slot behind it is unanswered. That costs one send a second. See `TestALineOfRefusedCallsIsClearedInTime`.
