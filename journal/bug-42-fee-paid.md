# Bug 42: `fee_paid` was one endpoint's word, and passes `max_fee` on the OP Stack

**Found** by independent testers, which were models. The missing operator fee was a documented limit. Two parts are fixed, and one is open.

**How it showed.** One endpoint gave a price 1,000 times too high in its receipts, and 94 of 100 orders showed that fee. On Base's model with a dear L1, 4 of 4 orders paid more than their `max_fee`.

**Cause.** Neither the vote on a block nor the digest of a tentative one covered fees, on the guess that clients report them differently. I found no such case in the journal, apart from a missing price, which is read from the transaction.

**Fix.** Both now cover the fee and the gas used, so two fees that differ are a dispute. A fee also includes the operator fee, by Isthmus's formula or Jovian's. I took those from the documentation of viem and ethcli, and ran no OP Stack node.
I did not compute the price from the attempt instead: Arbitrum charges no tip, and the L1 fee would still have been one endpoint's word.

**Tests.** `TestOneEndpointCannotSetTheFeeThatAnOrderPaid` and `TestAFeeIncludesWhatTheOPStackCharges` failed first.

**On real processes.** The tester's script expected orders to end while the endpoint still lied. They now wait under `endpoints_disagree`, so I changed it to mend the endpoint first. Then 0 of 100 fees are wrong, as in its control.

**Cost.** Two honest endpoints that did report fees differently would hold the chain until one is replaced or a third is added. A tentative block from an older follower is read once more after an upgrade.

**Open: `max_fee` leaves out the L1 fee and the operator fee.** `TestOpenBug42MaxFeeCoversTheL1Fee` shows it. A transaction cannot cap those, so no fix can be exact. Taking the oracle's figure out of the budget before signing would come close. There was no time to try that.
