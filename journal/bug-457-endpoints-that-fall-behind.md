# Bug 457: endpoints that all fall behind stop the count

**Open.** An independent tester, a model, found it on real processes.

**How it shows.** With 12 s blocks, all three endpoints fell two blocks behind, which is within `max_head_age`. They still took every send. Lines of stuck calls were open for 69 and 72 s. One lagging endpoint does no harm.

**Cause.** While the endpoints fall behind, no new head comes. That looks like a stop of the chain, so the count stands still. A lag that is already steady when the calls are signed keeps the 60 s in the simulation.

**Tried, and undone.** I gave that time back to the count when the next head proved to be over a block old. The line was then in time if the lag began at the signing or 13 s after it. It was still late if the lag began after 24 s, since the news then comes after the no-ops were due.
Nodes that catch up after a true outage show old heads too. I did not measure what the rule would cost their lines.

**Left to try.** Go on counting while no head comes, and nodes take sends. A true stop would then cost every signed call its try, which the guarantees rule out.

**Tests.** `TestOpenBug457EndpointsThatBeginToLagLeaveNoGap` is expected to fail, and `TestEndpointsThatAlwaysLagLeaveNoGap` passes. The simulation's judge of gaps sees it.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds only for a lag that begins late.** If no head comes after 24 s, a lag needs every no-op before the next head shows, and a stop forbids them.
The test's lag begins at the signing. There the next head's date shows in time that the chain never stopped, and the rule that was undone kept the 60 s. It could be limited to a time in which nodes answered every send, which a true outage of the nodes is not.
