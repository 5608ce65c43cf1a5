# Bug 864: dust in every block put off a liquidation

An independent tester, a model, found it. **It is mended where the conditions stay the same, and so does the call or its intent, and otherwise open.**

**What happened.** With 250 ms blocks and endpoints 200 ms away, a subject whose version changed in each block was not signed in 60 s, and spent 250 keys.

**Why.** Each version was a new run, which had to rest, fire and wait for a block before the next answer disowned it.

**The mend.** From version 9 the subject [keeps its run](one-run-until-a-trade.md), with its place in the queue.

That alone left it to luck, since a check still had to fit between two versions: the plain subject traded after 6.7 s once, and after 15.1 s the next time.
So while a run is being checked, the leader sets a new version aside and asks again, if the last one lasted under 2 s and it asks for the same trade. A client's trailing stop is held back in the same way.

The plain subject then traded after 2.1 to 2.3 s in three runs, beside 1.3 to 1.6 s for a quiet one.

**That rule first went too far.** It compared only the conditions and the intent, and two missing intents were equal. A second tester, a model, changed a stop's size and put it off until tomorrow, within 2 s of another change. Kestrel heard that, and signed the old terms in 2 runs of 3.
The same trade now means the same conditions, no later start, no earlier expiry, and either the same call and limits or the same stated intent.

**What is left.** A resolver whose call changes with each version, and that gives no intent, again depends on a check fitting between two versions. The tester's own case is of that kind, and the figures above are from before this change. Kestrel cannot tell such dust from a trader's edit, and an unwanted trade is worse than a late one.
The same goes for dust that moves the trigger or the intent. The second tester's plain subject, whose trigger moved a little and stayed true, was not traded in 60 s with endpoints 300 ms away. With 200 ms it took 12 and 17 s, and under the guard 3.4 s. No mend was built: setting such a version aside would sign on a trigger that its trader may have withdrawn.

| Option, weighed and not built | Verdict |
|---|---|
| Set any version aside once a run has lost three checks in a row | A trader's real edit amid the dust would be heard, and the old terms signed all the same. |
| Do not ask the resolver while the run is being checked | It is the same, but hides the edit. |
| Ask the resolver and check its order in one call | That saves a round trip, but a new version still comes before the signature if endpoints are a block away. |

**What it cost.** A run may be signed on an answer that is fresh, but no longer the newest.

**Tests.** `TestAStopWhoseVersionChangesInEveryBlockTrades`, `TestOnlyAQuickSecondVersionWithTheSameConditionsWaitsForItsRunsCheck` and `TestANewVersionKeepsAFiredRunAndItsPlace`. `TestOpenBug864AStopWithNoIntentWhoseCallChangesInEveryBlockTrades` and `TestOpenBug864AStopWhoseTriggerMovesInEveryBlockTrades` are expected to fail.

The first of those was one block stricter than its family's judge by mistake: it failed at the last allowed block even if the run had traded in it. That showed in 2 seeds of 24, and in CI's once other changes had shifted its timing. It now has the judge's own bound, and its stop gives an intent.
