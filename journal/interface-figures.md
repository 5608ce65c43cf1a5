# Timing the other interfaces

Batches, listings, events, backups and the commands were last timed [by hand, on version 3](version-3-figures.md). Webhooks, the provider and lookups of guarded orders had no figures there.
Now two commands time them all. Each timed step counts its right answers, and a wrong count fails the run.

```sh
npm ci && test/interfaces/run     # -nodes FILE times another build's nodes and commands
kestrel bench --case catch-up --shape small --rate 500 --seconds 6 --stored-keys 4000000
```

## Figures

b56a0e7 (version 6) and 36cc57e (version 5) ran in turn, three times each, on a virtual machine of 32 AMD EPYC cores. Up to four `small` clusters ran side by side, on 8 cores each.
Keys are random, of 40,000 traders who are busy by Zipf's law, with a new seed in each run. Both versions were called through today's clients, and their own commands.

A figure is the worst run's, with the best in brackets. The host withheld 14 to 24 s of CPU in two runs of version 6 and one of version 5, so small differences mean nothing.

| 60,013 resting orders, in seconds | Version | HTTP | Go | TypeScript | Command |
|---|---|---|---|---|---|
| Submit | 6 | 2.1 (1.5) | 3.3 (2.4) | 3.0 (1.9) | 3.4 (2.8) |
| | 5 | 2.9 (1.5) | 3.2 (2.1) | 2.3 (2.0) | 4.6 (3.1) |
| List | 6 | 1.8 (1.3) | 2.2 (1.6) | 4.7 (2.9) | 3.5 (1.9) |
| | 5 | 1.6 (1.2) | 1.7 (1.4) | 4.4 (2.8) | 2.9 (2.0) |
| Read their events | 6 | | 0.22 (0.21) | 1.05 (0.94) | 0.96 (0.66) |
| | 5 | | 0.22 (0.19) | 1.19 (0.87) | 0.97 (0.69) |
| Cancel by prefix | 6 | 2.3 (2.1) | 2.9 (1.9) | 1.7 (1.6) | 2.6 (1.9) |
| | 5 | 2.6 (1.9) | 1.7 (1.4) | 2.0 (1.4) | 2.4 (1.7) |
| Any of these for one order, in ms | 6 | 3 to 14 | 3 to 7 | 7 to 21 | 38 to 103 |
| | 5 | 2 to 9 | 2 to 6 | 7 to 14 | 34 to 100 |

The HTTP column decodes no order, so it is the floor for a client that sends one request at a time. TypeScript's orders have no precondition, and its events are read from the oldest, past 240,000 others.

| After 10,007 trades, in seconds | Guarded | Plain | Plain, version 5 |
|---|---|---|---|
| The trades, until all are confirmed | 3.3 (3.2) | 3.9 (3.7) | 3.7 (3.6) |
| Read their events | 0.25 (0.22) | 0.41 (0.18) | 0.54 (0.33) |
| List them | 0.55 (0.52) | 0.48 (0.38) | 0.58 (0.35) |
| Read 1,009 by key, 16 at a time | 0.40 (0.29) | 0.37 (0.28) | 0.36 (0.28) |
| By hash | 1.17 (0.73) | 0.76 (0.34) | 0.33 (0.33) |
| With logs | 0.87 (0.76) | 0.47 (0.37) | 0.61 (0.38) |
| One lookup of any kind, in ms | 2 to 17 | 2 to 6 | 2 to 6 |
| The provider: one send, in ms | 35 (24) | 70 (42) | 49 (40) |
| 307 sends at once | 2.1 (1.7) | 2.1 (1.6) | 2.1 (1.7) |
| Their receipts | 0.89 (0.84) | 0.43 (0.35) | 0.45 (0.33) |
| A recovery's fence, on four lanes | 5.2 (5.1) | 5.1 (4.7) | 4.6 (4.6) |

| In seconds | Version 6 | Version 5 |
|---|---|---|
| Cancel 60,013 orders, until a webhook has heard of all | 3.2 (2.4) | 2.7 (2.4) |
| The same for one, in ms | 38 (9) | 19 (8) |
| Start a backup, until it has a base of 300,070 orders | 2.4 (2.2) | 2.4 (2.3) |
| Restore it | 2.3 (1.9) | 2.0 (1.9) |
| A wiped store catches up with 4 million keys, or 1.1 GiB | 13.1 (11.7) | 12.8 (11.2) |
| The p99 ready wait in that run, in ms | 56 (33) | 38 (25) |

Version 6 was slower in every run at cancelling through Go, though not through the other three, at the plain trades, by a little, and at the fence. There its nodes used 9.1 to 10.4 s of CPU, against 7.1 to 7.6. None was traced.
The wait during a catch-up misses its 25 ms, on 8 cores. A hundred million keys were not measured again.

## What was fixed

Each gain was measured by itself, on an overloaded machine. So go by the CPU times and counts. The last three ran in turn, three times or more.

| Change | Measure | Before | After |
|---|---|---|---|
| The audit shares out keys, not tags (2acebcf) | From a guarded `C2`'s last confirmation to its result, with 47,000 orders, in one run | 211 s | 24 s |
| Members share a read of their carrier's receipt (6dba43a) | The nodes' CPU for 1,009 members' logs | 5.9 to 6.5 s | 2.4 to 2.6 s |
| The provider chooses its tag once (b56a0e7) | Answered reads of the lane and the status, for 307 sends | 614 | 2 |
| | The script's CPU | 3.3 to 3.4 s | 2.1 to 2.7 s |
| TypeScript remembers how it respelt a name (7f406fd) | CPU to decode an order, of which `JSON.parse` takes 1.2 to 1.7 µs | 14 to 23 µs | 6 to 11 µs |
| It builds an object in a loop (the same commit) | The same | 6 to 11 µs | 3 to 6 µs |
| Both | The script's CPU for each order of a real listing | 33 to 44 µs | 22 to 27 µs |

**The audit.** We had blamed [reading each guarded order by itself](guard-in-use.md#operations). But such a read takes 0.6 ms of CPU, which explains half a minute. The audit had 256 readers, and gave each a shard of its record, which holds whole tags.
`C2` floods one tag, so one reader did nearly all the work, and waited for the log each time. It still reads every key. A listing would be quicker, but would change what the judge sees.

**A member's logs** came from the whole receipt, fetched from two endpoints for each member. So a carrier of *n* cost 2*n* calls of the quota that orders need, and bytes by the square of *n*.
An executor now keeps up to 128 carriers' agreed logs for 10 s. They are kept under the block's hash, so an order that a reorg has moved never gets its old logs. A failure is not kept.

**A wrong guess:** that decoding was most of what a TypeScript listing costs. It became four times as fast, and the listing's CPU fell by only a third.

## Gaps that are left

| Gap | Floor | Cause |
|---|---|---|
| A listing takes 21 to 30 µs an order | An event, which is smaller, takes 4 µs | Not profiled. The store opens an iterator for each order, and the store, the executor and the client work on a page in turn. Reading in runs would change the ledger's `readPage`, and must keep its bound on bytes. A cancellation by prefix reads the same pages. |
| A batch takes 25 to 57 µs an order | The nodes use under 2 of their 8 cores | The clients send one request at a time. More at once would change the order in which a batch is saved. |
| A carrier's hash takes twice as long to find | A plain order's | The reply lists every member, and the first is read separately. |
| A member's receipt takes the provider twice as long | A plain order's | It fetches the carrier's whole receipt for each. |
| 307 sends at once take 6 ms each | A batch's 0.05 ms | Each makes three requests. The script is short of CPU, so it also hedges 350 to 600 times without need. |
| Catching up takes 12 s | 9 s | A copy is held to 128 MiB a second, to leave room for commits. |
| The fence of `kestrel dev` | Two or three times finality | Its 12 lanes each need 10,000 no-ops. They took 20 s on three cores, or 6,000 a second. Two minutes had been seen before, and did not recur. A lane needs only 32 on Ethereum, and 256 on Base. |
