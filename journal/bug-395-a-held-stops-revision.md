# Bug 395: a held order's revision was checked on a block from before it

**Fixed**, from version 7. It was known as a price of [the rule that no check uses such a block](blocks-since-an-order.md#two-faults-of-the-first-version), and had no test.

**How it shows.** A revised order waits for endpoints that lag. The chain changes, and a further revision brings a precondition that the change has made false. The order is signed on a block from before the change.

**Cause.** A held order keeps the time that it waits for, or revisions that outrun the endpoints would hold it for ever.

**Fix, for an order without a trigger.** A revision with other preconditions begins the wait anew. With the same ones, the change came after they were first accepted, which no check can rule out.

**Test.** The last case of `TestNoEndpointHidesAChangeFromBeforeAnOrder` failed before. It was not run on real processes. No judge saw it, because each allows a check any block within `max_head_age`.

**Cost.** An order whose preconditions change faster than the endpoints lag is not signed meanwhile, and may expire.

## Stops

The first version of the rule began a stop's wait anew too, and a trailing stop was unsigned after 30 s.
While revisions come faster than the lag, no block from after the newest is ever at hand. So such a stop is signed on an older block, or never, or its revisions are refused.

**Fix.** A stop's revision with another trigger or other preconditions begins the wait anew. After that has happened once, the leader refuses further ones while the stop is queued and has lately waited for a block.
They get 429 `overloaded`, and nothing is saved. A revision that keeps the conditions, such as a higher `max_fee`, still passes, and so does a cancellation.

| Option | Verdict |
|---|---|
| Answer `too_late` | Not built. That is final for the revision, and the stop may yet go back to rest unsigned. |
| Keep the request waiting in the leader | Not built. It would hold up the other orders of its batch. |
| **Refuse it for now** | Chosen. With prompt endpoints the stop would have been signed by then, so the client loses nothing that it could count on. |

The ledger learns the refusal from the leader's command, so the fix needs version 7. Until then the old rule holds.

**Tests.** `TestNoChangeIsHiddenFromAHeldStopsRevision` was the expected failure, and passes unchanged. In `TestATrailingStopIsSignedSoonAndOnNoBlockFromBeforeItsRevision`, a revision of block 29 was checked on block 24 before the fix.
The simulation's client now repeats this refusal as it does `Overloaded`, and its checker knows the status.

On real processes, both endpoints lagged by six blocks and ten stops got a new trigger every 500 ms. All ten were checked five blocks before their revision, and now none is. They were signed after 2.0 to 3.6 s, where they had been after 1.7 to 2.7 s.

**Cost.** A fired stop that is revised can wait out the lag once more. No call and no gas is added.
