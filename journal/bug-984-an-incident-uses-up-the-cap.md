# Bug 984: relays that mined nothing used up the treasury's cap for a day

**Open, and narrowed.** An independent tester, a model, found it on real processes.

**How it showed.** For 100 s, relays acknowledged calls and got none mined, while 16 keys were due. `status` then said that 40 of 40 coins were paid, where none were. The keys stayed low after the relays were mended.

**Cause.** A top-up that a no-op replaces counts against the cap, since [signers cannot see the chain](treasury.md). A whole new round followed each round of no-ops at once.

**Fix.** If the last top-up that was mined is a no-op for time, the next is one wei, and goes alone. Whole top-ups follow once such a one is mined. The keys that are due take turns to get it, since miners may shun just one.
A new leader reads all of that from the ledger.

| Other ways, not built | Why not |
|---|---|
| Wait longer after each round | It delays top-ups after the incident, when keys may be dry. And the second round already took all that was left. |
| One whole top-up at a time | Ten minutes would still use up most of the cap. |
| Refund the cap | Signers would take the stores' word for it. |

**Cost.** After a top-up's no-op, the next waits for one more block and pays for one more transfer.
In an incident of two hours these use up the 256 numbers within which a recovery finds a lost top-up at once.

**What is left.** The first round of an incident still counts. In the tester's case that is 24 of 40 coins, and the keys now get the other 16 once the relays are mended.
Only a wei before every round would prevent that, and each cascade's top-ups would then come a block later.

**Tests.** `TestOpenBug984TheFirstTopUpsOfAnIncidentLeaveTheCapWhole` shows what is left. `TestRelaysThatMineNothingDoNotUseUpTheCap` failed first, with an election and without. `TestAKeyThatMinersShunKeepsNoOtherFromItsTopUp` guards the turns.
