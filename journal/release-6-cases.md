# The testers' old cases, run on version 6

Earlier testers, all models, left 142 cases that drive real processes from outside. Each once showed a bug, or is a load with a checker of its own.
An independent tester, a model that wrote none of the product, ran them all twice, and traced each failure. No run lost an order or ran one twice.

| Code | Passed unchanged | Need a rule of version 6 | Failed on busy cores |
|---|---|---|---|
| 892d5754 | 117 | 22 | 3 |
| The frozen code | 116 | 22 | 4 others |

The last fix, one line for bug 210, landed during the second round. So 85 cases and the changed copies ran on b7db44ad, just before it, and 57 on 80b9bc9d. Seven clusters shared four cores.

## Cases that a rule changed

Each has a copy that tests the same harm, and passes, but see [the record's runs](#the-records-runs). "Checked" means that another model changed the case, and this tester read the change.
"Own" means that this tester made it, and **nobody else has read it yet.**

| Case | Rule | What the copy does | Change |
|---|---|---|---|
| Half of all sends are refused (bug 52). A KMS key is disabled, and an HSM gets a new token (58). Two providers' words for a revert. | [A call to an address without code waits](stated-calls.md#an-address-without-code-bug-149) | Gives the target one byte of code | Own |
| A call is refused after a restart, at a first nonce, or after a revert (46) | That, and [a no-op ends a try](tries.md) | The first try must end in the time that the order had. So must each later one, and the order must fail by its fourth. | Own |
| A refusal quotes "insufficient balance" (147) | A no-op ends a try | The same. An earlier copy set `once`, which left the default untested. | Own |
| A stop must rest again beside 10,000 triggers (71) | A no-op ends a try | The key must stay open, where it had to have a successor. | Checked |
| Sound calls stand behind two shunned ones, on 12 s blocks (33) | [One clock](one-clock.md) | Waits for their next tries. No order may fail, and the line now has a limit of 72 s. | Checked |
| A cancellation beside a long listing (62) | [A prefix needs a position](bug-12-late-prefix-cancel.md) | Takes one first | Checked |
| A snapshot on low disks (60), and a million keys | The same | The same | Own |
| A key is newer than the kept state (2). A revised stop has an `oco` partner (4). Equal calls come from two addresses (8). A fill is posted twice (11). | [A recovery looks up](looking-up.md), and ends paused | Adopts nothing, and lifts the pause. The verdicts are unchanged. | Checked |
| Adopting 60,000 orders stalls the shard (62) | The same | Times the shard through the replay, the fence and the resume, and checks each order's hash. An earlier copy timed only the step that is gone, so it tested nothing. | Own |
| An executor of version 3 misses the upgrade (15) | [This build runs only beside version 5](../docs/upgrade.md#from-version-6-or-older) | Also accepts the handshake's words for the refusal. With an executor of version 5, the case passes unchanged. | Own |
| A random mix of orders under faults | Tries, [marks](marks.md) and positions | Judges each void try as it judged a failed order, and expects the mark's 4,300 gas | Checked |
| The whole system's record | The same | The same, with six new rules for tries | Checked, but for one story |

Three cases passed unchanged while a new rule blunted them: a stale precondition (27) had a target without code, a stolen key's lane stayed paused with all the others, and a jammed lane's orders were cancelled without a position. Their copies pass too.
The cases of a confined token's tags (16) and of too low a gas limit (23) pass because the API refuses their orders.

## Cases that failed on busy cores

Each passed unchanged in the other round. Every further run is listed.

| Case | Failure | Further runs |
|---|---|---|
| One endpoint gives a wrong fee (42) | 35 of 200 orders showed it. | On busy cores 92 did, and 73 on 36cc57e9. A copy that tells states apart found 0 and 57 while `included`, and none once ended. One endpoint is enough to show `included`. The manual now says that of the fee too. |
| A reorg undoes the prerequisite of a call that no node has (31) | 1 of 12 traded, and showed `out_of_turn`. | 1 of 48, against 0 of 48 on 36cc57e9. That one arrived 30 ms after the reorg through an endpoint that takes 50 ms, so it was already on its way. This is the [stated risk of `after_included`](../docs/orders.md#going-early). Version 6 repeats such a send about twice as often. |
| Subscriptions go silent (27) | One stop took 2.7 s. | Two more runs and one of 36cc57e9, side by side, all stalled at the same block, for 2.4 to 3.1 s. Four traced runs on calmer cores took at most 335 ms. |
| A slow source beside a prompt one (74) | 169 of 320 waited, and so did plain orders. | None did on calmer cores. On busy ones, 273 did with 36cc57e9. |
| A gateway fails one request in 100 (52) | p99 was 22 s. | 340 ms on calmer cores |
| A huge `oco` set is won (62) | The shard stood for 1.7 s. | 271 ms on calmer cores |
| A client cancels each urgent order (54) | Others waited up to 3.1 s. | 452 ms on calmer cores |

The last three failed at a load average of over 120 on 32 cores. They were not compared with 36cc57e9.

## The record's runs

Its copy ran five times at one seed, and passed three. Timing makes each run differ.

| Code | Broken | Cause |
|---|---|---|
| 892d5754 | 1 of 7,705 calls reached a node over 1.5 s after its deadline. | **Not proved,** since that record was not saved. In a run aimed at it, a repeated send came 1.1 s late to an endpoint with a rate limit. The guarantees allow a call to run after its expiry. |
| 892d5754, twice | Nothing | |
| b7db44ad | A stop never ended. | The story for `retry_reverts` made a stop that could not meet its limit price and had no expiry, so it rightly rested. This tester gave such stops an expiry. |
| The same run | Three urgent orders were passed by ten. | The ten were signed 0.14 s after those came. The signers were then killed, and the chain stood for 22 s, which the checker counts. It was left as it is. |
| 80b9bc9d | Nothing | |

A second aimed run broke that last rule too: 1.3 s of passing, and then 11 s in which nothing was signed.
The old checker once found ten default deadlines over 2 s late. All began 26 ms after an election, and such a deadline is set only once the time is agreed.

## Seen on the way

- **A turn is counted in the preset's blocks.** Two cases of bug 46 make 2 s blocks under Base's preset, which now expects 200 ms. A try then took 56 s to end, and the last up to 64 s, with two blocks of finality. 36cc57e9 took 34 s, and a preset that fits takes 33 s, or 56 s for the last try. A chain still slower than its preset would pass the 60 s.
- **The shunned line takes 71 to 72 s,** against 95 s on 36cc57e9. Every no-op is pooled by 47 s, and the next block stops at the seventh. The model's builder passes over 1% of transactions, and the case fixes its seed.
