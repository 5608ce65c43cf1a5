# Version 8's formats

**The problem.** Ten rules change what the ledger stores or does, and they are built one after another. Earlier versions took their fields as they came.
That left `Amends` with 14 fields of four versions, and over 200 tests of the version inside the ledger's rules. So the changes were laid out together first.
Version 8 may change until its release. A field enters the code only with the rule that uses it.

## What holds for all of them

1. **One gate.** Every new rule depends on `l.version >= 8`. A cluster runs this build at 7, beside the release, until an operator raises it.
2. **An order keeps the terms under which it was accepted.** `meta.LastBefore8` tells the old ones by their ID, and costs an order no byte.
3. **What few orders need stands behind a pointer.** A million resting stops pay eight bytes for it, and a nil is one byte on disk.
4. **A fact rides on an entry that is written anyway.** No rule adds an entry for each order, or for each block that an order waits.
5. **The ledger holds what must survive an election, and nothing that can be learnt again.** Learnt sizes and quotas are the leader's.
6. **A field that a store of version 7 would drop is refused until the raise,** by `Spec.NeedsVersion`. A new operation is proposed only from 8, since an old store would skip it and fork.

## Built

| Rule | Stored | Operation |
|---|---|---|
| [A stop's default retries](bug-504-a-wick-uses-up-a-stop.md) | `Spec.RetriesByDefault`, which the ledger clears for an older key. `Since8` in a recovery's record and in a lost call. | None |
| [The whole cost of a guarded order](bug-231-two-tries-one-max-fee.md) | `Spec.CountsOverhead`, `Member.Overhead`, `Seat.Overhead` | `Submission.ShortOfOverhead` |
| True ends after a deep reorg or a recovery | The reason `undone`, `FeeIncomplete` and `Told` in orders and events, `Event.InRecovery`, `meta.UnnamedFees` | None |
| [A used key](used-keys.md) | `laneRecord.Start` | `Configure.AcceptNonce` |
| [A member's raise, and the opener](bug-594-parts-of-shared-work.md) | `Member.Raise`, `Manifest.Opened` | None. The ledger rebuilds a carrier from its manifest. |
| [Halving](halving.md) | Nothing | `Op.Oversized` |
| [One member's trouble](one-members-trouble.md) | Nothing. The halving of company is counted from `Tries`. | None |
| [Blocked stops](blocked-stops.md) | `LastCheck.BlockedSince`. The state stays `Waiting`. What blocks a stop is the leader's, and is learnt again after an election. | A `Ruling` blocks, and `Op.Wake` queues the stops that it names. |
| [A given-up try's verdict](bug-561-a-lost-verdict.md) | `Seat.Ends`, set sooner | None |
| [A refused order's 30 s](bug-591-elections-prolong-a-refused-order.md) | `LastCheck.RefusedSince` | `Ruling.RefusedSince` |
| [Conditions that the venue enforces](enforced-conditions.md) | `Condition.Enforced`, which is part of the order's content, and `Manifest.EnforcedReading`. `Record.Condition` counts among those that were carried. | `Manifest.EnforcedGas` |
| [Watches](watches-in-the-ledger.md) | Table `n`: each definition with its generation and cursor, and each subject with its last answer's digest, its open runs and its pause. A run is an ordinary order under a reserved tag. | `Op.Watch` defines or removes. `Op.Resolved` has the follower's epoch, the answers and the new cursor. |
| [An order's story](an-orders-story.md) | `Order.Story`, `chainRecord.ObservedAt` | `Op.Holdups` beside a write, a ruling or an observation, or alone for orders that expired or were cancelled. `Reading.Age`. |
| [The end of a stall](end-of-a-stall.md) | `meta.SettleAt` | None |
| [Suspensions](suspensions.md) | `meta.Suspensions`, of which each shard has its own copy, and `Order.Rehearsal` | `Op.Suspend`, `Op.Lift` and `Op.Rehearsed` |
| [Retention](retention.md) | Table `O`, whose row takes the place of a shrunk order's in `o`. `meta.Shrunk`, `LastShrunk` and `ShrunkDays`, `laneRecord.ShrunkTo`. | `Op.Shrink` names each order with a sum of what the archive has. |
| [Bases in parts](bases-in-parts.md) | `group.ChangedAfter`, and an hour in the row of a late attempt's hash | None |

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is *blocked* a state? | A mark on `Waiting` | A seventh state would change the API, the events and `meta.Counts`, and old clients switch on states. |
| Where does a story live? | In the order | Events end after seven days, and a table of its own would double the writes of a cascade. |
| Is a run a new kind of order? | No | Restores, marks and `oco` would each need a second rule. |
| Is a suspension a hold on each order? | No, a rule that is matched when an order is handed out and journaled | Setting one would rewrite a million orders in one entry. |
| Does a shrunk key leave the index of keys? | No | Every lookup of a new key would read two tables. |
| Does the old build checkpoint before the new one runs, so that no old log is replayed? | No | Every old format must open whole, and a backup is a base and a log. So the ledger keeps its old rules, and only the ledger does. |

These are arguments on paper.

## Nothing trades below 7

Data of version 6 has the secret of the marks, and raises itself to 7. Older data goes to 5, keeps and shows its orders, and gives out no lease until `kestrel upgrade` brings a secret.
One test at the leases replaces the tests of the version in the leader, the scheduler, the lanes and the signers, the wait behind relays after a restart, and the second way to renew a fence. It ends [bug 33](bug-33-no-trial-of-its-own.md).

Refusing new orders there too was considered. But a repeat of a saved key must still be answered truly, and an accepted order that waits breaks no promise.

**Two suites had been testing versions that no cluster ran,** and only the removal showed it.

- The follower's tests fed it a whole list of triggers, as a leader of version 5 did. Fed as today, they found [bug 562](bug-562-slow-passes-stop-the-sweep.md).
- The sweep of markets signed its orders at version 4, whose calls never get a no-op for a price. Seven of its runs failed. I first blamed the fix of bug 436, which had just landed.
  But 713c57ee fails the same seven, with the same counts, once its rig says version 7. That is [bug 385](bug-385-a-price-between-the-ceilings.md), and they are now its expected failure. In a spike like C3's, 1.7% of Base's orders lose a try and 10% of Ethereum's, in the first market.

A wrong first try: the test was at the review of leases, so a lane kept the name of its last holder, and `status` showed a holder that held nothing.

## The fixtures of format 7

They were recorded with the release's code, before any change. Three things went wrong.

- The release's constants had last been recorded in mid-development, and lacked 22.
- The test that makes a store's data halted its chain and then submitted orders. Since version 7 a new order waits for a block, so it hung. It now halts only inclusion until they are signed.
- Seed 1358 of the 1,500 failed on the release's own code, so the logs are of the first 1,350. That seed was a real unwanted trade, [bug 561](bug-561-a-lost-verdict.md).
