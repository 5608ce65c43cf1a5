# Bug 346: a first cascade can sign more than blocks take in 60 s

**Open.** I found it in the simulation, while [bounding what a full chain signs](uptake.md). It was not run on real processes.

**How it shows.** Blocks take two transactions each, with gas to spare, and no queue has shown that yet. A hundred orders are all signed at once, and the last nonces are open for over 60 s. `TestOpenBug346AFirstCascadeQueuesOrdersAndNotNonces` shows it.
There a no-op takes as much room as a call. On a chain that is full of bytes it takes less, so the orders would more likely lose a try.

**Cause.** The bound rests on a measure, which takes a queue. It is forgotten after two minutes, and at an election.

**Tried.** I started every chain at two calls a block, and let each block raise that for good. The test passed, and three of the few others that I ran failed. On 12 s blocks, 8 orders of a cascade of 100 were signed at once, and that only doubles with each block. So stops on a roomy chain would wait for three more blocks, which is worse. I undid it.

**Why a bound cannot be free.** These blocks take 60 transactions in 60 s, calls or no-ops. So the 61st that is signed is late, whatever follows. Until a block has left one out, this chain shows nothing that a roomy one does not.

**Left to try.** Keep the measure in the ledger, or count bytes in the budget where a preset knows the chain's limit. Either only narrows it.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds only for a chain that narrows after the calls are signed.**
On one that was always narrow, starting low passed the test, and broke no guarantee. It was undone for its delay to stops, which is a choice. Keeping the measure in the ledger would leave only a chain's very first cascade.
