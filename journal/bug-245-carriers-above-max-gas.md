# Bug 245: signers signed carriers above `max_gas`

**Found** by an independent tester, a model. With `max_gas = 2000000`, carriers had 2,915,658 gas. The manual gives that setting for chains with two sizes of block, and a lane stuck when small ones came.

**Cause.** A carrier had a limit of its own, the larger of `max_gas` and 16,777,216.

**Fix.** That limit is deleted. Signers and lanes hold a carrier, with its mark, to `max_gas`. The leader cuts batches to fit it, and the API refuses a `gas_limit` that leaves no room for the guard's own work.

**Tests.** `TestNoCarrierHasMoreThanMaxGas` failed first. The signer's own test took a carrier of four times `max_gas` for sound, which is why nothing saw it. It now refuses one gas over. The tester's case passes.

**Cost.** None by default. A lower `max_gas` gives smaller carriers, and an eighth of it bounds the gas of a condition or update call that states none.
