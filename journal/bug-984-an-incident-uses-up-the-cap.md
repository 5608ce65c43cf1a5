# Bug 984: relays that mined nothing used up the treasury's cap for a day

**Open, and narrowed twice.** An independent tester, a model, found it on real processes.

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

**The first round still counted,** which in the tester's case was 24 of 40 coins. So on a private chain a wei also goes first if no call of the shard has been mined for 10 s, or a block if that is longer. A new leader has seen none.
On a quiet private chain each round so comes a second and a block later, and pays for one more transfer. On the Ethereum model a tester measured 21.7 s where it was 9.7. A cascade's own calls show that the relays work, so its top-ups do not wait.

**What is left.** Top-ups that fall due in an incident's first 10 s count in vain, as do the first that miners shun on a public chain. No sender can know beforehand that a transfer will be mined, and signers must count it before it can be.
Sending top-ups to the public endpoints would spare them the relays, but they are paid ahead of a cascade, and would announce it.

**Tests.** `TestOpenBug984TopUpsInAnIncidentsFirstSecondsLeaveTheCapWhole` shows what is left. `TestRelaysThatMineNothingDoNotUseUpTheCap` and `TestKeysThatFallDueDuringAnIncidentOfTheRelaysLeaveTheCapWhole` failed first. `TestAKeyThatMinersShunKeepsNoOtherFromItsTopUp` guards the turns.
