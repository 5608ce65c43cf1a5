# Bug 35: the miners' floor was learnt too late, or climbed to the ceiling

Closed by [the first offer](first-offer.md), which replaces the rules below.

**Found by** independent testers, which were models.

**How it showed.** Miners wanted 30 times the preset's tip, and both endpoints suggested just that. On an empty chain, 200 of 200 orders with 4 s to live expired. Version 3 confirmed them all.
In another run, frequent blocks took nothing from the pool. The tip doubled every few seconds up to the ceiling, and the chain then stopped as `fees_too_high`.

**Cause.** The floor was learnt only from our raised calls that were mined, and these orders expired before their first raise. In the other run any raise that was mined alone counted as proof.
Each lesson began from the last floor and renewed its life, and first offers that were mined in between counted for nothing.

**Fix.**

- The follower reads the suggested tip every 2 s, in the background. While an order is due that has no time for a raise, all lanes offer at least that, unless the last block was full.
- A floor at which first offers have been mined in the last 15 s, or five blocks, does not rise. No lesson lengthens a floor's life.
- A learnt floor is cut to what the ceiling leaves.

| For short-lived orders | Verdict |
|---|---|
| Learn from no-ops too | The first orders would still be lost, and again each time that the floor lapsed. |
| Always offer the suggestion | go-ethereum's echoes our own tips, so a quiet chain would pay a cascade's tip for ever. [tips.md](tips.md) has its cost in a cascade. |
| Offer it only for the short-lived order | The cheaper calls ahead of it in its lane would hold it up. |
| Read it only once such an order is due | The answer would come two blocks later. |
| Offer it on all lanes while such an order is about | Chosen. It gets no margin, not even for urgent orders, or the echo would compound. |

The others were weighed by argument, and not built.

The first fix made the suggestion the market's tip. An independent tester, a model, showed what that broke: with 2 gwei suggested and almost nothing needed, orders whose `max_fee` allowed 1 gwei waited for the price to fall, and 4 of 4 expired.
I had seen that case and judged it rare. The suggestion now travels beside the tips. Each order offers as much of it as it can, and none waits for it. `TestASuggestedTipIsOfferedAsFarAsAnOrderCanPay` covers that.

**Tests.** `TestAnOrderWithNoTimeForARaiseOffersTheSuggestedTip`, `TestAFloorThatSufficesDoesNotClimb` and `TestALearntFloorNeverPricesOutTheCeiling` failed first. `TestAFloorThatNoLongerSufficesRises` guards the other side.

The extra read moved the simulation's random stream, and one scenario on 12 s blocks then left a gap open past 60 s. It does so on the release too, for 4 of 20 seeds. That belongs to bug 47, and was mended first.

**On real processes.** All 200 short-lived orders confirm. Beside the blocks that take nothing, the tip rose from 0.002 to 0.0125 gwei at most, and the chain never stopped. Both controls pass.

**Cost.** One more RPC call every 2 s for each chain and shard. A steady stream of short-lived orders keeps an echoed suggestion from falling. A true floor that rises again is learnt up to 15 s later, and meanwhile each call needs a raise.

## Where miners want more than the endpoints suggest

Orders that expired before their first raise taught no floor, so each was lost like the last.

Now the leader raises the offer itself (`schedule/hurry.go`). If blocks with room take no call of ours for a quarter of a short-lived order's life, and for two blocks, the offer is multiplied by four, and lanes follow it as they follow any market.
That is bounded at 64 times, since blocks that take nothing look the same. It falls again step by step.

Two first versions lost orders. One refused to rise for 15 s after a first offer had been mined, and so lost an order whenever a learnt floor lapsed. Such a proof now only doubles the first wait.
The other let the offer fall while a learnt floor hid that it was too low. It now falls only while there is no such floor, and four times as slowly after a fall that had to be undone.

`TestAShortLivedOrderIsMinedWhereMinersWantMoreThanNodesSuggest` and `TestNoShortLivedOrderIsLostWhileTheMinersFloorIsLearntAndForgotten` fail without the fix. `TestAShortLivedOrdersTipIsBoundedWhileBlocksTakeNothingAndThenFalls` guards the other side.

**On real processes** miners of chain 9003 wanted 30 times the suggestion, and orders lived for 4 s. The build before lost 30 of 30. In two runs of 60 this one lost 1 and 3: the first, and some that met a fall. The control lost none. The two earlier cases still pass.

**A fault of that fix.** An independent tester, a model, let blocks take nothing for 8 s beside go-ethereum's oracle. It suggested our own multiplied tip, which was multiplied again: 17,800 times the usual, and it stayed there.
I had not heeded this page's own warning. Once the offer has been multiplied, a higher suggestion is now ignored, until the offer is back and the suggestion has followed it down, or for an hour.
`TestAMultipliedOfferIsNotMultipliedAgainByItsEcho` fails without that. On real processes the tip was back at 0.0021 gwei within the run, and a call cost 6,682 gwei on average, where it had cost 1,223,508. A leader that was elected while the echo was up still took it for the suggestion, which is mended below.

**A fault of that one.** Another independent tester, a model, let blocks take nothing for 4 s, and then raised the floor and the suggestion 300 times. The true rise was ignored as an echo, and 186 of 280 short-lived orders expired.
A suggestion above every tip that we have offered or paid meanwhile cannot be our echo, so it is now taken. The multiple is dropped then, or two shards would multiply each other's echoes. `TestASuggestionAboveAllThatWasOfferedIsNoEcho` failed first.
On real processes 18 expired, 2 of them later than 3 s after the rise. In the echo's own case the tip peaked at 0.4 gwei and came back, and a call cost 7,174 gwei on average.

**And of that one.** A third tester, a model, let blocks take nothing for 10 s. Orders expired, their no-ops were raised to 3.5 gwei and more, and the echo of that was taken for the market: 1,650 times the usual tip, for good.
Only calls' tips had been counted as ours. Every transaction now counts as it is signed, and a no-op that tips over the suggestion starts the wait for its echo.
That alone would bring back the ignored true rise, whenever a no-op had paid more. So the steps may now pass 64 times, up to what the endpoints suggest, and fall like any others.
`TestTheEchoOfANoOpsTipIsNotTakenForTheMarket` failed first, and `TestATrueRiseIsFollowedThoughANoOpHasPaidMore` guards the other side. On real processes the tip was 0.13 gwei after the hiccup, and back at 0.0021 within 45 s.
The cost is that a true rise just after a dear no-op is followed step by step, which can lose the first short-lived orders.

**One rule for every echo.** A fourth tester, a model, had one ordinary call raised to 50 gwei while blocks took nothing. Short-lived orders then paid 37 gwei for good. I had seen that case, and kept to no-ops for fear of ignoring a true rise.
The three cases are now one rule: a rise of the suggestion is not taken while any tip that we have offered above it can account for it. Such a tip is forgotten once endpoints have shown no echo for a while, or after an hour.
If a short-lived call then waits, the offer goes at once to what the endpoints ask, and falls from there by steps. So a true rise costs one wait, and an echo costs a minute or two of overpaying if blocks stall again.
`TestNoTipOfOursIsTakenForTheMarket` failed first. On real processes the later orders paid 0.03 gwei and then 0.0021. After a true rise of 300 times, with and without a stall before it, no order was lost but those of the stall.
The first case of this page lost 1 order of 200 in two runs of five, and in one of four on the build before: that chain can keep a transaction for three of its four seconds.

**Elections.** A new leader knew nothing of the multiplied offer. So it took the echo for the market, and lost the next short-lived order to a hidden floor.
From version 5 the suggestion, the highest tip and the steps are saved with each block, in `order.Debt`. `TestANewLeaderTakesNoEchoForTheSuggestion` and `TestANewLeaderKeepsTheOfferThatMinersWant` failed first.
On real processes the leader was killed while the offer was 64 times the usual. It was back within 45 s, where the build before stayed there. A step that is made in the last block before an election is lost.

**Another shard's echo.** A fifth tester, a model, raised one call to 50 gwei in one shard, and sent short-lived orders in the other. They paid 37 gwei for good: a shard knows only its own tips, and a suggestion that was offered was never tested downwards.
Now a suggestion over four times the term's lowest falls like a step, once a call has been mined. If a call then waits, the offer goes back at once, and the next fall comes four times as late. Nothing falls while orders come with under five blocks to live, since they would not outlast the test.
`TestAPassingRiseIsNotHeldUpByOfferingIt` failed first. `TestATrueRiseIsTestedRarelyAndOnlyByOrdersWithTimeForIt` guards the other side. I first guessed that a test holds calls up for three blocks. In that rig it is four, of a life of seven.
On real processes the tip fell from 49.9 gwei to 0.003 in about 90 s, against a usual 0.0021. The tester's script stops after 50 s, at 0.19 gwei, so it still reports a fault. With 700 orders in place of 250 it passes.
After a true rise, 200 of 200 orders confirmed in three runs of this page's first case, and in one at 300 times on chain 9001.
The cost is that a true rise is now tested too, which delays calls and can lose an order that meets the fall.
The tip still stayed up under orders with fewer than five blocks to live, and after an election. Both were worse than the release. That fix is replaced by the next.

## One rule: a no-op makes the test

Each fix above guessed from the suggestion whether it was an echo. Only a lower tip can tell, and the last fix made orders carry it. Now the offer is one number (`schedule/hurry.go`).
It rises with the suggestion or when a call is passed over, and falls only to a tip of ours that has been mined. `schedule/trial.go` sees that a lower one is tried, by a no-op in a lane that orders avoid meanwhile.
Its phases are holding, clearing, trying, spoilt and risking. The timed falls, the term's lowest suggestion and the rule for orders with five blocks to live are deleted. A new leader needs no history, since it just makes a trial.

- The lane gives such a no-op a whole round, and then raises it to the offer. It does so at once if a call gets behind it.
- The ledger takes it only from version 5, and while the log shows an offer.
- Where four tries give no verdict, the orders offer the lower tip after all. Overpaying without end was judged worse than an order that the release would have lost too.

A wrong guess: I kept the rule that a suggestion above all our tips is no echo. Beside a node that adds 1% to what was paid, each fall was then undone. An echo may now be up to twice our tip (`TestANoisySuggestionDoesNotPutOffTheTrial`).

**Tests.** The two tests that were expected to fail, for few blocks to live and for an election, are cases of `TestAPassingRiseIsNotHeldUpByOfferingIt`. The guard that had let a test hold calls up for four blocks, where three was meant,
is now `TestNoOrderTestsATrueRise`, which allows none, and `TestOrdersInOneBusyLaneTestATrueRiseRarelyAndBriefly`, which allows two. `TestAPassingRiseFallsAndNoShortLivedOrderIsSpentOnThat` plays both rises in the simulation, with three blocks to live.
Both judges reject a no-op without a cause, so each has learnt this one: the lane must be free, and an order on the chain near its deadline. That is looser than before, since they bound neither the number of such no-ops nor their tips. Only the tests above do. Tests that wanted the tip back at the suggestion now also pass a lower one.

**On real processes.** After the other shard's 50 gwei, 9 of 250 orders paid too much, and seven no-ops brought the tip to 0.0023 gwei. Before, that took 90 s. After blocks had taken nothing for 8 s, it was back within 5 s.
With miners and endpoints at 30 times the tip, 200 of 200 orders confirmed. At 300 times, none of 450 orders with 1.5 s to live was lost in 90 s, beside 3 to 7 no-ops: with four keys, with one, and with two shards and an election.
Sweeps of the simulation then showed two faults of its checker. It missed an order that was in line but never saved as a cause, and it held a no-op's end against the chain's newest final block, where an order's may rest on one that a reorg has just undone.

**Cost.** A no-op for each factor of four that the offer falls, and one in each 4 minutes (16 on Ethereum) while a true floor stands and short-lived orders come. One lane takes no orders meanwhile.
A short-lived order that waits by chance can still pay up to 64 times the suggested tip, within its own limit, and so can others until the next trial.

## An attempt for orders whose `max_fee` is under the floor

Such an order waits unsigned once a floor has been learnt. But only a raised call that is mined teaches one, so where every order is capped below it, each is signed and holds its lane for 25 s. That is within the promise, and is why seeds 9004183 and 12001593 settled late ([bug 87](bug-87-model-chain-runs.md)).
The lane does not know the miners' tip then. All that was mined is a no-op, which had to outbid the call, and that happens just so where miners ignore the call.

The commit "Learn a tip floor from the no-op of a call at its max_fee" takes it for a floor all the same. In the simulation, three capped orders came one after another:

| Why the first is not mined | Without the rule | With it |
|---|---|---|
| Miners want more than any can pay. | Each holds the lane for 25 s. All three take 78 s. | The second waits 15 s and the third 60 s, until the floor lapses. Each then holds the lane for 25 s all the same. All three take 153 s. |
| Miners ignore that call. | The second is signed at once, and mined. | It waits 15 s for nothing, and every other order pays the false floor. |

A floor has to lapse, or one ignored call would keep sound orders waiting for ever, and then the next order is the test again. I took the rule out.

## What is left

- **The first order to meet a floor that endpoints do not show. No fix is possible** short of always overpaying. Until a transaction has been passed over, that chain looks like one whose endpoints are right, and an order with three blocks has time for one step.
  `TestOpenBug35TheFirstOrderToMeetAHiddenFloorIsMinedInAFewBlocks` shows it.
- **A true rise to under twice a recent tip of ours. No fix is possible** that does not also pay every echo, since the two look the same until a call has waited. Overpaying is the commoner harm, so an order with two blocks to live is lost.
  `TestOpenBug35ATrueRiseIsTakenJustAfterAsHighATipOfOurs` shows it.
- **No lane for a trial. No fix is possible.** If every transaction has an order behind it or is one, a lower tip puts an order at risk, and without a lower tip a passing rise is paid for ever.
  `TestOpenBug35NoOrderTestsATrueRiseInOneBusyLane` shows it.
