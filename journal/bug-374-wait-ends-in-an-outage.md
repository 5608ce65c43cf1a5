# Bug 374: viem's wait threw while Kestrel was away

**Found by** an independent tester, a model.

**How it showed.** The executors died just after a send. viem's wait threw 4900 after about four minutes, and the call traded.

**Cause.** A receipt's poll showed an outage as "pending", but the read of the transaction, which viem makes first, did not.

**Fix.** Both reads share that rule.

**Test.** "A sent call's transaction is only not found while Kestrel is away" failed first. The tester's wait now ends with its receipt.

**Why no judge saw it.** The tested outages began after a wait's first read.

**Cost.** In an outage, a script that reads its own transaction gets "not found" in place of an error.
