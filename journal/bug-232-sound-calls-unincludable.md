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

## The third fix let a line outlast the 60 s

Another tester, a model, had miners shun 20 calls whose price source then went down. Each was failing its check, so none cleared the line, and each took a turn of 5 s. Eight nonces were used at 60 s, where the last release used all at 40 s.

The rule was too wide. A failed check explains why a call is stuck only if that keeps it from the chain: it needs a resend or a price that it may not have. Such a call still clears no line.
One that nodes hold was shunned as well. It now clears its line, unless every call behind it can still have a turn within the 60 s, with a turn to spare.

`TestALineOfShunnedCallsIsClearedThoughTheirChecksFail` failed before, with a dead source and with false triggers. The judge of gaps sees it, but no story had a long line that was both shunned and barred.
On real processes all 20 nonces are now used at 40 s, as in the control. The first case still gives no sound call a no-op.
One of its two reruns had five calls unmined when it stopped, at 32 s. It stops on a sum of nonces, to which new orders add.

**Cost.** A sound call at the end of such a long line loses its try as `delayed`, as it does behind any shunned calls.
