# Bug 240: an empty disk, a restore or a new key renewed the treasury's daily cap

**Found** by an independent tester, a model. With a higher cap in the stores' files than in the signers', each restart of a signer on an empty directory paid a whole cap more. The tester read the other two ways in the manual and the code.

**Cause.** A signer took its own book for complete. After a restore the leader learnt of lost payments only from signers. And the book was kept for each key.

**Fix.** One rule: a signer signs a treasury's new nonce only once it has been told what every earlier one paid. The leader sends that nonce with its book, as soon as a top-up is journaled or a signer connects. That covers an empty disk, an old one, a signer that was cut off, and two signers that are asked in turn.
The leader reads a lost history's payments from the transactions that the recovery found. Payments of a key that is no longer a treasury count against the present ones.

Waiting for a first exchange after each start would have passed the tester's case, and left the last two. My first form told the signers at the leader's next review, up to 250 ms later. A second top-up was then declined, its lane backed off, and a key fell under its mark in `TestATopUpDoesNotWaitBehindTheQueueThatItPaysFor`.

**Tests.** `TestASignerCatchesUpBeforeItPays`, `TestNoTransferIsSignedBeforeTheEarlierOnesAreKnown` and `TestANewTreasuryKeyDoesNotRenewTheCap`. The tester's case and its control pass on real processes.

**Why no judge saw it.** The simulation allowed one cap for each signer after any rollback, and its story of lost disks also killed the leader, whose successor sent the book at once. It now allows one cap, always.

**Cost.** One more message to each signer for each top-up. A lost payment that no signer remembers counts for a day from the recovery. With several shards, a replaced key's payments count against each. Beside a leader of version 6, a signer waits only for its first message.
