# Version 7's judges, read again

A second reader, a model, checked every change to a judge from 2262fc80 to c5c4bbbc. It had written none of them. It read the code, planted violations and ran the simulation, but ran no real processes.

## The judges

| Change | Verdict |
|---|---|
| The 60 s in the simulation, the audit and the soak | Stricter, with planted violations. The simulation has two exceptions that the guarantees do not name: every relay is out, and miners take not even a no-op. It had both before. |
| `knownToBeLate` | No laxer, since the old clock still bounds each run. But it is on in every sweep, so no sweep can fail on the 60 s as they are now stated. It bears any late line, and not only those of the open bugs. |
| `delayed` | In part the old excuses, under a true name. What made `unincludable` pass now makes `delayed` pass, and nothing more does. The gain is real: such a try ends no order without `once`. **Laxer in one way:** no judge demands that a shunned call is charged, so none bounds its tries. |
| `showThatRelaysWork` | **A workload was changed to make a test pass.** Without it, 2 of 25 private storms fail. See below. |
| The audit's `barredByAnotherTry` | **Was laxer.** Any revert excused any no-op of its order, even a later revert that the order may retry. It now takes tries that were signed by then, and more reverts than `retry_reverts`. |
| The audit's ends `delayed` and `fenced` | An unsigned order with no `once` could end as `delayed`, and one that ended as `fenced` crashed the audit. Both are now violations. |
| The simulation's ends by a lost history | Was laxer: it did not ask whether any history was lost. It now does. It also forbids the end `delayed` without `once`, on every route. |
| `fee_limit` after skips, and a no-op for two tries' one `max_fee` | Wider, as the new meaning of `max_fee` needs. Nothing is planted for either. The audit adds up two tries even if one had ended. |
| What may follow a final block's reorg | Wider, but only beyond the fault model. |
| Logs, `knownbug`, the benchmark's prompt endpoints, the treasury's cap, the soak's one client for each order | At least as strict. |
| Older scenarios with a new expected end, or a resend that needs no check | Each had demanded what a fixed bug did. |

The audit's three holes each have a planted violation that it missed before, in `TestTries` and `TestCarriers`. The simulation's two new rules have none.
Its rule on `delayed` at first failed six scenarios: after a final block's reorg, an undone order does end as `delayed` without `once`. The manual says that it had `once`. That is beyond the fault model, so the rule leaves such runs out.

I also built lanes that call every no-op for time `delayed`, and lanes that never do. A scenario failed for each, and a private storm for the first. A hundred seeds of `TestSeeds` passed with both, so blame rests mostly on scenarios.

### A call that only a relay drops

The added orders follow from [the rule of blame](blame.md), so the old demand cannot stand beside that rule. But they hide a cost. Alone on a private chain with 2 s blocks, such an order took **35 tries in an hour, and then expired.** Version 6 allowed it four.
Each try blocks its lane for 25 s and pays for a no-op. A stop with no expiry has no deadline, so nothing ends it. That makes [bug 188](bug-188-reverts-that-no-check-shows.md) worse on a quiet chain.
`TestATrapWithNoOrderBesideItEndsByItsDeadline` keeps the old workload under test. It asks less than the storms did.

## Is no fix possible?

None of the fixes below was built.

**[Bug 223](bug-223-resend-on-one-endpoints-word.md), third case: not shown.** The argument is about an endpoint that hides its newer blocks. The tester's endpoint shows them, so Kestrel can tell that case from a quiet chain. An endpoint that is merely broken has no reason to hide them.
Left to try: if one endpoint showed a higher block when the order arrived, wait until a second has it. That wait needs a bound, or one false head stops all orders.

**[Bug 24](bug-24-one-endpoint-believed-alone.md): holds only in part.** No sender can see a change that comes after its check, or tell an idle chain from a hidden block.
But the open test asks less: no signature on a precondition that was false *before the order was submitted*. And the argument assumes that Kestrel must sign at once, though it may delay an order.
Left to try, on chains that make empty blocks: check on a block that two endpoints have, and whose time is after the order's acceptance. That costs about a block, the second endpoint's lag and a second for the timestamp. So it is a trade-off to measure.

**[Bug 53](bug-53-exclusive-turns.md): holds,** for plain calls, as long as a stop may never wait. Nothing but finality orders two addresses' transactions. Refusing such an order when it is submitted would end the silent wait, but would not run it.

**[Bug 78](bug-78-after-the-signature.md): holds.** A reverted plain call can succeed after a reorg, and only a contract can then stop its sibling. The guard is that contract. I see nothing left to try.

**[Bug 247](bug-247-source-without-update.md): holds only for a venue that reverts without a reason.** The test venue says "price beyond limit", so in the tester's case the two worlds differ, though Kestrel cannot know unaided what the words mean.
Left to try: count a revert when another order's call of the same function passes with the same bytes at the same block. That needs other traffic. The page's own refusal of such orders is a whole fix, at the price of an upgrade step.

## The guarantees

`security.md` promises no less. In `guarantees.md`, the new words on a key that runs twice and on an endpoint that pretends to lag have the rows of bugs 215 and 24. These promise less, and have no row:

- After the stores and executors all restart, orders wait for *every* endpoint. So one dead endpoint of three stops signing, inside the fault model. Bug 66's row speaks only of a dead chain. The table of waits also lacks the 25 blocks for relays.
- The 60 s start afresh after a time with no signer, where they had stood still, and then only for a call that needed a bump or a resend. A halt, no executor and no majority are new in that list.
- They stand still whenever no two endpoints agree, where that too had held only for such a call.

The last two are what the simulation already allowed, and the section as a whole promises more than it did.
