# Bug 324: after a move, signers refused to bump a signed carrier

**Found** by an independent tester, a model. A contract left the guard, or the guard was replaced, while carriers were unmined. Miners then wanted a higher tip. Lanes were blocked for 25 s, and orders with `once` or a `rearm` of 0 failed as `policy`.

**Cause.** The manual says that a signed try finishes on its old route, but signers judged each bump by the present one.

**Fix.** A carrier's bump comes with the signature that it replaces. If that shows the key's own signature of the same bytes for the same nonce, the signer leaves the route out of its verdict. Each member must still be allowed, and the ceilings hold.

**Options.** Ignoring the route for anything called a bump would let an executor have a call to any address signed. A signer's memory of former guards would not outlast its restart. A no-op with the reason `delayed` would still end an order with `once`. None of these was built.

**Tests.** `TestOnlyTheKeysOwnCarrierIsBumpedOnAFormerRoute` fails without the fix, and holds the proof's limits. The simulation's signatures are fakes, so it only demands that each such bump brings one. The tester's case passes on real processes.

**Why no judge saw it.** The stories moved only unsigned orders.

**Cost.** About 100 bytes more in each request to bump a carrier.
