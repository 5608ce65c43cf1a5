# What a leader sends and receives

**Problem.** With stores of 2 cores, T1's p99 was 20 to 60 round trips, where five are needed. The leader's machine was 75 to 90% busy, and over half of that was
the kernel and the network's tunnel. It sent 5.3 KB and took part in four messages for each order. No function of ours stood out.

**Result.** The leader sends 38% of the bytes, and makes 52% of the writes. The tail is a little shorter, and **still misses 15 round trips**:
[the figures](separate-machines.md#version-4). Executors use a quarter less CPU.

## Each change

All four are on, and each row turns one off. Counts are the leader's, for each second of T1, over 3 s of one run on [separate machines](separate-machines.md#version-4).
Waits in runs this short were set by the machines' noise, so only counts are given.

| | Writes to executors and signers | From them | MB sent in all | Packets sent by the tunnel | Executors' cores |
|---|---|---|---|---|---|
| All on | 2,226 | 2,177 | 6.0 | 13,100 | 2.1 to 2.4 |
| Without bunches | 3,762 | 4,451 | 7.2 | 17,300 | 2.6 |
| Without the writer's yield | 2,318 | 4,527 | 6.2 | 15,200 | 2.2 |
| Every commit shown to every executor at once | 3,415 | 2,272 | 6.5 | 15,300 | 2.2 |
| Without compression | 2,279 | 2,219 | 15.6 | 20,900 | 2.1 |
| All off | 4,976 | 4,543 | 15.9 | 25,300 | 3.0 |

- **Bunches.** The Go client sent each request to the next executor, so 8 orders of one instant woke 8 processes. Up to 16 of one millisecond now go to the same one. This
  helps a client that sets `Separate`, as the benchmark does. By default the client joins such orders into one request anyway. The TypeScript client is unchanged.
- **The writer's yield.** On one thread, Go runs a goroutine that was just woken first. So a connection's writer sent each order alone, although the next was ready.
- **Commits ride on other messages.** An executor that is told nothing else hears of a commit with its heartbeat's reply, up to 100 ms later where it was 20. Signers, whose memory
  lasts, are told as before, and so is everyone of a cancellation.
- **Compression.** A write of 1,400 bytes or more goes through S2. It costs the leader 4 µs an order, outside its lock. Encrypting and copying less gave that back on separate machines:
  the writers took 2.0 s of a profile at 36,000/s, and the release's 2.1. Its length could tell an eavesdropper something of a secret that is sent again and again beside text of their choosing. No such secret is sent.

**Reading a whole bunch first** came later. The leader acted on each message, so a bunch's first order took a log entry and a lane to itself. In eight pairs of T12 runs of 10 s, on four machines of 8 cores,
RPC requests fell from 1.3 to 1.0 an order. The median wait fell in seven pairs, by 0.4 to 8 ms.

## What lost

One run of 12 s each, with the four changes on and the same machine leading. Two plain runs had that machine 65 and 67% busy, and the second a median wait of 20 ms.

| Tried | Leader's machine | Verdict |
|---|---|---|
| Two threads for the store, not four | 66% | No gain |
| One thread | 65% | Waits of 100 ms and more throughout |
| Batches 8 ms apart and entries 4 | 64% | No gain |
| That, with two threads and two prompt followers | 53% | The median rose to 27 ms |
| The writer yields on any number of threads | 72% | It wakes another thread |

## Wrong guesses at the tail

Spikes of 100 to 250 ms stayed, mostly in a run's first 5 s. I suspected checkpoints, and then that all voters fill a new log segment at the same moment. A build that logged every slow sync, apply, commit, request and
pause of a process showed neither: spikes stayed without checkpoints, and commits were prompt during them. The kernel's own answers to a ping were as late as the requests, for one executors' machine at a time.
So those are the network's stalls, perhaps while a machine touches new memory.

Waits of 0.5 to 1.3 s at the very start were my script's. It began the load when the executors were ready, while the signers were still decrypting their keys.

## What is left

The leader's machine decides the tail. The slowest of five had a p99 of 75 to 92 ms when it led, and another 48. Handing over to a quicker voter was not built: every voter applies the same entries,
which would time them, but a leader always looks slower than it would as a follower, so leadership would go round.

## Where an order's time goes

A later build, db448c3, was made to log every message. It ran on five other stores of 2 cores, with no cap on the disks, and 3,000 orders/s. Times are in ms, from one run of 25 s.

| Step | p50 | p99 | Round trips that it needs |
|---|---|---|---|
| A request reaches the leader, until it is handed out | 2.7 | 14 | None: pacing |
| Until its signature reaches the leader | 7.5 | 38 | 2.5 |
| Until that is committed and sent to the holder | 6.6 | 37 | 1, and a sync |
| The whole wait | 29 | 92 | 5.5 |

**Two things limit it, and neither is mended.** The leader's machine is 76% busy and a follower's 30%. About half of the leader's CPU goes to the network's tunnel. And a bare TCP connection to that machine, which only its kernel answers, took
1.8 ms at the median but 13 to 53 ms once in 500 times, in six runs. An order crosses to or from the leader about seven times. So one in a hundred meets such a stall, which by itself is 7 to 29 median round trips.

| Tried, 20 to 25 s a run | p99, ms |
|---|---|
| Version 3 | 99 |
| Version 4 | 76, 86, 75 |
| Checkpoints spread over 3 s (db448c3) | 90, 164, 94, 103 |
| No checkpoints, two prompt followers, entries 4 ms apart and batches 8 | 120, 102 |

I was sure of the checkpoints, since the first trace had a slow 650 ms in every 5 s. Spreading them took that pattern out, and the tail stayed. Bare acknowledgements were a twentieth of the segments that the leader received, so delaying them was not built.

**The best-placed voter.** One store led in nearly every new cluster, because voters stand in a fixed order. Its machine looked the slowest, but a small job took the same time on all five, within 12%. Among such voters there is nothing to gain, so this was still not built.

A holder is now asked to speak only when its batch is later than usual. That cut the questions from 150 a second to 26, of three messages each.
