# Bug 346: a first cascade can sign more than blocks take in 60 s

**Open.** I found it in the simulation, while [bounding what a full chain signs](uptake.md). It was not run on real processes.

**How it shows.** Blocks take two transactions each, with gas to spare, and no queue has shown that yet. A hundred orders are all signed at once, and the last nonces are open for over 60 s. `TestOpenBug346AFirstCascadeQueuesOrdersAndNotNonces` shows it.
There a no-op takes as much room as a call. On a chain that is full of bytes it takes less, so the orders would more likely lose a try.

**Cause.** The bound rests on a measure, which takes a queue. It is forgotten after two minutes, and at an election.

**Left to try.** Keep the measure in the ledger, or count bytes in the budget where a preset knows the chain's limit. Starting every cascade low would slow all those on roomy chains.
