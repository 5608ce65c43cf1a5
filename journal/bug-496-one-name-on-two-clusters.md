# Bug 496: a job's name on a stopped cluster blocked its sends on another

**Fixed: see the last section. Found by** an independent tester, a model.

**How it showed.** A process rehearsed a job on one cluster, stopped that, and did the job on another from another signer. The first send got 4900 after 30 s.

**Cause.** [Bug 428's fix](bug-428-two-providers.md) joined all providers of one job's name. Each new order was noted through every provider that had seen a failure.

**Fix.** If two clients have no URL in common, their providers count as separate jobs. One then only saves the other's unsaved outcomes, and asks nothing of its cluster if there are none.

**Tests.** "A job's new order does not need another cluster on which that name was used" failed first. The tester's case and control finish.

**Why no judge saw it.** Each story has one cluster and a new name.

**What is left.** If the first cluster's work ended with an unsaved outcome, the send still needs that cluster. The script may be sending because of that failure, so to drop it could trade twice in a rerun. The send is refused instead. By reading, a revoked token on one cluster does the same. "Open bug 496" is expected to fail.

**Cost.** One job through clients with no URL in common has only the protection of separate jobs, which is part of open bug 428.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. Providers share nothing through the process any more. The test is "a run needs nothing of an earlier one's client".
