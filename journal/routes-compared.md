# One story on every route

**Problem.** The order rules are written twice in the check: once for a plain call, and once for a member's record. Each judge held an order only against the promises, which allow it to wait. So a guarded order could wait where a plain one failed, and trade later ([bug 225](bug-225-reverting-condition.md)).

**Rule.** Whatever the manual does not list as a difference is the same with the guard as without.

`TestStoriesEndAlikeOnEveryRoute` tells one seeded story to four simulated clusters: plain, guarded, batched and mixed. Orders draw from sixteen traits, beside brackets, cancellations and revisions.
After each of four acts, every order's state and reason and the venue's positions must be the same in all four. The usual checker watches each telling too.

| Option | Result |
|---|---|
| Compare the ends of the storms that CI already runs | Not built. Under faults a race decides many ends, so it would need a list of excuses, and those hide bugs. |
| Real processes, as `lab/bothways` has | Not built. A story has 90 s of chain time on each route. |
| **Calm stories, whose market moves only while orders rest** | Chosen. It has no exception at all. Twenty seeds take about 5 s. |

On the code before the fix, 15 of 20 seeds failed, all for bug 225. My first form also failed 3 of 60 after it, wrongly: a stop whose call reverts is `queued` for a moment each time it fires. The story now waits up to a second for that to pass.

**What it cannot see.** Orders whose checks depend on each other's trades, since their order is a race on any route. Deadlines of an hour. Whatever lies below the simulation, such as a node's cap on gas or a key's delegation. Those have tests of their own.
