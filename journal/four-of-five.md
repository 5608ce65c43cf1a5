# Four voters of five are enough

**Problem.** After a power cut, four of five stores came back on good disks and served nothing until the fifth did. The runbook's way
out was to start the fifth name on an empty directory, which spent a fault and invited a [twin](one-process-a-voter.md).

A commit is on three voters. Any 3 + *r* reports therefore include an intact copy if at most *r* disks are old. Leaving a voter out
costs exactly what an old disk does.

| Option | Old disks survived | Verdict |
|---|---|---|
| Always wait for all five | 2 | One dead machine after an outage needs a person. |
| Open with three, as plain Raft does | 0 | One restored disk loses commits. Kept as an operator's command. |
| Open with four at once | 1 | Machines never boot together, so every outage would spend the margin. |
| Wait 30 s for all, then open with four | 2, or 1 after 30 s | Chosen. |

## What it needs

- **The voter that is left out must be fenced first.** It may be a paused leader that holds an acknowledgement which the asker has
  forgotten. The asker gives it a stand-in incarnation, so the fence, its durability and the voter's return are those of any restart.
  The model check loses a commit without it. The core's simulation did not, in 600 seeds: the schedule is too narrow.
- **A disk that is known to be behind is none of the four.** With an empty one counted, 9 of 600 seeds fail. Such a disk is one that has
  never passed a gate, or whose stored floor no report reaches. Excluding every disk below its floor would deadlock: the first node
  to open takes a floor, and would then no longer count for the other three.
- **A loss beyond the model must be noticed.** The stand-in keeps the floor with which the gate opened, and the returning voter compares
  its last commit with that. Comparing with the leader's log is done too, but is not enough alone. That part of the log may be gone,
  and terms are used again after a loss: in the first run on real processes, both histories had a term 4.

The stand-in first took the next number. A voter that had restarted in the lost history was already above it, and never met the floor.
The stand-in now leads by 2^20.

## Slips

| Slip | What happened | Now |
|---|---|---|
| `bootstrap` on an emptied directory | It looked like an old disk | It counts as empty |
| `bootstrap` on a replacement | After an outage it opened with its own list of voters | It takes the others' list |
| `force-recover` while the others run | Two shards served | It refuses. Stores that it could not reach stop serving once they meet it. |

That last stop is not stored. A restore that was meant as a drill, and reaches the real stores, then costs an outage and no data.
