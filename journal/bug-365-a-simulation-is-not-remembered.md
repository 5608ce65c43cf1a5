# Bug 365: a rerun made a call whose simulation had reverted

**Fixed: see the last section. Found by** a developer, a model, while fixing [bug 370](bug-370-simulation-of-a-second-send.md).

**How it showed.** A viem script simulates a limit order, sees it revert, and trades at market. The price moves, and the job is run again. The simulation passed, and the limit was sent too.

**Cause.** A simulation is an `eth_call`, like any read. Nothing was saved of it, as it is of ethers' estimate.

**Fix.** A send first saves a note, which is a cancelled key, for each `eth_call` from the account that has failed and not passed since (`simulations.ts`). In a rerun, a simulation that has a note reverts.
Any error counts, since a script that catches one may take it for a revert.

| Option | Verdict |
|---|---|
| Save the revert as a failure of the call | If the first run later made the call after all, a rerun's send meets that failure in place of the success. |
| One note for the call | It would revert for ever, also after the approval that it lacked. |
| Number the call's simulations | A script that polls until a deadline can poll once more in its rerun. |
| Name it by how many sends had ended | That varies when sends overlap. |
| Both names | Chosen. The others were not built. Only about 32 of a call's failures between two sends are numbered, so a long poll costs no more. |

**Tests.** "A rerun's simulations fail up to the send that followed" and "a simulation that failed does so in a rerun whose other sends come sooner" failed first. A third shows that nothing is kept if the script died there, or polled until the call passed.
On real processes, the script above has one fill after its rerun, with `signer` and with `guard`.

**Why no judge saw it.** The stories of reruns took a simulation for a read, which may change.

**Cost.** A run's first `eth_call` from the account also reads Kestrel, and fails with 4900 while that is away. In a job that has notes, each such call takes three reads, and its send one more write.
viem asks four times for a simulation that fails, so one leaves five cancelled keys. A note has no revert data, so a script that needs the reason cannot get past a revert that is only remembered.
A view that failed just before a send fails there in each rerun too. A restore can lose the notes, which is part of [bug 329](bug-329-rerun-after-a-restore.md).

## The fix first caused another double

Its developer ran 24 jobs of six concurrent sales each on real processes, stopped each at a random moment, and reran it twice at other prices. In four of eight runs, one of the 144 sales traded twice.
Another sale's send had saved a failure on which the script never acted, since viem's retry passed and the limit was made. A later rerun met that note, and sold at market.

Now no note counts against a call that the job has made. With `repeats` that would be wrong, since a later slice may have made it. So a send also notes which simulation passed, and that one passes in every rerun.
Both cases of "a simulation that passed on its retry does so in a slower rerun" failed first.
Ten more runs had one fill for each of 1,440 sales. In six of them every job simulated, and half had `repeats`.

## Two more doubles

An independent tester, a model, showed two more doubles on real processes. Each needs only a price that moves, and a rerun.

- A simulation passes and then fails, with no send between. Both have the same count of sends, so the rerun fails the first too. That false revert came with the fix, though the script also traded twice before it.
- A script polls a simulation while the job's other provider sends. The rerun's eighth poll passed. By reading, the other's sends end sooner in a rerun, so their count differs, and numbers cover only eight of viem's polls. Before the name had that count, the ninth passed.

Both are fixed by [a rule for reruns](rerun-rule.md), which replaced the names above. "A simulation that passed and then failed does both in a rerun" and "a poll fails in a rerun until the send that followed it" failed first.

## What is left

A simulation that only ever passed leaves no note, unless the job made that very call. If it fails in a rerun, the script can make another call. "Open bug 365" is expected to fail.
ethers sends each view call in the same form, so noting passes would cost a write for each distinct read. A script that chooses by a view's value has the same fault, and only the strictest rule on that page ends it.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. A second run makes no unnamed call, whatever its simulations say, and a step has one effect whatever its function chooses. The seeded scripts of `reruns.test.ts` choose by a simulation.
