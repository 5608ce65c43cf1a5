# Bug 232: sound calls ended as `unincludable` after a reorg behind a full quota

The soaks of seeds 351104412 and 3727483896 showed it, and an independent tester, a model, reduced it. A reorg undid 300 sound calls with `once`, among stops that it unfired, while new orders filled the quota. Forty-five of the sound calls got no-ops, though no miner had seen them again.

It had three causes.

| Cause | Fix | Test |
|---|---|---|
| New orders starved the checks of the undone calls. | [What is signed is finished first.](finish-first.md) | `TestWhatIsSignedIsFinishedBeforeMoreIsSigned` |
| Every no-op for time blamed its call. | [Only evidence counts.](blame.md) | `TestABystanderIsNotCharged`, `TestACallInAnOutageIsNotCharged` |
| An unfired stop's no-op cleared the line behind it, as a shunned call's does. | A call that was failing its check clears no line. | `TestUnfiredStopsClearNoLine` |

I had expected the first fix to be enough. With it alone, 15 sound calls still got no-ops on real processes. With all three, none did.

The judges had seen such ends, and had each been given an excuse. The simulation had no reorg behind a quota. `auditBlame` now watches every run. The two pages above give the costs.
