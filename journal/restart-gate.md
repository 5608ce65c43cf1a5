# The restart gate

Raft assumes that a node remembers its votes and entries. A restored backup or an emptied volume breaks that silently:
etcd's library then panics, commits a divergent tail, or elects two leaders in a term. Here a lost commit is a lost signed
transaction, and so a second effect for one order.

## Options

| Option | Why not |
|---|---|
| Remove the member and add a new one, as etcd advises | Someone must know that the disk is old. A backup looks healthy. |
| An identity for each disk | It catches a blank disk, but a backup carries the identity with it. |
| No votes until caught up | After a total restart nobody can vote. |
| Gate every start, and filter votes by a floor | Chosen. [docs/replication.md](../docs/replication.md) describes it. |

Only the last was built. Its cost is availability: a total restart waited for every voter, until [four of five](four-of-five.md) became enough.

## Evidence

The simulation runs the production core with three and five voters. Each seed has 2,000 ticks of faults with at most f
damaged disks at once, and must then recover. It checks one history at every node, one leader a term, and that each
term's proposals commit as a prefix. Seeds 1 to 10,000 passed, with 6.4 million entries, 145,350 leaders, 196,621 old or
empty disks, 126,984 snapshots and 22,448 replacements.

Then each safeguard was removed in turn (`-run Safeguard -all -seeds 400`):

| Removed | Failing seeds of 400 | A failure |
|---|---|---|
| The gate | 362 | two histories |
| The election after a node has lost entries | 212 | Raft panics on a commit index past its log |
| The vote filter | 165 | two histories |
| Waiting for the sync before a reply | 96 | two histories |
| Reports from every voter, rather than a majority | 91 | two leaders in a term |

One of those runs, without the vote filter, grew its queue of messages until the machine ran out of memory. The simulated
network now has a bound, and passing it is a failure.

This is evidence and not proof. Forced recovery and the connection rule below are tested only over real sockets.

## What membership and real connections add

- **A report gives the end of the log in memory.** A leader may hold a node's acknowledgement for an entry that it has not
  synced itself, and commit it after that node has forgotten it.
- **"Every voter" needs a roster, and an old disk has an old one.** Reports carry the newest committed roster and the
  voters of any uncommitted one. The node waits for all of them, and adopts the newest committed roster. That is also how
  an empty disk learns the members.
- **Random boot numbers have no order.** A late hello from a dead process must not displace the live one. A connection
  takes a local rank first, and counts only once the peer has answered after that. So an earlier process always ranks lower.
  That failed for a process that was only frozen, and [incarnations](one-process-a-voter.md) replaced it.
- **A forced recovery starts a new generation.** Nodes of two generations refuse each other, since their committed entries differ.

## A livelock that the simulation missed

A fault run on starved cores had no leader for 134 s after a total restart. One node held the floor, and had backed off to
one try in 2 to 4 s after several failed elections. The other four asked for a new floor every 1.25 s, and each raised the
term as it did. Every pre-vote of the holder's was therefore out of date, and it answered each refusal by waiting again.

Now a node whose try meets a later term stands again at once, and the wait for a new floor doubles each time. The first
fix covered only pre-candidates and still failed: a majority had let the node become a candidate before the refusal came.
`TestOnlyHolderOfTheFloorIsElectedDespiteBackoff` keeps the case.
