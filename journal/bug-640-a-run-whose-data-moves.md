# Bug 640: a run whose data moves gets a no-op in place of its bump

An independent tester, a model, found it.

**What happened.** A [watch's](watches-in-the-ledger.md) resolver owes one version, whose call data changes with time, as with a deadline or an amount with interest. Its run is signed in congestion, and needs fee bumps.
The next answer has other bytes, so the run was cancelled and got a no-op. A plain run's successor waits until that is final, and can meet the same. With 400 confirmations the tester saw no trade in 30 s, where a steady subject took 4.5 s. Under the guard it took 4.3 s.

**Why.** It was the price of an earlier mend: Kestrel's own bumps had got stops mined that their traders had cancelled or moved. Nothing in an answer told interest from a trader's change.

**The mend.** An order has an `intent`: the resolver's digest of all that the trader can change. A run that holds a slot stays owed while its version and its intent are the same. An unsigned run still takes the newest terms, so each try begins on them.
The leader binds the digest to the resolver and to the contract that is called, since an operator may change resolvers just because the old one's calls were wrong.

| Option | Verdict |
|---|---|
| Excuse a later expiry alone | Built before, and kept. It is no part of the call. It used to overwrite the run's digest, so a try that became void could go again with the old expiry. It is now a case of the same test. |
| Bump while the version is the same | Rejected. A stop keeps its version when its trader moves it, so the old terms would trade. |
| Ask again with the old block's time, and excuse the change if the old bytes come back | Rejected on paper. It needs no word from the resolver, but only finds what the clock moves. An index of interest or a price moves by other people's calls, and a lender that has accrued since reverts at an earlier time. |
| A mask of the words that may move | Rejected on paper. A trigger's value moves too, as a liquidation price does with funding, and that is also the word that a trader changes. Only the resolver can tell them apart. |
| Keep a guarded run on its old terms while any try is open | Rejected. It can be revised at once, under the same ticket, so it loses little. |

**What remains.** A resolver that gives no intent is treated as before, on purpose: a late trade can be made again, and a wrong one cannot be undone. The subject's note now names the cure.
An intent that leaves out something which a trader can change has that call bumped on old terms. A signed call whose own deadline passes still needs its no-op.

**Tests.** `TestARunWhoseDataMovesIsBumpedWhileItsIntentStands` requires that the first signed bytes trade, and that they do not once the stop is closed or moved, or its resolver changed.
A quarter of the storms' stops now accrue. The rule that no bump is signed on terms long given up catches a planted intent that covers nothing.
