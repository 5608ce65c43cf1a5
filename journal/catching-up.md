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
Its bound is the size of the state, and half of the room that the disk would have without it. So it shrinks as the state grows into that room.

## A question for separate machines

On one machine a copy crosses no network, and a kill leaves the page cache whole. So two things are open. What does a copy cost the leader's orders when it fills a link?
And does a power cut in the middle of one, on either side or on all, lose anything?
