# Bug 878: a blocked stop was sifted from keys that may not call

**Found by** an independent tester, a model.

**How it showed.** A venue took calls from one key of 16. Plain stop-limits traded 7 to 52 s after their price had come back.

**Cause.** A [sift](blocked-stops.md) went round the addresses, and preferred one only for 10 s after it had signed.

**Fix.** One of a function's plain stops is rehearsed from every address: when it reverts in a new manner, and otherwise once a minute. If it ends in several ways, that function's stops are rehearsed from one address for each way, and any pass counts.
Nothing says which of two reverts is the refusal of a key, so both are tried. A new leader finds that out afresh with its first sift.

| Option | Why not |
|---|---|
| Remember who has signed for the whole term | An election forgets it, and a new venue has no signature yet. |
| Take the address from which the call uses most gas | A refusal that spells out an address can use more than a limit's revert. |
| Rehearse every stop from every address | Sixteen times the cost, for every venue. |

Those were reasoned, and not built.

**Cost.** An `eth_call` for each key, each minute, for each function with plain stops that revert. At a venue with such roles a sift holds half as many stops.
Where both reverts have no data, or each market of one function has its own keeper, the addresses still take turns.

**Tests.** `TestAStopIsSiftedFromTheOneAddressThatMayCall`, and `TestBlockedStopsRunOnceTheyCanAmidTroubles` in the simulation. On real processes the three stops now trade in 0.1 to 0.6 s.
