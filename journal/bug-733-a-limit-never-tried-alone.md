# Bug 733: a member's limit is never tried alone

**Open. Found by** an independent tester, a model, on real processes. Version 7 has it too.

**How it shows.** If a market has work due, a venue wants 2,000,000 gas in hand, and then uses 50,000. It hides a failure. A member ahead clears the work in the check, and is skipped on chain. The next has about 1,050,000, and is confirmed with no trade. By itself it trades.

**Cause.** Both runs of its trial are in company, and find no work. [Its run alone](bug-594-parts-of-shared-work.md) has all the gas there is, so it shows what the call uses, and not what it needs.

**What a fix needs.** A second run alone, with the limit. The runs alone are already most of [what providers run](provider-gas.md). It has not been tried.

**Test.** `TestOpenBug733AMemberTradesWhereSharedWorkWantsGasToSpare` is expected to fail.

**Why no test saw it.** The random venue wants its spare gas whether or not work is due.
