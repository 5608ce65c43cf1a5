# Every change of settings names the version that it was judged against

## Problem

A `PATCH` waited in a paused executor. The chain was paused through another, the first woke up, and the chain was active again, with a 200.
The same write would have cleared a halt that began meanwhile. `TestAChangeThatWaitedInAPausedExecutorUndoesNothing` shows it on real processes.

## Design

Each lane and chain has a counter, which every change and every halt raises. The ledger drops a change whose version is old. A chain has one
counter on each shard, so the API's version is text that joins them. A shard that is down is written as `x`, since a chain must be pausable during an outage.
The executor reads all shards first, so an old version changes none of them.

A write that is repeated after a failover finds its own effect, and an old version. It succeeds if what it asks for is in force, and still raises the
counter. Otherwise a resume that was sent before this pause could land after it.

## Programs that send no version

The executor reads the version for them, which covers a pause after that read. A request that waited unread in the socket looks new, though.

| Option | Why not, or why |
|---|---|
| Require a version | It breaks every released program. |
| Refuse for a second after a change through another executor | A script that pauses and then resumes, taking executors in turn, would get 503 with no fault at all. |
| Ask the kernel when the bytes arrived | It is particular to Linux, and blind when the whole machine was frozen. |
| **Notice the process's own pauses** | Chosen. A pulse every 20 ms shows a gap of over 60 ms. For a second after one, a change is refused if the settings changed since the gap began. |

A loaded machine has such gaps often, so the second condition matters: without it most unversioned changes there could be refused.
The pulse cannot see a delay in a proxy or the network, nor a frozen machine whose monotonic clock stood still. Only a version covers those, so our
clients always send one, and clearing a halt requires one.

## Idle connections

A store with 200 descriptors died once 400 connections had each sent one request to its ops port. A limit that closes or blocks newcomers keeps the
store alive, but lets the same idle connections shut out Prometheus and every client. So the connection that has been idle longest makes room.
