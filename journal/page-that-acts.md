# Changes through the page

**The problem.** In an incident an operator watched the page, and then had to find a shell with an admin token to pause or suspend. The page showed neither blocked stops nor a watch's subjects.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a forged request kept out? | As before, the token is in the tab's storage and goes in a header. No cookie exists, no other origin is allowed, and nothing may frame the page. | A session cookie with a second token: new state in executors that keep none, to guard against a risk that only the cookie would bring. |
| May a link ask for a change? | No. The address names only what to show. | A link from an alert to a filled-in dialog: any site could send one. |
| Who gets buttons? | A token whose `scope` in the status is `admin`. The API still decides. | Showing them to all: a reader would learn of the 403 in an emergency. |
| What does a click do? | It reads the lane or chain again, names it, and asks. The change carries the version that was shown. | Acting at once: rows are sorted by health, and move under the pointer. |
| May the page clear a halt? | No, it points to the runbook. | Resuming after a halt can run an order twice. |
| When are a suspension's orders counted? | Once, as its dialog opens | Each second: the count visits every unsigned order under the leader's lock, and tabs are left open. |
| Release or cancel? | Neither is preselected. | One can double a trade, and the other leaves a trader bare. |
| Who hashes a function's signature? | The API, whose input is `function` as people write it | The page has no Keccak, and a library for one field is not worth it. |
| How is a story drawn? | A bar for each cause, longest first, and below it the moments since firing | One bar in segments: the waits are totals, and it would suggest an order of events that is not recorded. |

A stop was delayed by each of a pause, fees, a suspension, a failing check, a stuck lane, dead endpoints and a quota, once each. The first line named the cause each time. Dead endpoints show as a late firing.
None of the rest was measured. `admin.test.ts` drives each change in Chromium on two shards, and has another origin post and frame.

**Limits.** The page sets no ceilings and no draining, and does not list a rehearsal's report. It asks only the executor that served it.
