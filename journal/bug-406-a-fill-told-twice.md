# Bug 406: a fill was told twice, under two webhook IDs

**Found by** a developer, a model, by reading how webhooks name their events. It needs the reorg of a final block.

**How it showed.** In the ledger's tests, a confirmed exit was mined again before its entry. It got a second `confirmed` event, to say `out_of_turn`. A correction has an ID of its own, so a receiver would book it again.

**Cause.** An event counted as `moved` only if nothing but its block or hash had changed.

**Fix.** From version 7, every event of an order that stays confirmed is `moved`.

**Tests.** `TestAnUndoneOrderSaysIfItRanAgainWithoutItsPrerequisite` now demands that, and failed first. The simulation's judge of events demands it too. It was not run on real processes.

**Why no judge saw it.** That judge had copied the ledger's rule.

**Cost.** A client that ignores `moved` does not hear of the turn.
