# Bug 460: a late rerun took a call that it had made for a failure

**Fixed: see the last section. Found by** a developer, a model, in [runs of the rule for reruns](rerun-rule.md). An independent tester, a model, found it too, also with ethers and with an outage of Kestrel.

**How it showed.** A viem script simulates a limit, and sells at market on any error. The limit traded. The job was rerun 30 s later at another price, and sold at market too: 54 of 144 sales traded twice.

**Cause.** A call that was made is simulated on the block of its signing. A node drops that state, so the script got an error. Any other error of the endpoint did the same.

**Fix.** If a simulation fails for a call that the job has made, the run makes no new order until it has met that one.

**Test.** "A rerun makes no call in place of one that was made, and whose simulation now gets an error" failed first. My first fix missed a call that ran on its second send with `repeats`, and that case failed first too. So did one whose failure the rerun had already been shown, which the tester's random load found. The same run on real processes has no double.

**Why no judge saw it.** Every story reran its job at once, through a sound endpoint.

**Cost.** Such a rerun is refused: 19 of those 24 late ones were.

**What is left.** To finish, it needs an endpoint that keeps old state, or a price at which the call passes. "Open bug 460" is expected to fail.
No receipt holds what a call returned, and a script may use that, so the provider does not invent it.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. A step that is made returns its end without running its function, so nothing is simulated on old state. Only a retry within one run still is, moments after the signing.
