# Bug 437: a stop that a pool held behind a gap got an early no-op

**Fixed,** and the early no-op has [since been deleted](bug-479-early-noop-after-a-passing-failure.md#the-early-no-op-is-deleted). It was found in [the trace of a soak's failed audit](unfired-stops-in-the-audit.md). We first reworded the manual and widened the audit, which [a second reader](judges-read-a-third-time.md), a model, judged a weaker promise.

**How it showed.** The manual gives a no-op after 5 s of a false trigger only to "a stop that no node holds". But a stop whose firing block a reorg removed also got one while a pool held it, and lost a try by that. Three soaks failed their audit with `untrue_reason`.

**Cause.** The rule took "due to be sent again" for "no node holds it". A lane repeats every call behind a gap, and in a private pool every call behind a slow one. Those are guesses that cost nothing while they lead only to a resend.

**Fix.** The early no-op needs a pending nonce that stops at the call itself. Once that no-op is sent, the pending nonce shows whether the next call is held. A sequencer keeps nothing behind a gap, so there all go at once, as before.
Where no pending nonce shows the pool, a stop waits 25 s like any other call, as it did in version 6. The early no-op was never needed for safety.

| Other options, none built | Why not |
|---|---|
| Ask the endpoints for the call by its hash | Base's pool is private, so they find nothing there. That is where the soaks failed. |
| In a private pool, give the first call its no-op once blocks with room have left it out | A pool may hold that one too, under a tip floor or a miner that shuns it. |
| No early no-op anywhere | Lanes would stand for 25 s on public pools too. |

**Cost.** These are the times from a reorg until a lane was clear, in the simulation, once each. Nodes had lost 20 unfired stops and 20 sound calls between them. No sound call lost its try.

| Pool | Blocks | Before | After |
|---|---|---|---|
| Public | 200 ms | 5.1 s | 5.7 s |
| Public | 12 s | 12 s | 12 s |
| A sequencer with a pending nonce | 200 ms | 5.1 s | 5.1 s |
| Private | 200 ms | 5.1 s | **25 s** |
| Private | 12 s | 12 s | **48 s** |

In a public pool each such no-op takes its own signature and send, so distant endpoints make that slower. What is left after 25 s goes together. A stop that is kept can trade on a price that the chain no longer has in its history.
The pending nonce is the word of the endpoint that takes the lane's sends, which is enough for any no-op. It does not show another node's pool.

**The judges.** The simulated chain now logs each transaction that its pool drops or replaces. The audit goes by that, and has lost its excuse for calls behind a gap. It also sees a call that a reorg put back in the pool.
It asks that no pool held the stop when it was given up, and no longer that none did for 5 s, which the manual never said. The simulation allows the early no-op only if a node lacks the call.

**Tests.** `TestAnUnfiredStopThatAPoolHoldsKeepsItsTry` failed before in three of its four cases. `TestUnfiredStopsThatNodesHaveLostCostNoSoundCallItsTry` bounds the cost. `TestAnUnfiredStopIsGivenUpEarlyOnlyIfNoNodeHoldsIt` plants seven violations for the audit.
The soak of seed 351104412, with quotas, ran for 8 minutes with the fix. Its 81,656 orders passed the judge and the strict audit, and the longest gap was 46 s. But only one stop unfired in it.

So it ran again for 6 minutes on a starved host, with a reorg after most falls of the price, before and after the fix. Before, the strict audit found four early no-ops on Base's model. After, it found none, and 45 rightful ones on the other chains. Behind providers, those of one lane came 0.15 to 0.45 s apart.
The soak's own judge failed that second run. It found [bug 455](bug-455-a-stop-that-fires-again.md), and replayed orders that waited unsigned for up to 98 s after the recovery, against 57 s before the fix. The first of those had passed its limit before any stop got a no-op. They were not traced further.
With bug 455 fixed, a third such run of 7 minutes passed the judge and the audit. It had 37 unfired stops on the three chains. The longest gap was 52 s, and the longest wait unsigned 59.7 s.
