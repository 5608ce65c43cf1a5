# Catching up by what was missed

**The problem.** The log kept 256 MiB, which is 100 s of T1. A store that was away for longer needed the whole state, which after a year is 220 to 490 GB by extrapolation.
Only the leader could send it, and each election began it again. At 4 million keys, one pause of the leader made that take 28 s and not 15.

## Who supplies, and how Raft hears of it

Two stores never have the same files, and neither do two checkpoints of one store. So a copy can go on only from the same checkpoint, and its source may no longer lead.

| Option | Verdict |
|---|---|
| Each new leader goes on with the files that the copy lacks | Its files are others. There is no such thing as the rest. |
| Copy rows in the order of their keys, each range at its own index, and repair with the log | Any store could go on. But the ledger cannot apply an entry to part of a state. |
| The leader's Raft storage reaches into a long log | Reads of a cold disk under the mutex that every commit takes, and all of the traffic on the leader's link. A leader that was itself copied lately has no such log. |
| Bring the machine forward outside Raft, and have the leader label the result | The state would be ahead of its log for minutes, with no term to show whose history it is. |
| **The follower fetches from any peer, and gives that to Raft as if its leader had sent it** | Chosen. The log and the state stay in step, and the gate's floor means what it did. |

Only the chosen one was built. It rests on one fact: what a source knew to be committed in term *t* is in the log of every leader from *t* on. So the follower takes nothing until it follows a leader of the source's term or a later one.
Without that test, a follower of a deposed leader acknowledges entries that this leader does not have. The simulation now checks every acknowledgement against the leader's log.
**400 random seeds did not find that with the test removed,** even once fetches could cross a partition, since an old leader steps down within 12 ticks of the new one's election. A script does: `TestAFollowerOfAnOldLeaderTakesNothingOfALaterTerm`.
4,000 seeds pass, in which 20,887 copies were taken, 9,979 of them in a later term than they were made.

Three smaller rules:

- **The source must be the process that counts under its name.** One that is shut out may hold a history that the shard has lost.
- **A copy may be older than the members.** The follower keeps the newer roster, as it does one that its gate heard of.
- **The follower's acknowledgements are held back until it has all that the source has.** Otherwise the leader would send the last 256 MiB too, at full speed.

## A copy that outlives both sides

The source pins a checkpoint, which is hard links and a label with a random ID. The follower saves the same label, and then each file under a temporary name until its checksum has passed and it is synced.
After any break it asks for the rest of each file by its offset. The checksum covers the whole file, so a part that a power cut spoilt costs that file and no more.
Whole files alone would have been simpler, but they reach 256 MiB, and a slow link with frequent breaks would never finish one.

If the source stays away, waiting and starting again each have a price. The follower waits 30 s, and as long as its part took to fetch, so it loses at most about twice the better choice.
A pin holds on to files that compactions have replaced. It goes when its follower has caught up, when the log after it is gone, or when the disk is low and nobody is reading it.

**A deadlock, found by killing the source of three stores.** The restarted source waited at its gate for a commit without it, which needed the follower, which waited for the source. Heartbeats kept the leader in office, so no poll could open that gate.
A leader now steps down if a barrier has waited two timeouts, a voter is stranded, and all are live. Before, the shard stood still in that case until the copy was done.

A build of version 7 says nothing of fetching in its hello. To and from it, the leader pushes as before.

## The kept log

| Option | Verdict |
|---|---|
| Raise the log's 256 MiB | Each entry costs 40 bytes of memory, and a start checks every record: about 2 s for each GiB. |
| Keep old segments, with an index on disk | Records are padded to 4 KiB and each repeats the Raft state. Segments could no longer be recycled, so each would be written twice. A build of version 7 would refuse the log. |
| **Pack committed entries into files of their own** | Chosen. The names are the index, so a start reads none. It is a cache: damage costs a copy, and never stops a store. Version 7 deletes it. |

It is kept only while a member lacks it, which the leader tells the others four times a second. Keeping it always would also serve a store whose disk went back, but would double every disk for a rare case.
One bound is half of the room that the disk would have without it, so it shrinks as the state grows into that room.

The other was first the size of the state. But packed, an order takes about 260 bytes, and 10 µs or more to apply, while a copy moves 260 bytes in 2 µs. So it is a quarter of the state, which is a rough figure.
While a peer is being supplied it is the whole, since losing the log would then waste a copy.
By that arithmetic, H1's 30 minutes are 1.4 GB of log, where 100 million keys allow 8 GB. 10 million allow about half an hour, as the state grows meanwhile.

## Figures

Each is one run with 10 million keys and a clean audit. The whole cluster had four cores of a busy machine, so the rates are under T1's or overload it, and the waits are noise. **Nothing was run at 100 million keys.**

| Case | Load | Result |
|---|---|---|
| `H1`, away for 100 s | 4,000/s, of which it carried 95% | No copy, and 179 MiB of log. Another store restarted in 1.5 s. The one that returned took 72 s and 1.5 GB. |
| `H2`, the leader killed every 10 s | 1,000/s | It sent 1.004 times the state, in 42 s and 4 kills. The p99 was 274 ms, and 575 with no copy. |
| The same, before the change below | 1,000/s | 1.001 times, in 100 s and 10 kills. 2,163 ms against 2,521. |
| `H2`, each side killed in turn, before it too | 1,000/s | 1.003 times, in 78 s and 8 kills |

**A wrong first version** checked every table of a checkpoint before it offered it, as the leader always had. That took 20 s or more, a killed source lost it, and three stores did it for one copy. Each table is now checked while it is sent, and its checksum waits for that.

**Found by an independent tester, a model.** `status` called a copying store down, and advised starting it. It now also says `catching_up`, with what is left.
A finished file that is damaged on the follower's disk before the copy ends is not checked again. That is left, since it is found like any damaged table: when it is read, or sent on.

## At 25 to 30 million keys

These ran at 839281d1 and T1's whole rate, on a borrowed machine of 24 cores, beside a soak on other cores. Its disk had 24 GB free, so **100 million keys did not fit,** and most runs kept their files in memory, where a sync costs nothing. Each row is one run.

| Case | Keys | Files | Cores | Result | Audit |
|---|---|---|---|---|---|
| `H2`, elections | 30 million | On disk | 14 | It sent 1.001 times the 8.5 GiB, in 106 s and 11 kills. The p99 was 298 ms, and 282 with no copy. | Passes |
| The same | 30 million | In memory | 10 | 1.006 times, in 108 s and 11 kills. 427 ms against 582. | Passes |
| `H2`, each side killed in turn | 30 million | In memory | 10 | 0.998 times, in 87 s and 9 kills | Passes |
| `H1`, away for the whole 30 minutes | 25 million | In memory | 10 | No copy. Each other store's log had grown to 1.9 GB. The one that returned opened its gate after 135 s, and had 2.9 GiB of memory just afterwards. | **Not finished** |

**`H1` has no report of its own.** Its audit of 5.8 million orders took 19 GiB, the machine ran short, and I had it stopped. So its row is read from the stores' logs and directories, and has no waits. No second's count of queued orders was over 957.
Two runs of `H2` at 35 million keys gave no result either. One lost a port to an outgoing connection, and I interrupted the other for want of memory.

A copy took the same time on disk as in memory, so the disk is not its limit. At that pace 100 million keys would take six minutes.

## A question for separate machines

On one machine a copy crosses no network, and a kill leaves the page cache whole. So two things are open. What does a copy cost the leader's orders when it fills a link?
And does a power cut in the middle of one, on either side or on all, lose anything?

Five stores had a virtual machine of 2 cores each, with links capped at 500 Mbit/s and 2.5 GB of state. Their network is a tunnel on their own cores, and their speeds differ by up to a factor of two.
Each row is one run of T1 for 90 s, in which a follower is emptied after 30. The waits are the median of each second's p99.

| The copy comes from | It took | Before | During |
|---|---|---|---|
| A follower | 50 s | 221 ms | 89 ms |
| The leader, pushed as in version 7 | 63 s | 435 ms | 512 ms |

So a copy from a follower did not show in the waits. The leader has one store fewer to feed meanwhile, which may be why they fell. **The rows had different leaders,** so compare within a row only. The push cost less than I had guessed.

Then, at 1,000 orders/s and 300 Mbit/s, the power was cut seven times in one copy: twice on the follower, once on each other store, and once on all five. A cut drops what was not synced.
The copy went on from the same checkpoint each time, with 2,925, 2,748, 2,478, 1,001 and 383 MiB left, and the gate opened after 95 s. The audit of 120,000 orders was clean.
Afterwards all five stores had the same 10,750,000 orders, keys and slots, by a hash of their rows, and nothing was left of the pins or the kept log.
