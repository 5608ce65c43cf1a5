# Bug 82: cases of real chains, and balancers with a node on a lost fork

**Found** earlier ([real-chains.md](real-chains.md), [simulation.md](simulation.md)). An independent tester, a model, showed the false halt on real processes. It is open, and there was no time to attempt a fix.

**A false halt.** If every endpoint is a load balancer with a node on one lost fork, two can agree on that fork's blocks, and Kestrel takes that for a reorg of a final block.
`TestOpenBug82BalancersWithANodeOnALostForkHaltNothing` shows it. It sends 7 reads in 10 astray, since with 1 in 3 no halt came in three seeds. These are two endpoints that are wrong alike.
A fix would confirm the fork by asking for the old final block by its hash, several times, before halting.

I ran the tester's case once after [bug 24](bug-24-one-endpoint-believed-alone.md). No halt came, and 1,200 of 1,200 orders confirmed. But an endpoint was judged wrong nearly throughout, so orders waited under `endpoints_too_few` until the node was mended.

**Real chains.** Nitro's simulations leave out L1 gas. Monad charges the whole limit. HyperEVM and reth keep few transactions of a sender. A private relay may not take a no-op. None of those clients can be run here, and these have no test.

**Raft's local reply** to an append is still delivered before the write is durable. Votes and acknowledgements are held until it is, in `internal/store/replica/consensus/writes.go`: `hold`, and no failure is known. It has no test of its own either.
