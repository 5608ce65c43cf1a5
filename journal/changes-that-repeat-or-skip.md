# Changes that repeat or skip trades

**The problem.** A version trades once under a watch's name and a subject's words. A definition can give a trade another name, and so repeat it, or give a new trade a used name, and so skip it.
An independent tester, a model, did both with plain commands: bugs [848](bug-848-another-subject-trades-again.md), [901](bug-901-a-twin-watch.md), [858](bug-858-versions-that-start-again.md) and [859](bug-859-a-change-drops-events.md).

**The design.** The API refuses such a definition unless its request names the risk. One function serves the preview and the refusal. Some risks follow from the two definitions alone, and the rest from real answers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is it enforced? | In the executor's API | In the command, the API's callers would have no guard. The ledger has no answers for a definition that it lacks, and a twin's subjects are in other shards. |
| Should a version's set name the contract? | No | It would mend a move to a new venue, and repeat every trade when only the emitter of the events moves. A new name already gives a new venue fresh sets. |
| What is a twin? | A watch of the same contract or resolver that owes the same call, or the same function for the same subject. If they share subjects and none is owed, it counts as one. | Equal events alone would refuse stops beside take-profits. Equal bytes alone would miss a call with a deadline. |
| A subject that opens again during the examination | The present resolver is asked too, and what both owe is no risk | It would look like a repeat, and a busy watch could not be changed. |
| A subject that the new resolver leaves unresolved | Both risks, if it has had a run. Beside another watch of those subjects, a repeat, unless it is a change that calls as before. | At first it counted as no risk. Examining each change of gas would miss a revert that passes by itself. Counting subjects that never ran would let dust force the flag on every change. |
| A name that is removed and comes back | Its runs stand for its subjects ([972](bug-972-a-name-that-comes-back.md)) | Keeping removed subjects would make a removal free nothing. |
| An order that is invalid | Its version counts like any other | At first it did not, and a reload of the allow list examines nothing. |
| Endpoints that are down | Both risks must be named, unless only the round, the gas or the limit changes | Saving unexamined was the old behaviour. |

**What it cannot see.** Two watches that are added before their contract has any log. A name that is removed, and comes back with another parameter of the same size, since the old definition is gone.
Subjects beyond the sample, which the preview counts. An executor of version 8 examines nothing.
