# Bug 519: the operators' page and its figures mislead

**Open.** An independent tester, a model, found it at 713c57ee.

**How it shows.** A chain that was never read shows its balances, nonces and head as 0. A carrier's view is its first member's, and a stuck one that was later mined shows "Paid 0". With two shards behind a quota, the time to drain was two to ten times too long. No resting stop shows its trigger's last reading.

**Cause.** The API has no value for "not read", and no view of a carrier. The rest was not traced.

**Planned.** Show unread figures as unknown, and give a carrier its own view. The test covers only the first fault.

**Test.** `TestOpenBug519ABalanceThatWasNeverReadIsNotShownAsZero` is expected to fail.
