# Bug 168: an order that expires before any block raises the tip

**Found** by the simulation, in seed 60015543 with `-endpoints` ([the sweep](version-6-sweep.md)). **Fixed.**

**How it showed.** A lane paid for six trials' no-ops in 14 s, more than the judge allows. Three orders had each expired within 80 ms of their signing, on a chain with 250 ms blocks.

**Cause.** When an order in a hurry is signed and two blocks then take no call, the offer is multiplied by four. Here no block had left the call out: the very next one mined its no-op, at a tenth more.
A no-op does not end that wait. So each such order costs a higher tip for the next, and a trial or two to bring it down. No order is lost or delayed.

My first guess was that a spike in the endpoints' suggestion had made the old suggestion look like news. A trace of the offer showed that the suggestion never changed.

**Tried, and not kept.** Ignoring calls that have less than a block to live makes the seed and the test pass. But with 12 s blocks, orders that live for 10 s would then never teach a higher tip, and would all be lost under a miners' floor.

**Fix.** The wait ends when the first block after the call mines its no-op. Where blocks are made only for a tip that suits, the call must also have been stopped within a block time.

**Test.** `TestAnOrderThatNoBlockCouldTakeRaisesNoTip` failed first.
