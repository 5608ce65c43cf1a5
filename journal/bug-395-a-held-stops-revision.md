# Bug 395: a held order's revision was checked on a block from before it

**Partly open.** It was known as a price of [the rule that no check uses such a block](blocks-since-an-order.md#two-faults-of-the-first-version), and had no test.

**How it shows.** A revised order waits for endpoints that lag. The chain changes, and a further revision brings a precondition that the change has made false. The order is signed on a block from before the change.

**Cause.** A held order keeps the time that it waits for, or revisions that outrun the endpoints would hold it for ever.

**Fix, for an order without a trigger.** A revision with other preconditions begins the wait anew. With the same ones, the change came after they were first accepted, which no check can rule out.

**Test.** The last case of `TestNoEndpointHidesAChangeFromBeforeAnOrder` failed before. It was not run on real processes. No judge saw it, because each allows a check any block within `max_head_age`.

**Cost.** An order whose preconditions change faster than the endpoints lag is not signed meanwhile, and may expire.

## Stops

This part is **open**, as `TestOpenBug395NoChangeIsHiddenFromAHeldStopsRevision` shows. The first version of the rule began a stop's wait anew too, and a trailing stop was unsigned after 30 s.
While revisions come faster than the lag, no block from after the newest is ever at hand. So such a stop is signed on an older block, or never, or its revisions are refused.
The last is left to try: answer `too_late` once a fired stop has been held, as if it were signed.
