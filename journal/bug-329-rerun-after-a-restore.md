# Bug 329: after a restore, a job's rerun makes a call that had failed

**Open. Found by** an independent tester, a model. It needs a restore, which is beyond the fault model.

**How it shows.** A job buys with a limit, and at market if that reverts. The limit fails, and the market order trades. The stores are restored from a backup that lacks both. The price falls, and a rerun of the job trades the limit too.

**Cause.** A success leaves a mark on chain, and a call that was never signed leaves none. Other clients keep their own record of failures, and replay it. A script that has ended keeps nothing.

**What is done.** A script that still waits for a lost call [replays its failures](bug-330-provider-waits-after-a-recovery.md), and the provider no longer advises a rerun after a loss. The client's README says to look first. The tester's case, in which the job has ended, is not helped.

| Option, none of them built | Verdict |
|---|---|
| Save the stores' history with each job, and refuse a rerun in another | That record is lost with the rest. The job then looks like a new one. |
| Ask whether a later call of the job has run | A key is a digest of its call, which is not known until the script makes it. |
| Number a job's calls, so that their keys can be asked for | The likeliest fix. It changes every key, as in [bug 301](bug-301-older-client-reruns.md), and sends that overlap have no stable numbers. |
| Keep a file of failures beside the script | It needs a setting, and a disk that outlasts the script. |

**Test.** "Open bug 329", in `restore.test.ts`, is expected to fail.
