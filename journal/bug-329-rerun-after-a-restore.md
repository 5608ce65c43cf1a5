# Bug 329: after a restore, a job's rerun makes a call that had failed

**Fixed: see the last section. Found by** an independent tester, a model. It needs a restore, which is beyond the fault model.

**How it showed.** A job buys with a limit, and at market if that reverts. The limit fails, and the market order trades. The stores are restored from a backup that lacks both. The price falls, and a rerun of the job traded the limit too.

**Cause.** A success leaves a mark on chain, and a call that was never signed leaves none. Other clients keep their own record of failures, and replay it. A script that has ended keeps nothing.

**Fix.** A mark also names its order's `oco` set. So the next order after a failure joins the failed call's set (`places.ts`). After the restore, the rerun's limit is `superseded`, and the script is shown that as its failure.

| Option | Verdict |
|---|---|
| Save the stores' history with each job, and refuse a rerun in another | That record is lost with the rest. |
| Keep a file of failures beside the script | It needs a setting, and a disk that outlasts the script. |
| One set for each position in the script | A rerun that skips a finished step, such as an approval, would have its next call superseded. |
| One set for a failure and what follows it | Chosen. The others were not built. |

A call's own tries used to share one set, and now may not. So a new order is first checked against its next three tries, and fails if one of those exists.

**Tests.** "A job that ended before a restore takes the same path in each rerun", and the one after it in `restore.test.ts`, failed first.
On real processes, a job with two failing limits and a market order was rerun twice after a restore. It has one fill under viem and ethers, with `signer` and with `guard`.
One older test changed. Where a call had failed and then run, a rerun after a restore used to see only the success. It now sees both, as the first run did.

**Cost.** A new order takes three more reads for each shard. If a rerun sends other calls after a failure than the first run did, one may join a set that is taken. It then waits until the winner is final, and goes as a new order.

## A script that lives through the restore

Another independent tester, a model, had the script go on after the recovery. Its last success had been found by its mark, so it saw no lost order, and replayed nothing. The sets now give that case one fill.
An order of the run that a recovery has found also begins a replay now, which saves the failures that no set covers. "A script that lives through a restore replays its failures" failed first.

## What is left

- **A call of which only a simulation failed.** The same real run with `simulateContract` has two fills. Such a call opens no set, since the script may well send it later.
- **Several failures at once, or sends that overlap.** A mark names one set, so a success stands for one line of failures. "Open bug 329", in `restore.test.ts`, is expected to fail.

[The rule for reruns](rerun-rule.md) does not reach these. A restore loses its notes, and a lost order is in no listing until its key is used. So the rerun looks like a first run. Two more ways were weighed, and not built:

| Option | Verdict |
|---|---|
| A failed simulation opens a set too | With no restore, a rerun that skips an approval would see the later call superseded, and fall back. That is a wrong answer within the fault model. It also widens [bug 301](bug-301-older-client-reruns.md). |
| Each fallback joins one set of the job, which each new order first probes | Only an order can probe a set. Every call would take a second, allowed order that must never run. |

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. A run's first success is in one of 16 sets that any later run asks about, so a restore does not make a rerun look like a first run. A step and its fallback share a set through `oco`. `reruns.test.ts` restores real stores, in place of the scripted ones of `restore.test.ts`. Two steps without `oco` are two names, and after a restore both can run.
