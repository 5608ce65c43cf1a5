# Bug 751: one member ahead makes work, and the one that clears it is skipped

**Open.** It is what [bug 594's fix](bug-594-parts-of-shared-work.md) leaves. Version 7 has it too.

**How it shows.** The first member makes 1,500,000 gas of work due in a market, and the second clears that. The third meets no work in company, and none alone, so it gets the usual 1,000,000. On chain only the second is skipped. The third runs dry, its venue hides that, and it is confirmed with no trade.

**Cause.** A member is tried in two states: with all those ahead, and with none. With 40 ahead, the chain can give it any of 2^40.

**How far it reaches.** The venue must hide a lack of gas, and the work must pass the limit. A stranger's transaction that makes such work after the check does the same to any order, plain or guarded, and no check can see that. A postcondition that only the trade makes true ends both.

| Fix | Verdict |
|---|---|
| Try each member behind each run of leading members | Not built. It takes about twenty times the gas, where [that already binds](provider-gas.md), and misses a mix with a gap in it. |
| Raise a limit by what those ahead use more in company than alone | Not built. It sees work that the second member does, and none that it cheaply waives, as in the test. Bug 594 came from such an inference. |
| Make each member's ticket the prerequisite of the next, so that one skip skips the rest | Not built. The guard takes a hidden revert for a success, so that mix stays. And a rival who takes a tenth of the positions would leave about nine members of each carrier to trade. |
| A guard that undoes a member whose gas differs from its check's | Not built. It needs a new contract, and would undo sound trades on a venue whose gas varies. |

None is both sound and cheap.

**Test.** `TestOpenBug751AMemberTradesWhereOneAheadMakesWorkAndTheOneThatClearsItIsSkipped`.
