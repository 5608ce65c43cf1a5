# Bug 220: `--wait failed` exited 0 for an order that had traded

**Found by** an independent tester, a model.

**How it showed.** `kestrel cancel K && kestrel order K --wait failed && kestrel submit --key K2 …` traded twice when the cancellation came too late.

**Cause.** A wait ends with its order, and only a failure counted as an error. The reverse mistake was there too: a timeout or an unknown submission exited 1, as a failure does, so no script could tell when to replace an order.

**Fix.** A wait exits 0 only in the state that it asked for, 1 if the order will never reach it, and 2 if that is not known. A write with an unknown outcome exits 2 as well. That is also the status of a Go program that crashes, which is just as unknown.
An order that is `undone`, or failed as `nonce_taken`, counts as unknown. A wait for `failed` follows a successor. A wait by a shared carrier's hash, which took its first member for the whole, asks for a key.

**Test.** `TestAWaitsExitStatusSaysOnlyWhatIsKnown`, where 16 of 26 cases failed first. The tester's case and its control each give one fill.

**Why no judge saw it.** No test waited for `failed`, or told one status that is not zero from another.

**Cost.** A script that tests for exactly 1 must also expect 2.

## Other errors still exited 1

The tester of this fix, a model, got status 1 for an order that traded: from a repeat that reached no executor, from logs that could not be read, and from output to a full disk. 1 was still the default.
With `--wait`, only an end that was seen now gives 1. So a refused submission gives 2, since an earlier run may have saved its key. `TestAWaitExitsOneOnlyForAnEndThatItSaw` failed first, and the three cases now exit 2.
