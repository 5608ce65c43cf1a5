# Bug 42: `fee_paid` was one endpoint's word, and passes `max_fee` on the OP Stack

**Found** by independent testers, which were models. The missing operator fee was a documented limit. Two parts are fixed, and the third as far as it can be.

**How it showed.** One endpoint gave a price 1,000 times too high in its receipts, and 94 of 100 orders showed that fee. On Base's model with a dear L1, 4 of 4 orders paid more than their `max_fee`.

**Cause.** Neither the vote on a block nor the digest of a tentative one covered fees, on the guess that clients report them differently. I found no such case in the journal, apart from a missing price, which is read from the transaction.

**Fix.** Both now cover the fee and the gas used, so two fees that differ are a dispute. A fee also includes the operator fee, by Isthmus's formula or Jovian's. I took those from the documentation of viem and ethcli, and ran no OP Stack node.
I did not compute the price from the attempt instead: Arbitrum charges no tip, and the L1 fee would still have been one endpoint's word.

**Tests.** `TestOneEndpointCannotSetTheFeeThatAnOrderPaid` and `TestAFeeIncludesWhatTheOPStackCharges` failed first.

**On real processes.** The tester's script expected orders to end while the endpoint still lied. They now wait under `endpoints_disagree`, so I changed it to mend the endpoint first. Then 0 of 100 fees are wrong, as in its control.

**Cost.** Two honest endpoints that did report fees differently would hold the chain until one is replaced or a third is added. A tentative block from an older follower is read once more after an upgrade.

**`max_fee` left out the L1 fee and the operator fee.** Beside a check of an order with `max_fee`, a lane now asks the chain's oracle for both, at most every 4 s. It takes the operator fee and twice the L1 fee's upper bound out of the budget, for first attempts and bumps alike.
Ethereum's base fee takes over a minute to double. The functions' names and formulas are from the oracle's published source. I ran no OP Stack node, and the simulator got an oracle of its own.

`TestMaxFeeCoversTheL1Fee` is the open test, which failed until now, with `l1_fee_reserve` set and a second order that must go through. On real processes the tester's four orders wait and say why, where all four overpaid. With Base's usual L1 fee, all four run.

The cost is three calls on each endpoint every 4 s for a lane that has such orders. An order whose `max_fee` barely covered its gas now waits, since the bound ignores compression. A lane that has just changed hands and cannot read the oracle bumps as before.

**Two faults of that fix,** found by an independent tester, a model. An order that the L1 fee priced out slept until the gas price should fall, so for a minute, and an urgent one expired. It now names no price, and is tried again as after any unanswered check.
And each order was charged for the largest bytes that any feed had given its lane, so another desk's large prices made 10 of 17 sound orders expire. The size is now kept for each feed.
`TestAnOrderDoesNotSleepOnTheGasPriceForAnL1Fee` failed first, and `TestAnOrderIsChargedOnlyForItsOwnFeedsBytes` came with the fix. Both of the tester's cases pass on real processes.
The tester also saw that a wait for an oracle that endpoints refuse was not shown in `status`. It now is, after 3 s: `TestAFeeOracleThatIsRefusedIsWarnedOf`. On real processes the order went on at once when the oracle came back. The warning can outlast that by 90 s, on an executor that asks no more.

## What is left

**No fix is possible.** The L1 fee is set by the block that takes the call, a transaction has no field that caps it, and a signed one cannot be called back. So any margin can be passed: `TestOpenBug42MaxFeeCoversAnL1FeeThatRisesFurther`.

## From version 6

What is left is a limit of any sender, and stands in the [guarantees](../docs/guarantees.md#what-no-sender-can-do).

`TestOpenBug42MaxFeeCoversAnL1FeeThatRisesFurther` was removed, since it asked for what is not promised. Commit 36cc57e9 has it.
