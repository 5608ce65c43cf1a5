# Bug 980: behind distant relays, a line of calls and no-ops took a round trip for each

**Fixed.** An independent tester, a model, found it on real processes.

**How it showed.** Relays and endpoints were 100 ms away. 1,000 orders with `once` were signed, and every second one came to revert. Lanes mined 5 nonces a second, and 96 of the 500 sound orders failed as `delayed`.
With 2,000 orders at 150 ms and the holder killed, nonces stayed open for up to 115 s.

**Cause.** Calls go to a relay and no-ops to the nodes. A send ended at each change between the two, and a lane has one send out. [The design](private-sending.md) noted that round trip, and not that a cascade makes such a line.

**Fix.** A send takes the due slots of both kinds, and leaves in two parts at once. The part with the first slot is the send as before. The other's reply only marks its own slots, and the next send waits for both.
Each transaction still goes the way that `forRelay` says, so no call can reach a node.

Two cases keep the old way. A sequencer takes nonces only in turn, and its window is small. And unless a relay has lately answered this holder for the first slot, the relays may be in an outage, which a node's acknowledgement of a later no-op would hide from the clock.
My first version asked only whether anything of the lane had lately been taken. Each new holder's no-op then renewed that, and a sound order lost its try in an outage.

| Real processes, one run each | Sound orders that got a no-op | Longest wait |
|---|---|---|
| 1,000 at 100 ms | 0 | 14 s |
| 2,000 at 150 ms | 0 | 29 s |
| The same, with the holder killed after 3 s | 0 | 23 s |
| The final code: 1,000 at 100 ms | 0 | 23 s |
| The final code: 2,000 at 150 ms, with the holder killed after 10 s | 0 | 15 s |

**Not built.** Joining the two replies into one: a relay that hangs would then count against a no-op that nodes have taken.

**Cost.** More no-ops reach a node ahead of their turn. It keeps only so many, and the rest are sent again when a block leaves the first out. The simulator's chain is kinder than a real one there, which may not pass on a no-op until the call before it is mined.

**Tests.** `TestALineOfCallsAndNoopsTakesNoRoundTripForEach` had 51 of 400 nonces mined without the fix. `relay_lines_test.go` guards an outage, an election and a change of holder, and does not fail without it.
