# Bug 269: a margin took a gas limit over the chain's cap

**Found** by an independent tester, a model. With `max_gas` above a chain's cap of 16,777,216, a call that needed 14 million was signed with 17.6 million, and blocked its lane.

**Cause.** Only `max_gas` and the block bounded the quarter that is added to an estimate.

**Fix.** No margin takes a limit over 16,777,216, unless the call needs more than that. Only a chain with a higher cap gives such an estimate.

**Tests.** `TestNoMarginTakesALimitOverTheUsualCapOnATransaction` failed first. The tester left no script, and the case was not run again on real processes. No test had set `max_gas` above the cap.

**Cost.** On a chain with a higher cap, a call that needs 13 to 16.7 million has less margin.

## Calls that get all of `max_gas`

This part stayed open in version 7. A call without a gas trial, or one that outgrows its limit, gets what the operator wrote. Nodes refuse it until it has a no-op, on every try.

Holding those to 16,777,216 everywhere was not built. On a chain with a higher cap, a call that skips its work with less would be `confirmed` with no trade.

**Tried and undone.** In b81af8cf a lane learnt the cap from a refusal, kept to it for ten minutes, and signed the refused call again under it. On real processes that call traded in 0.4 s, where it had been unmined after 20 s.
An independent tester, a model, then had one endpoint of three refuse one send, on a chain with no such cap. Its venue skips its work under 18,000,000 gas, and eight orders were `confirmed` with no trade.
I had let one endpoint's word decide, and had lowered the trial's "all the gas" too, so both runs skipped alike. That is worse than a blocked lane under a wrong setting.

**Tried again, and undone.** In 85413b90 a lane tested for the cap without a send. Two endpoints had to agree that an estimate passes just under 16,777,216 and reverts over it, while a call gets more.
That matched what geth and the simulated chain do with a send over the cap. But geth under Amsterdam gives the same three answers, and takes such a transaction.
So a call there would have had less gas than the chain allows, which is the first attempt's fault again. It was not run on a whole cluster.

## Version 8: a `max_gas` over the cap is refused

Both attempts inferred the cap from endpoints. Now the file is refused, at a start, in a reload and by `kestrel doctor`. A reload that is refused leaves the old limit in force.

The cap is 16,777,216, but 32,000,000 on Arbitrum and 33,554,432 on Polygon. Those come from the chains' documentation and source, and no test has met them.

| For a chain with no preset | Why, or why not |
|---|---|
| Believe `max_gas`, as before | It leaves the bug on every such chain that has taken EIP-7825. |
| Refuse over 16,777,216, with no way out | A chain that takes more would lose its large calls. A fork could also outdate a preset. |
| Test the endpoints | That was the second attempt. |
| Assume 16,777,216, unless `tx_gas_cap` states another | Chosen. A wish (`max_gas`) and a fact about the chain are now two settings. |

A lower `tx_gas_cap` lowers the default of `max_gas` with it. The margin's own stop at 16,777,216 is deleted, with its test, so a call on a chain with a higher cap has its whole margin again.

**Tests.** `TestAMaxGasOverTheChainsCapIsRefused` replaces the expected failure.

**Cost.** A cluster with a higher `max_gas` on such a chain must add `tx_gas_cap` to each host's file as it replaces that host's binary, since version 7 refuses a setting that it does not know.

**What is left.** A `tx_gas_cap` that is stated too high brings the bug back. Nothing tests it.
