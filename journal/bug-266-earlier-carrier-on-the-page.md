# Bug 266: the page showed a stuck carrier as confirmed

**Found by** an independent tester, a model.

**How it showed.** The hash of an earlier carrier, or a stuck lane's link, opened on "confirmed, succeeded", with another transaction's nonce and block.

**Cause.** A lookup by hash answers with an order, and the page drew that order's newest try whichever one the hash belonged to. The same held for a plain order's void try.

**Fix.** Unless the hash is of the current try, the page draws only its own try, and links to the order.

**Test.** "a try on a stuck lane shows that it can still run" now lets the order confirm elsewhere, and opens both the hash and the lane's link. It failed first. That is the tester's case, on real processes.

**Why no judge saw it.** The page's tests looked up only the hash that had run.

**Cost.** None.

`kestrel order --tx` had the same fault. Its table now says first that the hash is an earlier try's, which has not made the call (`TestAnEarlierTrysHashIsNotShownAsTheOneThatRan`).

**Replaced hashes.** That fix looked only at tries. Within one try, the hash of a call that a fee bump had replaced still opened on "confirmed, succeeded", with the bump's block, and so did a no-op that had lost.
The page and the command now say that it was not mined. "a transaction that a fee bump has replaced is not shown as the one that ran" failed first, in Chromium. `TestAReplacedHashIsNotShownAsTheOneThatRan` covers the command.
