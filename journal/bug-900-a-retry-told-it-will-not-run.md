# Bug 900: a retry was told that its call would not run, while it ran

**Found by** an independent tester, a model. A send threw 4900 with its order saved. Its retry came while a step's function was running, and got -32003. The script made another call in its place, and both traded.

**Cause.** `Calls` refused the request before it asked whether the call had an earlier send.

**Fix.** Such a retry gets 4900. It is not let through, since it could also be a step's function that uses the wrong provider, and that step would then be saved as failed.

Every other place that says "will not run" was then read.

| Place | Verdict |
|---|---|
| Kestrel refuses a step's order | **Wrong too.** An earlier send of the function, or another run, may have saved a call. The key is now barred first, and the answer goes by what it holds. |
| A function sends after it has returned | **Wrong too,** if it had sent before. That now gets 4900. |
| An endpoint's code | Wrong: [bug 845](bug-845-an-endpoints-error-fails-a-step.md) |
| Kestrel refuses an unnamed call | Right. It counts only for the first request, and only as `NotSavedError`. |
| Kestrel refuses the probe of a run's first send | Right. The call has no order yet. |
| An order has failed unsigned | Right. `judged` holds back `nonce_taken` and an undone end. |
| A request has a `nonce`, another chain or no `to` | Right. Nothing is sent, and no send of that form ever was. |

**Cost.** A refused step asks Kestrel before its function hears of it.

**Tests.** The first two under "a call that may be saved" in `truth.test.ts`. Both fail without the fix.
