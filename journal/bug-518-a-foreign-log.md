# Bug 518: a log at the head of a carrier's receipt was given to its first member

**Found by** an independent tester, a model, at 713c57ee.

**How it showed.** The tester put a log there, and the first member showed it as its own. No real chain is known to write one, apart from [the notes that are left out](bug-243-member-logs.md).

**Cause.** The guard wrote nothing before its first call, so that receipt was the same as one in which the member made the log.

**Fix.** Every carrier of version 8 begins with an opening record, and what precedes that is no member's. [The second guard](second-guard.md), since deleted, logged an empty one.

| For a first guard, which cannot change | Verdict |
|---|---|
| Give the first member no logs | Not built. Every order that is not batched is a first member, so all would lose true logs to prevent one that no chain is known to write. |
| Give it those from the first log of its own contract on | Not built. It would drop the transfers that a trade makes before its event. |
| **Put a member without a ticket first** | Kept. The guard refuses it and logs that. It is 74 bytes, nearly all zero. |

**Test.** `TestALogFromBeforeTheGuardRanIsNoMembers` replaces the expected failure, and takes its logs from each guard's bytecode. The simulation requires an opening of every carrier of version 8.

**Left.** A carrier that is signed before the version is raised has none, since stores of version 7 rebuild its bytes.
