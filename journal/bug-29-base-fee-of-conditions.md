# Bug 29: conditions read a base fee of zero

Version 6 replaced what this page describes by [one stated call](stated-calls.md).

**Found by** an independent tester, a model. The manual knew only that honest nodes can differ on it. A first fix was undone, the second was broken four times, and the third replaced it with one rule.

**How it showed.** A precondition and a trigger of "base fee under 0.01 gwei" both ran at 0.1 gwei.

**Cause.** go-ethereum shows a base fee of zero to a call that names no price, and takes a price only from a sender who can pay for all the call's gas.

**The fix that was tried.** A condition names a very high fee cap and no tip, so its price is its block's base fee. A state override funds its sender.

| Sender | Verdict |
|---|---|
| Address zero, funded | Not built. A view of `vault[trader].balance` with no vault set would read the override, which is bug 28 again. |
| Address zero, both free and funded | Not built. It doubles the calls of every condition. |
| A keyless address | Some oracles serve only address zero, so their orders would fail. |
| **A keyless address, and address zero after a revert** | Built, and undone. Zero is then asked both free and funded, and a value counts only if both give it. |

Each endpoint remembers which calls reverted, and asks their three forms in one request, so that a distant one still answers within `max_check_age`.

**Tests.** `TestAConditionSeesItsBlocksBaseFee` failed before the fix on go-ethereum and the simulator, and passes on those and anvil. `TestAConditionThatRevertsIsNotPassedByHowItIsAsked` and
`TestAPassingErrorDoesNotTakeAConditionsPriceAway` guard the fix's own risks. The tester's case and its control pass on real processes.

**Cost.** A condition that reverts costs three calls. A condition now sees another `msg.sender`, and a `tx.gasprice` above zero.

**Why it was undone.** Another independent tester, a model, broke it on honest endpoints. A view that catches its oracle's refusal gave 0 to the new sender, where a plain call gives 2000, and a stop at 1500 traded.
A view that requires a gas price of zero could no longer be read. One stray error on each endpoint also switched the fix off for a minute. A wrong price for any condition is worse than a wrong base fee for the few that read it.

Conditions are plain calls again, and the fix's tests went with it. `TestEachCallOfABatchSeesWhatAPlainCallDoes` now holds a condition's sender and gas price against a plain call's, and failed with the fix in. The tester's two cases pass on real processes.

## The second fix

go-ethereum 1.17 sets the base fee to zero whenever the price is zero, after any block override, so no one `eth_call` shows both as a plain call should. But three calls can tell which of the two a condition reads.
All come from address zero: a plain one, a paid one, and a paid one whose block has no base fee.

| Answers | The value is |
|---|---|
| Plain and paid are alike | The plain one, and the third call is not made |
| The two paid ones are alike | The plain one. Only the price or the sender's funds mattered. |
| The third is like the plain one | The paid one. Only the base fee mattered. |
| All differ | Unknown, and the order says why |

So the views that broke the first fix get what they got before. A check always makes the second call. A resting trigger makes it when it is first read and then about every 45 s, since it is read in every block. One that
starts to read the base fee only in a later state can thus fire up to a minute late, and is still checked before it is signed.


**Tests.** `TestAConditionSeesItsBlocksBaseFeeAndIsOtherwiseAPlainCall` takes the place of the open test, which failed until now, and runs on go-ethereum, anvil and the simulator. `TestStrayErrorsDoNotHideTheBaseFeeFromANewCondition` has the stray errors.
On real processes the tester's case passes: the precondition reads the true base fee and fails, and the trigger rests.

**Cost.** Each distinct condition of a check takes two calls on each endpoint, and three if it reads fees. A condition that depends on both the price and the base fee waits, where it had a wrong value.

**Broken again.** Another independent tester, a model, had both endpoints fail 30% of calls at random, and 97 of 101 orders traded on a false condition. Three refused probes had passed for a lack of overrides, for a minute.
My repair (commit 6bd63f34) made an endpoint that had served a paid call serve none for 30 s before it was believed to lack them.
A trigger with `append` was also taken for a new one at each price, which doubled its calls. It is now known without the appended bytes.

**That repair held ordinary stops.** A third tester, a model, put a load balancer before nodes that differ in taking overrides. Its refusals never passed for a lack, so 59 of 80 orders whose conditions read no fee expired, with no warning.
Judging the endpoint was the mistake, and the probes and their timers are gone. The rule is now about the condition: a refused paid call holds it only if that endpoint has shown it to read the base fee, and `status` then names the endpoint.
Any other keeps its plain value. A condition that is new is first tried three more times, in one request, unless the endpoint has answered no paid call since it last refused all of such a request.
`TestRefusedOverridesHoldOnlyAConditionThatIsKnownToReadTheBaseFee` came with that. On real processes all 80 confirm, behind the balancer and where overrides stop, and the case of 30% errors still trades none.

**That rule forgot.** A fourth tester, a model, used a view of whether the fee is low. While it is low, the paid call is like the plain one, and that wiped the record that the view reads the base fee.
One stray 403 on each endpoint then let 40 of 40 orders trade at a high fee. The record now lasts for as long as the condition is read, and a day more, at three calls a read.
`TestAConditionThatHasReadTheBaseFeeIsNotForgottenWhileTheFeeMakesNoDifference` failed first. On real processes none traded, in that case, its control, with the 403 on one endpoint, and with half of the paid calls refused.

## The third fix

Each of those breaks came from one choice: when a paid call was refused, the plain value stood unless memory spoke against it. The choice seemed forced, since address zero cannot pay without an override,
and holding every condition on such a node is worse than the release. But a signer address can pay.

The rule is now that **a condition has a value only if a call that saw the block's base fee gave it, in this very reading.** Memory only says which calls to make first. The tests of the second fix's records went with them.

| Proof | Serves |
|---|---|
| A call from address zero that pays exactly the base fee, by an override | Nearly every condition. With the call that has no base fee, also those that read it. |
| The same from an account with funds | Ordinary conditions where overrides are refused. It can only confirm the plain value. |
| `eth_simulateV1` with the block's base fee and no price | Views of the price, and `max(tx.gasprice, block.basefee)`. It runs in a coming block, so it only chooses between the plain value and the paid one. A probe in it shows that the override was obeyed. |
| A probe beside the plain call | Nodes that show plain calls the base fee |

All but the first call have a request of their own, so a gateway that fails a whole request, with any status, loses only that proof.

| Option | Verdict |
|---|---|
| Always pay from a signer, with no override | Not built. It is simpler, but a view that treats address zero apart would be misread on every node. |
| Hold every condition where overrides are refused | Not built. The repair of commit 6bd63f34 showed what that costs. |
| Prove each resting trigger in each block | Not built. It doubles the calls of all triggers for good. |

**Tests.** The two open tests, which failed until now, became `TestAConditionSeesItsBlocksBaseFeeAndIsOtherwiseAPlainCall` and `TestAConditionThatNoCallShowsTheBaseFeeHasNoValueAndHoldsNoOther`.
`TestNoChoiceOfAnswersGivesAConditionAWrongValue` fails every subset of the calls. On real processes no order traded falsely in the testers' cases of `max`, 30% stray errors and the stray 403.
All 120 ordinary orders were signed within a second behind the balancer, and behind gateways that answer overrides or an `eth_call` without `to` with a bare 500, or all of those and `eth_simulateV1` with 403.

**A fault in it, on distant endpoints.** With a round trip of 250 ms and a 403 for overrides, orders waited 12 s or more, and some expired. The second fix did the same. A check had no time to learn of the refusal and to find a payer, so each began anew.
That is now learnt beside the checks, and tested again there every 30 s. `TestAnEndpointsWayToPayIsLearntBesideChecks` came with it. On real processes all 120 orders confirm, after 0.5 to 1 s at the median, where the release took 3 s.

**Cost.** A view of the gas price now waits on a node like go-ethereum that lacks `eth_simulateV1`, where the release read it. So does a view of its sender or of the gas left, if overrides are refused too.
No call there can tell those from a view that hides the base fee, and a wait is better than a wrong trade. A resting trigger costs two calls in each block while the base fee climbs. A condition with no value costs seven.

## A balancer over mixed nodes

An independent tester, a model, put both endpoints behind balancers that route each call by itself, over nodes of which a third show plain calls the base fee. Up to 23 of 80 false conditions traded, against 80 in version 4.
The probe reached one kind of node and the plain call beside it the other, and that outweighed overrides which had shown that the fee matters. Overrides now come first. `TestAProbeOfAnotherNodeDoesNotOutweighOverrides` failed before. The tester's script then gave 0 of 80, twice.

## The fourth fix: only a call in the block itself counts

Two wrong answers were left, both from the third fix's last two proofs. Behind that balancer, a probe still passed a false condition where overrides were refused.
And the same tester saw 7 to 10 of 20 orders trade early on "the fee is low, or block N has come", since the simulation runs two blocks on, and its yes was taken to confirm the plain call's.

Both proofs are deleted. A value is now always one that a call gave which ran in the condition's block, and paid its base fee. A view that only they vouched for waits, and `status` says so.

| Option | Verdict |
|---|---|
| Also run the priced call in the simulated block, and trust the simulation only if the later block changes nothing | Not built. It still passes view B below two blocks early. |
| Keep the plain value where the two priced calls agree | That was the second fix, and `max(tx.gasprice, block.basefee)` broke it. |
| **Hold every view whose answer depends on the gas price** | Built |

**Why such a view must wait.** Let view A revert at any price, and otherwise say yes. Let B do the same, but say yes only if the fee is low or the block is a later one.
go-ethereum hides the fee from every call without a price in the block itself, and simulates only later blocks. So it answers every call of A and B alike, and to pass A is to pass B.

**Resting triggers.** A trigger went by its plain call between proofs, so it could fire a minute late when the fee began to matter. I had thought that the cure doubles every trigger's calls.
But a value is now always the priced call's, so that one call is enough. A trigger goes by it, from the same sender that last agreed with the plain call. If it is not answered, the whole proof is made in the same reading.

**Tests.** `TestAViewOfTheFeeAndTheBlockPassesNoSooner` and `TestARestingTriggerSeesTheBaseFeeAsSoonAsThatMatters` failed before, on go-ethereum. `TestAnotherNodeOfALoadBalancerPassesNoCondition` takes the place of the probe's open test, whose answer no longer exists.
`TestARestingTriggerIsReadAtOnceWhenOverridesStop` and `TestARestingTriggerGoesOnlyByASenderThatHasAgreedWithItsPlainCall` guard the fix's own risks. The older tests now demand no value for the views that wait. At first they dropped some of those with no assertion, as a second reader, a model, found.
Nor did any test notice a header taken for one without a base fee. `TestAPlainCallAloneCountsOnlyIfItsBlocksHeaderHasNoBaseFee` now does.

| On real processes | Before | Now |
|---|---|---|
| False conditions that traded, behind the balancer with overrides refused and every probe sent to the other kind of node | 80 of 80 | 0 |
| Orders that traded early on the fee or the block, with overrides refused | 3 of 20 | 0, and all 20 after block N |
| Resting triggers that fired within 8 s of the fee's starting to matter | 0 of 20 | 20, mined in the next block |
| Ordinary stops that confirmed when overrides stopped just as they fired, at a round trip of 250 ms | 20 of 20 | 20 of 20, and no later |

In two runs of that last kind, on overloaded cores, most stops were not mined within the 8 s that the script waited. Five other runs passed, and so did ordinary stops beside a gateway that refused half of the overrides.

**Cost.** This is worse than version 4 for a view whose answer depends on the gas price or on the balance of address zero, as one that demands a price of zero does: its order waits, on any node.
So does a view of its sender or of the gas left, where overrides are refused. I chose that over a false trade. A resting trigger's call is about 200 bytes longer, and it no longer takes two while the base fee climbs.

## A fault of the fourth fix: ordinary stops queued behind triggers with no value

An independent tester, a model, rested 2,000 triggers on a view of the gas price, and paused one endpoint for 2 s. Twenty ordinary stops were then not read for 24 to 31 s.
The follower took the prompt answer "no value" for a call that may be slow, and set those triggers aside to be tried singly, 16 a block. A stop that met a passing fault joined the end of that queue.

Such an answer is now reported like a revert, and its trigger is read again in the next block (`follow/probes.go`). I did not move those triggers straight to the queue of slow calls: an ordinary stop lands there too in a longer outage.
`TestManyTriggersWithoutAValueDoNotDelayRecoveryFromAFault` failed first.

| From the price to the signature, on real processes | Before | Now | The release |
|---|---|---|---|
| Beside 2,000 such triggers | 24 s | 0.11 and 0.12 s | 0.19 s |
| Beside 1,000, with 2 s blocks | 36 s | 0.05 s | Not run |
| Beside 8,000 | Not run | 0.53 s | 0.09 s |

**Cost.** A trigger with no value gets its whole proof in every block, which is four calls to each endpoint. A view of the base fee costs as much.

## Another fault of the fourth fix: signed calls with no value held their lane

An independent tester, a model, signed three calls with a precondition of `tx.gasprice < X`, and raised the base fee past X. They needed a bump, their view now had no value, and the lane stood still for the whole 90 s run.
A lane gives up a call that it cannot check only if a control call can be checked. Every control had the same precondition, so this passed for an outage.

An answer now says whether a quorum of endpoints ran both calls with overrides and still showed no value (`Valueless`). A control with such an answer has worked. Refused overrides do not count, so they are waited out as before.
I did not take any one priced call as proof: a payer's call is priced too, so a loss of overrides would have cost sound calls that read the base fee.

`TestCallsWhoseConditionHasNoValueAreGivenUpOnlyIfTheEndpointsWork` failed first. `TestAConditionIsValuelessOnlyWhileOverridesAreServed` and `TestAConditionIsValuelessOnlyOnTheWordOfAQuorum` guard the fix's own risks.
On real processes the gap now lasts 24 to 25 s, with 3 calls, with 20, and with dropped calls. Another independent tester, a model, then measured 24.5 s with dropped calls.

**Cost.** The release took 0.7 s, since it read the view as false. Where too few endpoints serve overrides, such a lane still waits, as in bug 32.
Endpoints that silently ignore overrides, on a chain where address zero has funds, make a view of the base fee look like one of the price, so its blocked call is given up. That is reasoned, and was not run.

## Two more faults: slow overrides, and a payer's price

An independent tester, a model, found both.

**One endpoint of two was slow only for calls with overrides.** If they hung, ordinary stops were up to 26 s late. If they took 1.5 s, nothing was signed. Overrides were tested only after a request had failed, and any answer within 15 s passed, though a check has about one.
They are now tested as soon as a request with them has taken 0.4 s. If the call twice takes 0.4 s more than twice the plain one's time, that counts as a refusal, and a payer stands in.
An endpoint that has lately met its rate limit is not timed. That and two other ways to refuse are [bug 137](bug-137-odd-refusals-of-overrides.md).

**An honest endpoint was called wrong.** A resting trigger saw the base fee as its price by overrides, and twice that by a payer, so a guard on `tx.gasprice` could give two values. A payer's lone call now pays just the base fee.
If the endpoint has not given that block's header, the whole proof is made. The senders still differ, which is [bug 136](bug-136-resting-trigger-reads-its-sender.md).

**Tests.** `TestAPayerStandsInWhileRequestsWithOverridesHang` and `TestARestingTriggerSeesTheSamePriceWhoeverPays` failed first. Another independent tester, a model, tried these two fixes and broke neither, but found [bug 140](bug-140-triggers-use-up-the-quota.md), which is older.

| On real processes | Before | Now |
|---|---|---|
| Overrides hang on one endpoint | Stops up to 26 s late | The first 1.5 s late, the rest on time |
| They take 1.5 s | 0 of 30 signed | All, the first 2 s late |
| The guarded trigger, and then one endpoint of three goes down | `endpoint_wrong`, and stops wait 6 s | No such warning, and 0.5 s |

**Cost.** A test of overrides has one more plain call. An endpoint whose usual requests take over 0.4 s gets a test, of two calls, at most once a second. The first case below now also arises for 30 s after overrides were slow.

## Another: due orders with no value starved later ones

The same tester put 100 or 200 due orders with such a precondition behind a limit of 300 calls a second. One of 140 later orders was signed in 70 s.
They keep their ages and were tried again at once, at four calls each. The rationing of orders without a verdict began only after six tries, and assumed whole batches.

Such an order now sleeps half a second for each order that is ready or rationed, but no more than a minute, or three times as long as it has waited. One of them is tried every 2 s, and all are woken when one goes through (`schedule/naps.go`).
My first version counted only the sleepers. Where the checks were slow enough, none was ever asleep beside another, so the naps stayed short.

`TestOrdersWhoseConditionsHaveNoValueDoNotStarveLaterOnesBehindARateLimit` fails without the fix, and `TestAnOrderWhoseConditionHasNoValueForAMomentIsSoonTriedAgain` guards it.
In ten runs on real processes, seven signed every later order within 13 s, and within 0.7 s at the median. One took 28 s, and two had signed almost nothing after 42 s: see below. Of eight more, seven took up to 12 s and one 30 s, and with an ordinary view in its place they took up to 11 s. With no limit and 2,000 such orders, the longest wait fell from 12 to 19 s to 0.5 s.

**Cost.** An order whose condition has no value for a while can be tried again up to a minute after that ends, if many others wait too.
Another independent tester, a model, met this: beside 60 orders that never have a value, sound ones waited 7 and 30 s after endpoints served overrides again, where they had waited 0.9 s before the fix. By reading, the one that is tried for all can be one that never gets a value.

## What is left

- **Behind a rate limit, a burst of orders with no value still holds later ones** until each has had its first try, which takes four calls or more. That is usually 5 to 13 s for 100 or 200, and was over 42 s in two runs of ten.
  Those made about 30 to 45 calls a second, so the burst had probably cut the learnt rate to its floor, as in [bug 52](bug-52-stray-errors.md). I did not prove that, nor see those runs end. *Not tried.*
  That has since been [mended](failing-kinds.md).
- **A view that reads the base fee only for address zero,** and gives any other sender what it gives zero at no fee, reads zero while address zero has no funds and overrides are refused, and for 30 s after two such refusals. The payer's call then agrees with the plain one.
  *No fix is possible* without holding every condition there: each call that such a node runs in that block gives what a constant view would, and a simulation proves nothing, as above.
  Holding them all was *tried and failed*, in commit 6bd63f34: 59 of 80 ordinary orders expired. The value is also what any real transaction gets.
  `TestOpenBug29AViewThatGivesOtherSendersWhatItGivesAtNoFeeSeesTheBaseFeeWithoutOverrides` shows it.
- **A view whose answer depends on the gas price has no value,** so its order waits. *No fix is possible* on nodes like go-ethereum, by views A and B above. On a node that shows plain calls the base fee, a probe could tell, which was *tried and failed* behind a balancer.
  `TestOpenBug29AViewThatDemandsAPriceOfZeroHasAValue` shows it.
