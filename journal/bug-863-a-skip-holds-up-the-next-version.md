# Bug 863: a skip held up the next version until finality

An independent tester, a model, found it.

**What happened.** A guarded run was skipped, and its subject then got a new version. That waited 57 blocks.

**Why.** The new version was a new order, which may follow only a success. A reorg could otherwise have both trade.

**The mend.** From version 9 the subject [keeps its run](one-run-until-a-trade.md), so both tries share a ticket.

**What it cost.** The versions share one `max_fee` while a try is open.

**Tests.** `TestARunTradesWhenAClientsStopDoes` and `TestTheTriesOfTwoVersionsDoNotBothTradeAfterAReorg`.

**A fault of this fix.** A second tester, a model, found that the new version also inherited what the old one had spent of `max_fee`, for good. It showed `armed`, and waited for fees. Once the old tries are final, such a run is now cancelled and a new one made, which loses its place once. `TestANewVersionHasAllItsMaxFeeOnceTheOldOnesTriesAreFinal`.
