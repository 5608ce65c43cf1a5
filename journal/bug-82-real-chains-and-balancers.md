# Bug 82: cases of real chains, and balancers with a node on a lost fork

**Found** earlier ([real-chains.md](real-chains.md), [simulation.md](simulation.md)). An independent tester, a model, showed the false halt on real processes.

**A false halt.** If every endpoint is a load balancer with a node on one lost fork, two can agree on that fork's blocks, and Kestrel takes that for a reorg of a final block.
`TestOpenBug82BalancersWithANodeOnALostForkHaltNothing` shows it. It sends 7 reads in 10 astray, since with 1 in 3 no halt came in three seeds. These are two endpoints that are wrong alike.
A fix would confirm the fork by asking for the old final block by its hash, several times, before halting. That has not been tried. It would leave the wait, and delay a true halt beside an endpoint that lags.

I ran the tester's case once after [bug 24](bug-24-one-endpoint-believed-alone.md). No halt came, and 1,200 of 1,200 orders confirmed. But an endpoint was judged wrong nearly throughout, so orders waited under `endpoints_too_few` until the node was mended.

**A fix that failed.** I left out an endpoint's block if the hash-linked headers up to its own head showed another at that height. The open test, which by then failed with a stall and no halt, passed with that.
With heads going astray too, it halted within 6 s. On real processes, with 7 in 10 reads by number astray on both endpoints, the chain halted in 3 of 171 samples, and in 0 of 173 without the change. That is one run of each.
My guess is that the repeated reads gave the two more chances to agree on the fork, wherever a header had been missed. With all reads astray, orders waited about a minute either way. It was not kept.

**Raft's local reply** to an append is still delivered before the write is durable. Votes and acknowledgements are held until it is, in `internal/store/replica/consensus/writes.go`: `hold`, and no failure is known. It has no test of its own.

## What is left

- **A halt without cause** behind such balancers: *tried and failed*, as above. Asking for the old final block by its hash was *not tried*.
- **The wait** behind them: *no fix is possible* where most reads go astray. Two endpoints then agree on each fork in turn, and either may be the chain. Ending orders on one would be a guess.
- **Real chains:** *not tried.* Nitro's simulations leave out L1 gas. Monad charges the whole limit. HyperEVM and reth keep few transactions of a sender. A private relay may not take a no-op. None of those clients was run, and these have no test.

## From version 6

Two endpoints that are wrong alike lie outside the fault model, so the balancers stand in the [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong). The clients that were never run are among the README's limits.

`TestOpenBug82BalancersWithANodeOnALostForkHaltNothing` was removed, since it asked for what is not promised. Commit 36cc57e9 has it.

## Open again

Stating a fault in the manual does not fix it. So that test is back, and the bug is a known issue again. See [the judges without their excuses](judges-without-excuses.md#tests-that-came-back).
