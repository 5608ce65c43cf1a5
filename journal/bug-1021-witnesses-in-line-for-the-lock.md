# Bug 1021: beside a large book, a new leader resigned just after its election

**Found by** a run on separate machines, with a million resting stops and 80,000 queued, on a host that withheld half of its cores. **Fixed.**

**How it showed.** The leader's region was lost. The next leader resigned as stalled after 0.74 s, and a third led from 1.65 s.

**Cause.** Every executor and signer testifies to a new leader at once. Each of those messages took the store's lock in a goroutine of its own, and then made a whole step.
While a term begins, a step [reviews 1,024 queued orders](bug-832-a-new-leader-and-a-long-queue.md), and one with a tick also walks 20,000 of the book. The first entries waited in line behind 27 such steps, and that wait counts as a stall.
The profile shows it: 0.41 s of the leader's 0.57 s of steps ran for witnesses, and applying took 0.14 s. Bug 832 had mended the same mistake for the timer alone.

**Fix.** An attestation is still judged before its connection's next message is read. The step is left to the one goroutine that reads the inbox, and so are those after a peer has come or gone, as a whole region's do together.

**Cost.** Such a step waits for that goroutine to wake.

**Test.** `TestANewLeadersWitnessesShareOneStepOfItsReview`. The run on separate machines was not repeated for this.
