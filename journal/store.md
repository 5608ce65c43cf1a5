# The store: etcd's Raft library and Pebble, in our own process

## Problem

Each order needs three durable steps (accept, journal, settle), and the store must survive the loss
of a machine without making a stop-loss wait. At the peak of 3,000 orders/s, every second of
failover is 3,000 late orders.

## Options

A throwaway program ran those three steps against three replicated stores: three nodes on one
machine, 16 pinned cores, Poisson arrivals, every run audited. It is in commit `f10a0ec`, under
`journal/store-spike/`, with its method and what makes it unfair.

| | p99 at 3,000/s | Highest rate with p99 under 100 ms | Stall when the leader dies |
|---|---|---|---|
| PostgreSQL 15, batched, synchronous standby | 9 ms | 75,000/s | about 20 s with Patroni (from its documents, not measured) |
| PostgreSQL, a transaction per order | 12 ms | 7,000/s | the same |
| etcd 3.7 | 17 ms | 10,000/s | 0.36 s |
| Raft library and Pebble, reading and writing Pebble while applying | not recorded | 20,000/s | not recorded |
| The same, with open orders in a map and writes on a second goroutine | 9 ms | 35,000/s | 0.33 s |

## Choice

The library. PostgreSQL is the fastest on one primary, but its failover is 60,000 late orders, and
it has to be installed. etcd fails over well but cannot reach ten times the peak, and cannot check
an invariant across an order, a lane and a tag in one write without a round trip to read first.

Owning the state machine turned out to matter more than the rate. The rules that keep an order
exactly-once are ordinary Go in `internal/store/ledger`, in one place, and no client of the store can get
around them.

The price is that snapshots, membership and recovery from old disks are ours to get right:
see [restart-gate.md](restart-gate.md) and [raft-log.md](raft-log.md).

## What the spike taught the design

Its first version stalled on Pebble, so the ledger never writes to Pebble while applying:
see [write-behind.md](write-behind.md).
