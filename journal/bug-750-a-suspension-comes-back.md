# Bug 750: a suspension comes back after its lift

**Open. Found by** a soak, with seed 2290417731.

**How it shows.** The request to suspend went to an executor that was paused, and the client repeated it at another. The suspension was lifted 12 s later. The first executor woke 8 s after that, and set it again.
Sixteen orders then waited until the soak ended, under the warning `suspended`. Nothing was signed wrongly.

**Cause.** [The design](suspensions.md) let a delayed request through, since it "only suspends again", and so spared `add` a read that fails while a shard is down. That is safe for funds, and it holds stops that the operator believes released.

| Left to try | Cost |
|---|---|
| The request names the log position that its client last saw, as a lift does | A read first, from each shard that answers |
| The ledger remembers lifted names for a while, and the request carries an ID | A field, and a bound on how long a pause may last |

**Test.** `TestOpenBug750ADelayedRequestDoesNotUndoALift` is expected to fail.
