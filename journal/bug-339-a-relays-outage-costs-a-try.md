# Bug 339: a relay's outage can still cost a sound order its try

**Open.** A rerun of [bug 233](bug-233-acknowledged-after-refusal.md)'s case on real processes found it. No fix has been tried.

**How it showed.** For 35 s, a relay refused new bytes and acknowledged their repeats. Two of four orders with `once` got a no-op after 25 s, did not outbid it, and failed as `delayed`. One of three more runs did the same.

**A first guess.** Build 23cca879 passed three runs of three, so the [wall clock](wall-clock.md) and [bug 332](bug-332-flaky-relays.md)'s fix were suspected. But that build ended orders as `delayed` in five runs of seven on an overloaded machine. The fault also showed in one run of two without the condition that bug 332 added to `Lane.vet`. So it is older than both. These runs are too few to say whether they made it likelier.
Under that overload, all four orders were still `sent` at the end of one old run, and of four in seven of the new code with added logging. That is not explained.

**Likely cause.** Only an executor's memory holds which bytes a relay has refused, and a lane whose sends fail moves to another executor. That one takes the acknowledgement of a repeat for a real one, so it sees no outage and lets the no-op go to the nodes. No trace of a real run has confirmed this.

**Test.** `TestOpenBug339ARelaysOutageCostsNoTryThroughAFailover` kills the holder 18 s into the outage, and the order fails in the same words. Every second from 6 to 25 fails, on 23cca879 too. Without the kill, 36 variants pass. Bug 233's test has no kill, and so missed it.

**Left to try.** Save the refusal with the lane's clock. Or have a new holder believe a relay's acknowledgement only of bytes that it was the first to send.
