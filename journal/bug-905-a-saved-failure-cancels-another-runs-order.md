# Bug 905: one run's saved failure cancelled another run's order, and ended the step for good

**Found by** an independent tester, a model. A run saves a failed try by cancelling its unused key. While that request was on its way, another run saved a sound order there. The cancellation hit it, and a cancelled order was taken for somebody's wish to stop the step.

**Cause.** Reading a key and cancelling it are two requests, and nothing said who had cancelled.

| Option | Verdict |
|---|---|
| A cancellation that applies only to an unknown key | Not built. It is a new field of the API and of the ledger, and would not work before an upgrade. |
| Say afterwards that the cancellation was a run's | Not built. The other run can see the cancellation first. |
| Say so before, under a second cancelled key | Chosen |

The other run's call is still cancelled, and that uses one try. That is just what happens when the failure is saved a moment sooner.

**Cost.** A try that sent nothing takes one more read and one more write. If an operator cancels that very try as well, the step gets its next one.

**Test.** "ends only one try if another run's failure cancels it" in `truth.test.ts`.
