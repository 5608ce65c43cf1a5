# A voter is one process

**Problem.** A follower was frozen, and its name was started on an empty directory, as the runbook said. Another follower was
paused while 200 orders were accepted. The frozen process then woke beside the paused one, and the two elected a leader without
the orders. Raft knows a voter only by its name, so one name had voted in two majorities. Nodes ranked a peer's processes by the
order of their connections, which assumed that the earlier one was dead. A woken process simply made the newest connection.

## Options

| Option | Why not |
|---|---|
| Refuse a process that has been displaced once, in memory | A node that restarts forgets it, and one that was paused never saw the successor. |
| Make every restart a membership change | It needs a leader, so it cannot follow a total outage. |
| Name the new process in the barrier, and nowhere else | A poll has no barrier, and a snapshot replaces barriers. |
| Order processes by their start times | One wrong clock would lock a name out. |
| Numbered incarnations, stored by every node and merged by taking the later | Chosen. |

Only the last was built. It follows the idea of crash vectors, from *Recovering Shared Objects Without Stable Storage*. Barriers,
asks, reports and snapshots all carry the table, and the rule moved from the connections into the core, where it is simulated.

A process takes the number after the last that passed the gate on its disk. If others know a higher one, it outbids that.

## When a process stops

Stopping whenever a higher number is seen would be safe, but can stop the only living process: one that died at its gate may have left
its number with a single peer. Never stopping lets two processes outbid each other for ever. So a process stops only if both it and its
rival have passed a gate. Otherwise it goes back behind its own, waits ten election timeouts for the rival to pass, and outbids it.

Marking the stopped process's directory as dead was rejected. If the second start was the mistake, the first directory is the good one.
The exit status tells the supervisor instead.

## A wrong guess

At first a node believed any peer's table. In a test beyond the fault model, a voter came back from a history that the others had lost.
It knew higher numbers for them, so a healthy store stopped as if it had a twin. A fenced sender can now stop nobody.

## Cost

A Raft message grows by 104 bytes, and each election adds one entry. Each record of the log holds the table, inside the 4 KiB to which
it is padded. A poll waits for one more sync on each voter. `BenchmarkCommit/1KiB`, twice each on an overloaded machine, gave 3.1 and
3.2 ms of CPU an entry before, and 3.4 and 2.9 after: no difference that could be seen there.

Seeds 1 to 10,000 of the core's simulation pass, with 28,892 twins, of which 8,588 stopped by themselves and 3,776 took their name back.
They also had 176,346 damaged disks, 109,727 snapshots and 18,306 replacements, and 3,641 of them left a voter out.
With the check removed from Raft's messages, 76 of 600 seeds fail.
