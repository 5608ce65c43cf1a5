# Bug 19: a removed token's open requests went on

**Found by** an independent tester, a model.

**How it showed.** An order whose body came 15 s after the removal traded, and a long poll returned a transaction 30 s after it.

**Cause.** A request was authorized once, before its body was read.

**Fix.** A request keeps a check that its token is still what it was. That runs when the body is whole, before every write of an order or a setting, after each hold of a wait, and before each part of a stream. A long cancellation by prefix had the same fault.

**Tests.** `TestABodyThatArrivesAfterItsTokenIsRemovedSavesNothing`, `TestAWaitEndsWithItsToken` and `TestACancellationByPrefixEndsWithItsToken`. All failed first.

**On real processes.** Both requests got 401, as in the control.

**Cost.** One more hash for each check. A request that is already with a store is finished.
