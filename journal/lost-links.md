# A node that loses some of its links

**Problem.** A link that loses every packet takes 4 to 5 s to close. A leader that lost only its signers kept leading for that long, and a holder that lost its signers or its chain kept its lanes.

**Choice.** Whoever has reason to doubt a link asks, and says what it found in its heartbeat.

- Signers send the leader heartbeats, as executors do. The leader hands over when all of either role are silent, or all say that they cannot hear it.
- A holder whose signature is slow asks every signer to speak. If none does in 150 ms, it reports that it cannot sign.
- A holder whose RPC request is slow, with no recent answer from any endpoint, polls them all. If every poll is 200 ms late, it leaves that chain out of its heartbeats.

Longest waits in ms, from one run each of T3's `links` at 1,000/s with 8 executors, on one machine of 8 cores. Each cut lasts 3 s. Both audits were clean.

| Before, after | Both ways | Its messages are lost | Theirs are lost |
|---|---|---|---|
| Leader and signers | **3,836**, 661 | 120, 127 | **3,545**, 576 |
| Leader and executors | 694, 592 | **3,474**, 746 | 646, 539 |
| Leader and stores | 411, 322 | 387, 280 | 757, 788 |
| Holder and signers | **1,596**, 455 | **1,571**, 431 | 41, 52 |
| Holder and stores | 101, 86 | 107, 61 | 551, 550 |
| Holder and chains | 529, 508 | **1,834**, 521 | **1,614**, 481 |

Later runs showed 47 and 91 needless lease moves when the leader lost its executors. They all fell silent together, and the leases followed the last to be heard. No lease now goes to an executor that
has missed a heartbeat. Two runs of all 36 of T3's faults at 73ce562, with 6 executors, then had no needless move or election. The longest waits were 733 ms for these cuts, 318 for a leader that failed, 254 for an endpoint and 138 for any other node.

## What was not built

- **Quicker pings on every link.** The standard cluster has over 200 links, and [wake-ups](roofline.md) are most of its idle cost.
- **Calling an endpoint unreachable sooner.** That would change who is waited for and believed. A late poll only moves a lease, which is safe whenever it happens.

## Limits

The leader judges itself only when several nodes of a role are connected, since a single silent one is more likely at fault itself. With one signer or one executor, a cut still takes about 6 s.
Signers of version 3 send no heartbeat and answer no question, so the same holds until they are upgraded. When every signer is frozen, leadership moves once every 2 s until their connections close.

A follower knows only that connections are open. So if two stores lose the executors together, the leader may hand over to the other, which has never had a heartbeat to miss. That took 4.5 s on
[separate machines](separate-machines.md#t3). Handing over from a leader that has heard nobody yet would mend it, but could pass leadership round for ever on starved machines.
