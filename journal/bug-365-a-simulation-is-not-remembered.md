# Bug 365: a rerun made a call whose simulation had reverted

**Found by** a developer, a model, while fixing [bug 370](bug-370-simulation-of-a-second-send.md).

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
| Both names | Chosen. The others were not built. Only a call's first 32 are numbered, so a long poll costs no more. |

**Tests.** "A rerun's simulations fail up to the send that followed" and "a simulation that failed does so in a rerun whose other sends come sooner" failed first. A third shows that nothing is kept if the script died there, or polled until the call passed.
On real processes, the script above has one fill after its rerun, with `signer` and with `guard`.

**Why no judge saw it.** The stories of reruns took a simulation for a read, which may change.

**Cost.** A run's first `eth_call` from the account also reads Kestrel, and fails with 4900 while that is away. In a job that has notes, each such call takes two reads.
viem asks four times for a simulation that fails, so one leaves five cancelled keys. A note has no revert data, so a script that needs the reason cannot get past a revert that is only remembered.
A view that failed just before a send fails there in each rerun too. A restore can lose the notes, which is part of [bug 329](bug-329-rerun-after-a-restore.md).
