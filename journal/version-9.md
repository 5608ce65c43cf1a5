# Version 9's formats

**The problem.** This version adds no feature, and users should get those fixes as each node is replaced. So a fix waits for `kestrel upgrade` only if it changes how the ledger applies a command. The [rules of version 8](version-8.md#what-holds-for-all-of-them) still hold.

| Fix | Stored | Rule |
|---|---|---|
| [A lift rests on no check](a-lift-rests-on-no-check.md) | `Rehearsal.DueIn`, `Suspension.LiftedIn`, `UnmarkedFrom` and `UnmarkedTo`, `meta.Lifts`, `LastTries` and `IdleStops` | A lift takes what has been due, as of its own entry. A signed order then gets no further try. A plain stop that reverted before its suspension is due only if it fires. |
| [One run until a trade](one-run-until-a-trade.md) | `Run.Reverts`, `Run.VersionFrom` | A new version revises a run, and a guarded one retries. |
| Bug 853, a revert in a spike | Nothing | A try that is signed from version 9 leaves another while any of `max_fee` is left for it. |
| Bug 886, a carrier's hash | Nothing | A carrier shrinks after its members. |
| Bug 891, an outage in a story | `LastRead` in a chain's record of following | A new leader knows since when triggers were unread. |
| [Bug 1130](bug-1130-a-large-watch-loses-others-subjects.md), a full shard | Nothing | Closed subjects are forgotten early only to make room, the largest watch's oldest first. |
| [Bug 1013](bug-1013-two-tries-in-one-block.md), two tries in one block | Nothing | The story keeps its `included_at`. |
| Bug 995, a rest in a dispute | Nothing | The leader's clock ends a rest after skips or delays while the time is disputed. One that is dated ahead ends at once. |
| Bug 999, a wallet's no-op | `Inclusion.Unmarked` | A transaction without a mark is no lost history's. |
| [Bug 1131](bug-1131-a-pause-that-slides.md), a pause after many trades | `Run.TradedAt` | It counts from the last trade. |
| [Bug 1132](bug-1132-a-readded-subject-shows-armed.md), a watch that is added again | Nothing | A subject's record takes in its earlier runs that are open. |
| [Firing](firing.md) | Nothing | An operation fires at most 2,000 stops, where it fired 6,000. |

No operation is new. The bounds on entries needed no version, since the leader cuts an operation before it is proposed. That is why a shard that version 8 has stopped comes back with one new store.

[What the fixes cost](version-9-costs.md) and [how they were checked](version-9-checks.md) have pages of their own.

## The fixtures of format 8

They were recorded with the release's code, before any change. The constants were already whole.
Seed 1095 of the 1,500 fails on that code, in the judge of a top-up after a restore. That was the judge's mistake, and is mended. So the logs are of the first 1,092 seeds: 110 logs, which show 310 kinds of thing.

`version.Oldest` is still 7, so this build does not refuse a node of version 7. Only an upgrade from version 8 is tested, and the manual offers no other.
