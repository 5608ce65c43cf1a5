# Bug 733: a member's limit is never tried alone

**Open. Found by** an independent tester, a model, on real processes. Version 7 has it too.

**How it shows.** If a market has work due, a venue wants 2,000,000 gas in hand, and then uses 50,000. It hides a failure. A member ahead clears the work in the check, and is skipped on chain. The next has about 1,050,000, and is confirmed with no trade. By itself it trades.

**Cause.** Both runs of its trial are in company, and find no work. [Its run alone](bug-594-parts-of-shared-work.md) has all the gas there is, so it shows what the call uses, and not what it needs.

**Mended in part.** A member without a tight `max_fee` now starts from the widest limit of those that ran ahead. That covers work which one of them did on the same terms, and costs no run. It misses work that they cleared by another path, as in the tester's case.

**What a whole fix needs.** A second run alone, with the limit, in the same call as the first so that both meet the same warm storage. That is 815,000 gas a member for 570,000, and [providers' gas](provider-gas.md) already binds. By arithmetic `R2` on Base would take 13 s or more, and `R4` about 19 s. It has not been built.

**Test.** `TestOpenBug733AMemberTradesWhereSharedWorkWantsGasToSpare` is expected to fail. `TestAMemberHasTheLimitThatOneAheadNeededForTheWorkThatItMayLeave` has the mended part.

**Why no test saw it.** The random venue wants its spare gas whether or not work is due.
