# A rule for a job's reruns

**This rule was removed in version 8.** [A job runs once](job-runs-once.md) says why, and what replaced it. Its code is in commit 713c57ee.

**Problem.** A script sends one call because another's simulation failed, and its rerun must not send both. The provider gave each simulation names, so as to repeat its outcome. A wrong guess traded twice.
Testers broke each new name: see [bug 365](bug-365-a-simulation-is-not-remembered.md) and [bug 428](bug-428-two-providers.md).

**The rule.** A rerun that may have acted on another outcome than an earlier run did makes no new order until it has met that run's orders. A wrong guess then costs a refusal.

- Once a simulation has failed, each new order first saves a note of itself, and of that call's outcomes in their order (`simulations.ts`).
- A rerun is shown those outcomes by their count. If the last was a failure, it lasts until the noted orders are met (`outcomes.ts`). So a call that only ever failed gives no doubt.
- There is doubt if a call has had both outcomes, or if one that the job has made now fails. Later finds added [another sender's failure](bug-495-a-second-sender.md), [a failed estimate with `repeats`](bug-499-overlapping-estimates.md), and [a noted step that the rerun did not simulate](bug-500-overlapping-simulations.md).
- Bugs [501](bug-501-sends-before-the-first-failure.md) and [502](bug-502-a-poll-that-never-passes.md) are open gaps in the rule.

| Option | Verdict |
|---|---|
| Every rerun meets every earlier order before it makes a new one | Not built. It would end all doubles, also those by plain reads. But it refuses for good a script that skips an approval which it finds done, and version 6's manual allows that. The provider sees the same requests in both. |
| The same, but only after any failure | Not built. A batch that skips finished accounts would be refused if one account had failed. |
| Only refuse, and repeat no outcome | Not built. A job whose limit has come to pass could never be finished. |
| Refuse at once | Not built. Overlapping flows meet their orders in any order, so a new one waits while others are being met, and for 10 s more. |
| Repeat outcomes, and refuse in doubt | Chosen |

Failures that end in a pass before any send are not repeated, or a rerun would sit through each old poll. At first they put only that call's own order in doubt, which was [bug 498](bug-498-a-dropped-failure.md). A count alone did not fit a poll with a deadline: [bug 497](bug-497-a-poll-until-a-deadline.md).

**What it replaced.** Three names for each simulation, the limit of 32 on numbered ones, the counts of other providers' sends, and the exception for a call that was made.

**Runs.** On real processes with two shards, 24 jobs of six sales each chose between a limit and the market while the price flipped. They simulated once, twice or in a poll, in one flow or four. Each was cut short twice, and then rerun twice.

| Client | Wait before the last rerun | Sales of 144 that traded twice | Of 48 full reruns, refused |
|---|---|---|---|
| Before | None | 0 | 0 |
| Before | 30 s | 54 | 0 |
| My first rule | None | 2 | 4 |
| The rule | None | 0 | 0 |
| The rule | 30 s | 0 | 20 |

Each row is one run. My first rule lacked the doubt about a call that was made, and these runs found that: [bug 460](bug-460-late-rerun-falls-back.md).
I also first ended the repeating as soon as all orders were met. An older test showed that another flow may not have simulated yet.

A tester's random load of viem and ethers jobs, each cut off and rerun, had 2 of 196 simulating jobs refused with no other fault. With an error for one simulation or estimate in twelve, 60 of 161 ended in a refusal or another error.

**Cost.** After a failed simulation, each new order takes one more write, and each failed call some reads. A rerun lists the job's notes once. Above 10,000 notes, that listing goes through all of a shard's orders.
A script in doubt cannot skip a finished call, and one whose other flows sleep for over 10 s can be refused. A process keeps the handles and failures of its last 1,000 jobs.
