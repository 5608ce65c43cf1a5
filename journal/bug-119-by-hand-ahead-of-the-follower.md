# Bug 119: a stop that fired while the follower caught up repeated a call that was sent by hand

**Found** while mending [bug 105](bug-105-call-from-another-shard.md), by running a tester's case on one shard. The last release does not have it.

**How it showed.** The executors were down for 2,000 blocks. Near the end, a stop's call was sent by hand from one signer address. Once they were back, another lane signed the stop, and it traded twice in both runs.

**Cause.** From version 5 a follower that is far behind reads triggers at the head, so that stops need not wait for it. The block that would have held the order was still ahead.

**Fix.** With those triggers it reads the signers' nonces. If one is past its lane's journal, or cannot be read, no order of that chain is handed out until the blocks explain it. Its lanes show `reconciling` meanwhile.

**Test.** `TestACallSentByHandDuringAnOutageHoldsItsOrder`, on real processes, failed before the fix.

**Cost.** One call for each signer, once a second, while a follower is far behind.

[Bug 105](bug-105-call-from-another-shard.md#waiting-only-for-nonces-that-nobody-explains) has since replaced this with one rule for any number of shards, and lists what is left.
