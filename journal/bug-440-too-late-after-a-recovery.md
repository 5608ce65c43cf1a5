# Bug 440: `too_late` is not final for a try that outlasts a recovery

**Found** while fixing [bug 433](bug-433-too-late-was-not-final.md). **Fixed** from version 7.

**How it showed.** An operator can end a recovery though a lane could not be fenced. An order that the restored state showed as signed there answered revisions with `too_late`. Once its try was void it was held, and a late copy of such a revision was saved.

**Cause.** The ledger left this refusal unrecorded on purpose. The lost history may have accepted that very revision, and only its replay frees the held order.

| Option | Verdict |
|---|---|
| Record the refusal | A revision that was accepted would be refused for good, and its stop held until its client made up a higher one. Not built. |
| Answer 504 `recovering` | **Chosen.** The outcome is unknown, and `replay` asks again until it is known. |

**Cost.** That `replay` does not return for as long as the nonce is open, unless it cancels the key. Its other orders are saved and freed meanwhile.

**Test.** `TestARevisionHasNoVerdictWhileATryOutlastsARecovery` failed first. It replaces the open bug's test, which expected `too_late` both times. The case has not been run on processes.

**Why no judge saw it.** The simulation's operator fences every lane.
