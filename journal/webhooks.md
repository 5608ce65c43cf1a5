# Webhooks

## Problem

An exchange wants results pushed to it, at least once and in order for each key. The events feed has those properties already, but its reader must keep a cursor.
So a webhook is a reader of that feed, whose cursor Kestrel keeps. That leaves three choices: who reads, where the cursor lives, and what a message holds.

## Who sends

| Option | Verdict |
|---|---|
| The store's leader | It has the events, but its lock limits a shard's rate, and stores would need secrets and a way out to the network. Not built. |
| A process of its own, like the backup | One more thing to run, and it needs an election of its own to survive a failure. Not built. |
| An executor with a lease and an epoch, like a lane | An epoch cannot fence a POST. Not built. |
| **An executor that the leader gives a turn, in memory** | Chosen. |

Order does not rest on the turn. Whoever sends an event has either seen the key's earlier ones taken, or starts from a cursor that is past them. So two
senders at once cause only repeats, and first arrivals stay in order. The cursor is one number for each webhook and shard, in the ledger, and moves once for each page of up to 1,000 events.

An executor whose `prefix` or `states` differ from most nodes' gets no turn, because it would move the cursor past events that it had not sent.
A cursor is never deleted, so a table that is lost by a slip loses no event.

## What a message holds

A batch would be cheaper, but its bounds differ after a failover, so `webhook-id` would no longer identify a repeat and standard receivers would book twice. So a message is one event,
and the default is only the two final states.

The event itself now holds the transaction's hash, block, gas and fee. Looking the order up at delivery would read the disk under the leader's lock, and would describe the wrong block after a reorg.
The price is about 100 more bytes in two events of each order, with or without a webhook. Logs are left out, since they would cost an RPC call for each order.

## A receiver that is down for too long

Keeping events until they are delivered would let one dead receiver fill the stores' disks, which stops orders. Skipping them in silence would break the promise. So they expire as before, and the receiver is told.

## Measured

T1 at 3,000 orders/s for 20 s on the `brief` shape, on a quiet machine of 32 cores, with a receiver on loopback. Three runs each, in turn. Every audit was clean.

| | p99 ready wait, ms | Cores | Messages | From event to receiver, p50 and p99 |
|---|---|---|---|---|
| Before webhooks (b2673f0) | 26.0, 17.8, 19.2 | 5.5, 4.6, 4.9 | | |
| None configured (e8ee205) | 18.1, 23.6, 18.8 | 4.5, 5.1, 4.8 | | |
| Default states, answered in 5 ms, beside a second webhook that never answers | 18.8, 18.9, 18.2 | 4.9, 5.1, 5.1 | 60,000 of 60,000, no repeat | 41 and 150 ms |
| Every state, answered at once | 20.9, 20.8, 20.2 | 5.8, 5.9, 5.7 | 239,400, no repeat | 20 and 106 ms |

The larger events do not show above the noise. The last row does cost 2 ms, probably because the executor that sends 12,000 requests a second also holds lanes; that was not traced.
Catching up on a long backlog reads the leader's disk, and was not measured under load.
