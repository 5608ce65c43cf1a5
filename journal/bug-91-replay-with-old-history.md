# Bug 91: after a second restore, a replay brought cancelled stops back

**Found by** an independent tester, a model.

**How it showed.** 20 stops were cancelled while `replay` waited. A second restore lost that, the replay began again with its old history, and 20 of 20 traded.

**Cause.** The history was taken once, and used for every generation.

**Fix.** A replay that meets a new generation ends with an error (`ErrStaleHistory` in Go), and its caller takes the history anew. Having the client remember its own cancellations would have kept the restart, but misses those of any other process.

**Tests.** `TestAReplayDoesNotGiveASecondRecoveryItsOldHistory`, which failed first. The TypeScript test of a replay had expected the restart, and now expects the error.

**On real processes.** The case was changed to call again after the error, as the manual says. 0 of 20 traded, as in the control.

**Cost.** A replay no longer starts again by itself.

## A submission that was under way

If the stores were lost while a replay was submitting, that submission's retries reached the next recovery before the replay noticed.
From version 5, `GET /v1/recovery` gives a `history`, which names every shard's generation, and both clients send it with each batch of a replay.
A shard with another generation notes nothing and answers `recovering`. The ledger checks that, since the recovery's first entry can overtake a request.
The clients also compare `history` each time they look, so they notice a recovery that began and ended in between.

`TestARestoreDuringAReplaysLastSubmissionGetsNoOldHistory` failed before the fix. It had counted the retries at a scripted server. It now runs the real API and ledger, and checks that the order is not vouched for.

On processes, a batch with the old `history` left its order held, and one with the new freed it.
