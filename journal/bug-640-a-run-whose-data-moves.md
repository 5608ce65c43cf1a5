# Bug 640: a run whose data moves gets a no-op in place of its bump

**Open.** An independent tester, a model, found it.

**What happens.** A [watch's](watches-in-the-ledger.md) resolver owes one version, whose call data changes with time, as with a deadline or an amount with interest. Its run is signed in congestion, and needs fee bumps.
The next answer has other bytes, so the run is cancelled and gets a no-op. A plain run's successor waits until that is final, and can meet the same. With 400 confirmations the tester saw no trade in 30 s, where a steady subject took 4.5 s. Under the guard it took 4.3 s.

**Why.** It is the price of an earlier mend: Kestrel's own bumps had got stops mined that their traders had cancelled or moved. Nothing in an answer tells interest from a trader's change.

| Option | Verdict |
|---|---|
| Excuse a later expiry alone | Built. It is no part of the call, so it cannot be a change of the trade. |
| Bump while the version is the same | Rejected. A stop keeps its version when its trader moves it, so the old terms would trade. |
| Let the resolver name the part of its terms that counts, such as by a digest | The likely mend. It changes the resolver's interface, and was not built. |

**Meanwhile,** round what moves, as the Aave resolver does, or use the guard.

**Test.** `TestOpenBug640ARunWhoseDataMovesIsBumpedIntoABlock` runs a steady stop first, as its control.
