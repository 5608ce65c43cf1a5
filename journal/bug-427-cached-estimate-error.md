# Bug 427: ethers showed one estimate's error twice, so a rerun traded again

**Found by** an independent tester, a model.

**How it showed.** A script tries a limit twice, 100 ms apart, and then sells at market. One estimate got "header not found". The first run saw two failures. Its rerun saw one, and sold with the limit too.

**Cause.** ethers repeats an answer for 250 ms. The provider outwaited that after a revert, but not after another error, so the job counted one failure.

**Fix.** It outwaits it after every error that counts as a failure.

**Test.** "Each of ethers' quick tries asks for an estimate of its own" failed first. The tester's case has one fill.

**Why no judge saw it.** The test of such an error fell back at once, and never retried.

**Cost.** Such an error comes 300 ms later.
