# Bug 325: `guard call` exited 1 for a payment that it had made

**Found by** an independent tester, a model.

**How it showed.** With one endpoint of two down, `kestrel guard call --value 1ether` paid, and exited 1. A script that retries failures paid twice.

**Cause.** Bug 239's fix lets the command send with one working endpoint, and demands two to confirm. No error after the send was marked as an unknown outcome. One endpoint's revert also counted as a failure.

**Fix.** Once a transaction has left, only two endpoints that show its revert give status 1. All else short of success gives 2, with the hash and the advice to look it up before a repeat.
Refusing to send with one endpoint would have kept a stolen key listed.

**Test.** `TestOneBadEndpointNeitherStopsATransactionNorDecidesItsOutcome` checks each exit status. The tester's script now pays once, and sees status 2.

**Why no judge saw it.** Tests of `guard` told only success from failure.

**Cost.** A send that every endpoint refuses now waits out `--timeout`, since a refusal does not prove that nobody has it.
