# Bug 502: a rerun's poll never passes if the script skips the send that followed it

**Fixed: see the last section. Found by** an independent tester, a model. It came with the fix of [bug 497](bug-497-a-poll-until-a-deadline.md).

**How it showed.** A script polled a limit's simulation. After three failures it added margin, unless a read showed that done. The poll then passed, and it sent the limit. The rerun skipped the margin, and every poll got a false revert until the script gave up after 25 s. Nothing traded twice.

**Cause.** `Outcomes.show` repeats a poll's failure until the run has met the order that followed it, with no bound.

**Attempt.** A trial build answered such a poll with -32002, after 10 s in which no order was met. In one run of the tester's script, viem's rerun ended with that code. The ethers rerun still gave up after 77 polls, since ethers reports any error of a simulation as a revert.
By reading, it would also refuse bug 497's script, which polls for 14 s before its send. It was not kept.

**Left to try.** Show the noted pass 10 s after the noted failures have run out. Such a rerun is in doubt, so it should make no new order.

**Why bug 497's fix stays.** Without it, a rerun that polls until a deadline cannot finish, even if it repeats every send. Neither bug trades twice.

**Test.** "Open bug 502" is expected to fail.

**Why no judge saw it.** Bug 497's tests always repeat the send.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. Simulations are no longer remembered, so a poll sees the chain, and passes when the call would.
