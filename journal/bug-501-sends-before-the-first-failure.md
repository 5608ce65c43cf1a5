# Bug 501: a rerun in doubt need not repeat the sends from before the first failure

**Fixed: see the last section. Found by** an independent tester, a model.

**How it showed.** One flow's probe passed, and it bought at a limit. Later another flow saw that probe fail, and hedged. In the rerun the first flow's probe failed, so it asked for a market order. That waited until the hedge was met, and was then made. The chain had both the limit and the market, with viem and with ethers.

**Cause.** [The rule for reruns](rerun-rule.md) notes orders only once a simulation has failed, and a rerun waits only for noted orders. The limit had no note.

**Attempt.** A trial build remembered each order that its provider made, and noted them all with the first failure. In one run of the tester's script, both libraries' reruns got -32002, and no market order was made.

It was not kept, because it changes first runs and no load or fault test has run on it. By reading, it has three more drawbacks:

- The first send after a failure writes a note for each earlier order, however many there are.
- A rerun in doubt could no longer skip an early approval that it finds done.
- It misses orders that an earlier run or another provider made before the failure.

**Left to try.** Finish that change. Or let a rerun in doubt list the job's orders, which would leave first runs alone.

**Test.** "Open bug 501" is expected to fail.

**Why no judge saw it.** No test had one flow meet the noted orders while another replaced an earlier one.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. No rerun is in doubt any more: it makes no unnamed call. The seeded scripts of `reruns.test.ts` have overlapping flows.
