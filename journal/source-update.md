# A source's update call

This closes [bug 38](bug-38-source-fails-orders.md).

**The problem.** An order past its limit price and a sound order beside a bad source both revert with every answer. Version 5 told them apart by an inquiry: it ran the same bytes on later blocks, and old good bytes with a bit changed.
That missed prices that are always too old or far ahead, a feed that never worked, and frozen adapters behind one URL. Five tests of those stood as expected failures, and two further experiments had been built and undone.

**The rule.** The operator states a call that verifies the bytes. It runs in the same check, with the same bytes. A revert with bytes counts only if that call took them.

| For a source that names none | Verdict |
|---|---|
| Keep the inquiry | It would keep the bug under default settings, and all its code. |
| Refuse the configuration | Version 5 refuses the new table, so no file would serve both builds during an upgrade. |
| Take a condition with the same bytes as the verifier | Not built. A view may decode a price without looking at its age. |
| Count the revert after a few minutes | Not built. An outage of the oracle would then fail every order that was due. |
| **The order waits** | Kept |

**Cost.** Without an update call, an order with a revert of its own stays live until it expires, and runs if its call passes meanwhile. Its last check and `source_failing` say why, and the changelog has the step.
With one, each batch costs one more call for each feed on each endpoint, and an order's own revert no longer waits for the inquiry's 3 s and two blocks.

I first let verified bytes skip the older rule that a failure counts only once the source has moved. I kept that rule for them: an oracle's own update function may take any well-signed price, however old, and then only that rule notices a frozen source.
An update call to an address without code would verify anything, so the lane reads that code as it does for [an order's own contract](stated-calls.md).

**What went.** The inquiry, the leader's memory of good bytes and its search for them after an election, and the scouts that shared one inquiry among stops.
