# Bug 91: after a second restore, a replay brought cancelled stops back

**Found by** an independent tester, a model.

**How it showed.** 20 stops were cancelled while `replay` waited. A second restore lost that, the replay began again with its old history, and 20 of 20 traded.

**Cause.** The history was taken once, and used for every generation.

**Fix.** A replay that meets a new generation ends with an error (`ErrStaleHistory` in Go), and its caller takes the history anew. Having the client remember its own cancellations would have kept the restart, but misses those of any other process.

**Tests.** `TestAReplayDoesNotGiveASecondRecoveryItsOldHistory`, which failed first. The TypeScript test of a replay had expected the restart, and now expects the error.

**On real processes.** The case was changed to call again after the error, as the manual says. 0 of 20 traded, as in the control.

**Cost.** A replay no longer starts again by itself.

**Still open.** If the stores are lost while a replay is submitting, that submission's retries reach the next recovery before the replay notices. A submission would have to name its generation. There was no attempt yet.
`TestOpenBug91ARestoreDuringAReplaysLastSubmissionGetsNoOldHistory`.
