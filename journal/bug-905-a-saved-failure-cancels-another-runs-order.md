# Bug 905: one run's saved failure cancelled another run's order, and ended the step for good

**Found by** an independent tester, a model. A run saves a failed try by cancelling its unused key. While that request was on its way, another run saved a sound order there. The cancellation hit it, and a cancelled order was taken for somebody's wish to stop the step.

**Cause.** Reading a key and cancelling it are two requests, and nothing said who had cancelled.

| Option | Verdict |
|---|---|
| A cancellation that applies only to an unknown key | Not built. It is a new field of the API and of the ledger, and would not work before an upgrade. |
| Say afterwards that the cancellation was a run's | Not built. The other run can see the cancellation first. |
| Say so before, under a second cancelled key | Built first. A second tester, a model, had a run die after that note. An operator's later cancellation then passed for the run's, and the step traded. |
| Say so before and afterwards | Chosen. A run that finds only the first note waits 5 s for the second, and then takes the cancellation for an operator's. |

The other run's call is still cancelled, and that uses one try. That is just what happens when the failure is saved a moment sooner.

**Cost.** A try that sent nothing takes one more read and one more write. If an operator cancels that very try while the run's cancellation is on its way, the step gets its next one. If the run dies between its cancellation and its second note, the step ends as before.

**Test.** "ends only one try if another run's failure cancels it" and "a run that died as it saved a failure does not undo a later cancellation" in `truth.test.ts`.
