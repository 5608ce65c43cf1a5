# Bug 301: version 6's client repeats a job that a newer one ran

**Fixed: see the last section. Found by** an independent tester, a model.

**How it showed.** A job made one call with `signer`. Run again with version 6's client, it made a second fill. A job that version 6's client began was also repeated by a newer one with another sender.

**Cause.** The fix of [bug 281](bug-281-rerun-from-another-sender.md) took the signer out of the keys, and the older client knows only its own.

**Fix.** A call's first order now opens the `oco` set that the older client would give it, so that one's order is superseded. A new call is also looked for under the older key of each of the chain's addresses.

| Option | Verdict |
|---|---|
| Cancel the older key | The older client passes over it. |
| Go back to the older keys, and look under every address | Two senders that start together would both run, and a confined token cannot list the addresses. That brings bug 281 back. |
| Go back to them, and record each job's first sender | Only an order can hold a value. It would have to be an allowed call that must never run. |
| Share the set | Chosen. The others were not built. |

**Tests.** "Version 6's client cannot repeat a call that this one made" and "a rerun from another sender is refused a call that version 6's client made" failed first.
On real processes, with the released client's own code, both cases give one fill.

**Why no judge saw it.** No earlier test went from the new client to the old.

**Cost.** A run lists the lanes once, and each call takes one more read for each of the chain's addresses.

## What is left

- The older client never gets past such a call. It makes one superseded order after another, 63 in its first 15 s. The newer one still finishes the job afterwards.
- A call that followed a failure is in that failure's set, for [bug 329](bug-329-rerun-after-a-restore.md), so the older client repeats it. "Open bug 301", in `provider.test.ts`, is expected to fail.
- An older key is not found from another sender if the token is confined, or the address has no lane any more.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. No client finishes another's job now. This one refuses a job that an older one began, with or without steps. An older client knows nothing of that rule, and no client can teach it, so the upgrade's steps say not to run it on a newer job. The test is "a job that version 7's client began is refused".
