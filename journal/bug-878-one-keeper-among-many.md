# Bug 878: a blocked stop was sifted from keys that may not call

**Found by** an independent tester, a model.

**How it showed.** A venue took calls from one key of 16. Plain stop-limits traded 7 to 52 s after their price had come back.

**Cause.** A [sift](blocked-stops.md) went round the addresses, and preferred one only for 10 s after it had signed.

**Fix.** One of a function's plain stops is rehearsed from every address: for each manner in which it reverts, once a minute. If it ends in several ways, that function's stops are rehearsed from one address for each way, and any pass counts.
Nothing says which of two reverts is the refusal of a key, so both are tried. A new leader finds that out afresh with its first sift.

| Option | Why not |
|---|---|
| Remember who has signed for the whole term | An election forgets it, and a new venue has no signature yet. |
| Take the address from which the call uses most gas | A refusal that spells out an address can use more than a limit's revert. |
| Rehearse every stop from every address | Sixteen times the cost, for every venue. |

Those were reasoned, and not built.

**What a second tester found.** An independent tester, a model, broke the first fix in three ways.

| Case | Cause | Now |
|---|---|---|
| With 64 keys, one stop of the largest size made the leader drop its follower again and again. | A poll held the whole stop once for each key. The simulation's bound on frames spared sifts. | A poll leaves out the conditions, and goes in parts. A stop's copies in a sift are bounded by bytes, and the simulation bounds sifts too. |
| At a venue that looks at the key last, stops again waited up to 70 s. | A later poll of a stop that was past its limit ended alike from all keys, and the refusal still counted as known. | A manner is known only while a poll explains it. |
| With one key lacking its role, `status` gave that refusal as every stop's cause. | The smallest group's revert was shown. | It is that of the key that last signed for the function, or else of the most keys. |

If only a few keys may call, and none has signed since the last election, `status` still shows the refusal.

**Cost.** An `eth_call` for each key, each minute, for each function and manner in which plain stops revert. At a venue with such roles a sift holds half as many stops.
If its refusal spells out the address, each refused key is a group, so with 12 of them a round took 9.6 s in place of 1.1.
Where both reverts have no data, or each market of one function has its own keeper, the addresses still take turns.

**Tests.** `TestAStopIsSiftedFromTheOneAddressThatMayCall` and the three after it, and `TestBlockedStopsRunOnceTheyCanAmidTroubles` in the simulation. On real processes the three stops now trade in 0.1 to 0.6 s.
