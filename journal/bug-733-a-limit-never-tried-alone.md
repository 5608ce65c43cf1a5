# Bug 733: a member's limit is never tried alone

**Found by** an independent tester, a model, on real processes. Version 7 has it too.

**How it shows.** If a market has work due, a venue wants 2,000,000 gas in hand, and then uses 50,000. It hides a failure. A member ahead clears the work in the check, and is skipped on chain. The next has about 1,050,000, and is confirmed with no trade. By itself it trades.

**Cause.** Both runs of its trial are in company, and find no work. [Its run alone](bug-594-parts-of-shared-work.md) has all the gas there is, so it shows what the call uses, and not what it needs.

**Fix.** Both runs of the trial are also made alone, and a difference in either pair raises the limit. The two share a call, so that both meet the same warm storage. The limit that is tried now covers the run alone, so a raise is left only for updates and for [bug 734](bug-734-cheaper-and-dearer-at-once.md).

**Cost.** A check takes about 815,000 gas a member, for 570,000, and [providers' gas](provider-gas.md) binds. `R2` on Base took 13.7 and 13.9 s, for about 11.6. Shared work that passes a member's limit costs it a second check again.

**Tried first.** A member began from the widest limit of those that ran ahead (1d6aec38). That cost no run, and missed work that they had cleared by another path, which was the tester's case.

**Test.** `TestAMemberTradesWhereSharedWorkWantsGasToSpare` failed first. The tester's case passes on real processes.

**Why no test saw it.** The random venue wants its spare gas whether or not work is due.
