# Bug 274: a flag that was given twice lost its first value

**Found** by an independent tester, a model. `kestrel cancel --prefix A --prefix B` exited 0 and cancelled only B, so A's stop traded. `token add --prefix` and `submit --key` did the like.

**Cause.** The parser keeps the last value of a flag that takes one, while other flags of the same commands may be repeated.

**Fix.** Every command refuses a second value for such a flag, before it does anything.

**Test.** `TestAnOperatorGrantsNoRightByAccident`. The tester's case and its control pass.

**Why no judge saw it.** No test repeated a flag.

**Cost.** A script can no longer override a flag by giving it again.
