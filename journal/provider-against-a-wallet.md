# The provider, judged against a wallet

**The problem.** In one hour an independent tester, a model, found seven bugs in the provider: [216](bug-216-receipt-read-again.md), [218](bug-218-rerun-repeats-a-failed-call.md), [219](bug-219-unknown-shown-as-revert.md),
[221](bug-221-sends-out-of-order.md), [241](bug-241-rpc-password.md), [243](bug-243-member-logs.md) and [263](bug-263-reads-without-retries.md). Its tests said what its author expected viem and ethers to do.
None asked what they do with a wallet, and none used confirmations, a reorg or a faulty endpoint.

**The rule.** A script sees through the provider what it sees through a wallet on a node, except that a failure shows only once the call can never run. Unknown is not failed, and a carrier is not its member.

**The judge.** `wallet.test.ts` plays each story six times at once on one chain: viem and ethers, each with a wallet, a `signer` and the `guard`. All six must see the same statuses, logs and kinds of error, and leave the same trades on chain.
Each receipt is also read again by its own hash. The reorg stories mine by hand, so that a slow machine cannot let a block become final first. It takes about 70 s, half of it one wait for a no-op.

Against the old provider, with the password taken out, all nine stories fail.

**Wrong guesses on the way.**

- Recording only orders' failures was thought to cure the rerun. Under ethers no order is made, since its estimate fails first.
- The first fix of that failed its own test. A rerun is so quick that ethers answered the retry's estimate from its 250 ms cache.
- The judge's first run against the old code proved little: every story failed on the endpoint's password alone.
- The judge itself hung once on a loaded machine. It stopped inclusion and then had each player send, so a late one found its lane stuck. Delaying a player by 2.5 s repeated that. Orders are now gathered under a pause first.

**Leads that were settled with it.**

| Lead | Now |
|---|---|
| A send was retried after `nonce_taken`, though the outsider may have made the call | It counts as unknown: no receipt, no new order, and code 4900 for a rerun. An error in place of the receipt would end an ethers process, so ethers waits until its own timeout. The test plays Kestrel's answer. |
| `rpc` could be another chain's | Refused with 4901 before the first read or send, for one more call. |
| A member's fee was 35% under `fee_paid` | Its `gasUsed` is the fee over the carrier's price, rounded up. |
| ethers died if Kestrel was away during a wait | The receipt of a call that was sent is then absent, and the wait goes on. |
| `simulateContract` failed on a rerun of a call that had run | It is made again at the block of the order's check. An endpoint without that state gives 4900, and no revert. |
| A failed receipt moved with the head if no try was mined | It is at the block of the last check. This one has no test. |

**What still differs.** The client's README lists it. A script that branches on a read, a reverted `simulateContract` included, can take another path in a rerun. A view cannot be told from a simulation, and replaying views would answer them wrongly.
