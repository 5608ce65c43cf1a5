# Bug 561: a guarded order with a `max_fee` traded after its last try had failed

**Found** by seed 1358 of `TestGuardedSeeds` at 713c57ee. The checker objected that a carrier was bumped for an order that should not run. My first guess was a judge that counted a revert too soon. The fault was the product's.

**What happened.** A guarded order has a `max_fee`, and its carrier is slow, so the order gives that try up and goes on. The carrier is mined after all, and the call reverts at its head. With no `retry_reverts` left, the order must fail.
But until that block was final, the order could be signed again, and trade. The same held if an outside transaction took the try's nonce, which may be an operator's own version of the order.
The guard still allowed the key only one success. Orders without a `max_fee` and plain orders were not affected.

**Cause.** `judgeTry` took a pointer to the try's seat. It then showed the try on a copy of the order, which shared its list of tries. Showing a try that holds part of a `max_fee` gives it a new seat, so the verdict went to the old one, which nothing reads.
At finality the try was judged again. It held no part by then, so most such orders ended rightly, only later.

**Fix.** From version 8 the verdict is written to the seat that the try has afterwards. Released logs must replay as they did, so **the bug stays until the version is raised.** No other caller of `reseat` keeps its result.

**Why the simulation hardly saw it.** It asked whether an order might run only when a carrier was bumped, and a further try is mostly mined at once. It now asks at every new seat too.
`TestTheVerdictOnATryThatWasGivenUpBarsAnother` has both verdicts, each with and without a `max_fee`. Before the fix the order traded in the two cases that have one. It has not been shown on real processes.
