# Bug 86: fault runs do not notice the loss of two safeguards

**Found** in earlier work ([fault-runs.md](fault-runs.md#can-they-fail)), and by models that read the checks against the promises. **Fixed** wherever the harness knows that endpoints are prompt.

| Blind spot | Cause | State |
|---|---|---|
| `paused-holder` passes without the epoch check. | A woken holder's write is also too old, or names a used nonce. The record holds no leases, so the audit sees only epochs that fall. | Fixed, by the scenario `stale-holder`. |
| A send before its commit passes. | The audit compares arrivals with the final journal, whose times are those of proposals. It shows only if that entry is then lost. | Fixed, by the scenario `lost-proposal`. |
| The four scenarios that lose history excused twelve rules for the whole run. | The audit knows of no lost history, fence or adoption. | Fixed. No rule is excused. |
| A check is stale only 3.25 s after its block was replaced, and only the test contract's conditions are worked out again. | See [audit.md](audit.md#where-it-is-lenient). | Fixed for staleness, see below. |
| The model of the restart gate checks only the design's safety. Some benchmarks withdraw their flood, or leave out markets. | See [gate-model-check.md](gate-model-check.md#what-it-leaves-out) and [full-chain-figures.md](full-chain-figures.md). | Open. |

**Fix.** The drill tells the audit when the recovery ended. `not_journaled` and `wrong_kind` now hold for every nonce that is first used after that, and `stale_epoch` also holds between all neighbouring slots.
`TestARecoveryExcusesOnlyTheSendsBeforeItsEnd` plants an unjournaled send on each side of that time. In eight short runs of the four scenarios, the audit held 145 to 206 transactions against the journals, and none of the three rules was broken.
Six of the other nine were broken in every run, as a lost history and unfinished probes would break them. `lost`, `untrue_reason` and `end_changed` were not, but a lost history or an adoption may rightly break them.

`internal/lab/dst/sabotage.sh` removes both safeguards from the simulation, which does notice: 11 of 200 seeds fail without the epoch check, and all 200 with a send before the commit. CI checks only that its patches still apply.

**Fix of the first two rows.** Each scenario was run on real processes with its safeguard removed by `go build -overlay`, and failed, and with it in place, and passed.

- `stale-holder` takes away what covered for the epoch. It raises `max_check_age` and the lease to 30 s, freezes a signer with a write, replaces every executor, and freezes the new holder before it uses the nonce.
  The journal shows the lane's epoch and not the write's, so the scenario judges by the checked block. Without the epoch check: "nonce 94 was checked in block 5, by a holder that was killed after block 11".
- `lost-proposal` lets writes reach a leader that is cut from its followers, and so loses their entries. With a send before the commit, a lane halted on a transaction that its journal lacked.
  Signing is deterministic, so a lost transaction may also be journaled again under the same hash. The audit's new rule `sent_before_commit` objects if the chain had it earlier, beyond the error that the record states for its clocks. At first it allowed 200 ms more, which nothing promised.
  It still does while a store's clock is set wrong, and only then. Such a leader dates by its slower follower's answer and commits by the faster one: a second reader, a model, made an answer 100 ms late, and the date was 100 ms ahead. No record shows that delay, so 200 ms is the old figure and no derived bound.
  `TestTheAuditNoticesASendFromAnEntryThatWasLostAndMadeAgain` plants that. It replaces the open test, which planted a send at the very moment of a proposal that then commits. No record shows that, so the scenario makes the entry get lost.

**Wrong guesses.** A first `stale-holder` had one signer, and no lease is granted while none answers. And `lost-proposal` passed with the patch of `sabotage.sh`, which hands the holder a signature but leaves the lane's next nonce as it was.
It failed once the patch moved that too, as a real early notice would.

**Fix of the fourth row.** A scenario's record holds every fault, so the audit knows when endpoints were prompt. A check may then be only `max_check_age` out of date, and 500 ms more for a busy machine. That holds under any fault of nodes or links.
`TestACheckIsOfTheNewestBlockUnlessItsEndpointsMayLag` takes over the open test. Every scenario passed its short run on a loaded machine, and the stalest such check was 361 ms out of date, or 652 ms where `max_check_age` is 30 s.

At first any fault of a chain brought back the 3.25 s. Now only one that can make an endpoint late with a block does (`Fault.Lags`), so reorgs, lost sends, fee spikes and halts do not. The soak's audit has the same limit.

**Fix of the third row.** After its drill, each such scenario trades on with a record of its own, which the audit judges with no excuse (`tradeOn`). My first version judged the drill after that, and all four scenarios failed, since the chain by then had transactions that the drill's copy of the journals lacked.

**No-ops that try a tip had no bound** in the audit, the simulation or the tests on real nodes: one short-lived order excused any number. All three now ask `audit.TooManyTrials`.
In 15 s or five blocks it allows three trials that offer no less than the one before, unless the tip has leapt. The scheduler starts afresh after an election, or when a call is passed over, so the count is excused where that may have happened.
The simulation knows the term, and counts by chain. The other two count by lane, since each shard has trials of its own, and the audit excuses any fault.
The second reader found two ways for the audit to fail a sound run, neither seen in one. It counted a call's wait from its arrival at the chain, so a late send was no excuse; it now counts from the checked block, as the other two do.
And it did not excuse an election that load alone causes. It now reads terms from the statuses that its clients fetch, and allows three more trials for each election that may lie in the span. The tests on real nodes do so for each election of the whole test.
That is looser than the simulation, and looser the fewer statuses a run reads. The soak's audit sees only the last ones, so there the bound says little.
`TestTrialsOfOneTipNeedAPause` and `TestTheCheckerNoticesTrialsWithoutEnd` plant too many. No-ops on a chain that stands still have no such bound.

## One late endpoint

Any fault that could make one endpoint late brought back the 3.25 s. The promise is the newest block that two endpoints serve. So a fault now names its endpoint, and the excuse needs one that is late while fewer than two others are left (`lags.go`).
An endpoint is not left if it was harmed in the last 8 s or so, since Kestrel distrusts it for 5, or if an executor is cut from it. All of that is in the record of faults.
With two endpoints, one that is late still excuses: an attempt then shows the older block, as the guarantees say. `TestALateEndpointExcusesAStaleCheckOnlyIfTooFewOthersAreLeft` takes over the open test.

## Orders from before a loss

Nine rules were excused for a whole drill, because the audit took each key to have one history. It has two, and the audit now judges both (`lost.go`).

- **The lost history** has every answer from before the stores were killed, and the journals, which the scenario reads just before that. It is held to every rule but those for a run's end. So lost signatures have their checks worked out again, which nothing did before.
- **In the history that goes on,** an answer that may be lost counts as none. The model of a key already knew what an unanswered request may do. Answers from before a snapshot still bind. A backup's or a survivor's reach is not recorded, so there any answer may be lost.
- **Between them,** every key must come back, an end must stay, and a confirmed order must keep its transaction. An adopted one must name a lost transaction that made its call in a final block.

Excusing rules key by key was the other way. It would have kept the excuse for just the keys that matter.

Several places had also switched a rule off for any record with a recovery in or before it, which included the soak's whole audit: an order could go on after its cancellation, or a guarded one past its `rearm`.
Each now excuses only a try or a transaction that met the recovery, or nothing. `TestOrdersFromBeforeALossAreHeldToEveryRule` plants nine violations beside four sound stories.

**Wrong guesses.** The first version raised four false alarms, and found no fault of Kestrel's.
It objected to a key that took effect though the lost history had never shown it. Its model did not know that a recovery answers a cancellation with 202, even for an unknown key.
And it took the request that began last for an order's last state. A journal is read page by page, so in three of nine loaded runs an earlier request had the later answer.
The fourth came from a harsher copy of `lost-journal`, with every lane stuck across the snapshot: a member had left a slow carrier, and a lost bump of that carrier then took the nonce.

## Benchmarks

A benchmark's record did not say when its endpoints were prompt, so its audit allowed every check 3.25 s. One that starts its own chains now says so, and each episode that harms an endpoint marks its fault as one that lags. This costs the product nothing.

`TestABenchmarkTellsItsAuditWhenEndpointsWerePrompt` runs one on real processes and reads its record. With `TestACheckIsOfTheNewestBlockUnlessItsEndpointsMayLag`, which plants the stale check in such a record, it replaces the open test. That one built a record of its own, so no change of a benchmark could have made it pass.

## What is left

- Runs against a cluster that is already up keep the 3.25 s, and so do benchmarks that model providers or cut links. Their endpoints may be late at any time, and `max_head_age` is then what Kestrel promises.
- A lost transaction that was signed after the last reading of the journals shows its checked block nowhere.
- The last row of the table.
