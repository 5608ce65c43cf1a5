# Who goes first after an outage

## A stop that has just fired

**Problem.** After 25 minutes without endpoints or a sequencer, 13,000 to 53,000 orders were due. A stop that fired as the outage ended stood behind them all, for 23 to 108 s.

The backlog is late whatever is done, and a minute more changes little for it. The stop can still get its price. But the backlog must not starve, and in an ordinary cascade the stop that fired first must go first.

| Option | Why not |
|---|---|
| Stops before all other orders | A cascade would starve slices and entries, with no outage at all. |
| Newest first while the queue is old | The first stop of a burst would be the last, and one tag's flood could keep the front. |
| Any new order may pass | Only a stop has a price that it is about to miss. The others' clients can say `urgent`. |
| Stops pass for their first 30 s | Built first. On 12 s blocks 96 of 300 got a turn in that time, and the rest then waited for the whole backlog. |
| **Every second turn, while the front is 30 s older** | Kept |

**Rule** (`schedule/fired.go`). Each order of the backlog earns one pass, up to 64 ahead of time. Passing stops take turns by tag. None passes an order of its own tag, so that order of service stands.
Stops that fired over 30 s before signing resumed are part of the backlog. Otherwise a backlog of stops would fill both lines.

A guarded stop that passes brings no fellows. They would be its market's oldest orders, and leave room for one stop in a carrier.

**Figures.** In the simulation, 1,000 orders wait out a minute's outage behind quotas. A stop that then fires was signed after 744 of them, and now within the first quarter that the test allows.

On real processes, Base's endpoints were down for a minute while 3,700 orders came, a fifth of them urgent. 200 stops fired as that ended. One run each, on a busy machine:

| | The last stop lands, s | Urgent orders that came afterwards, p99, s |
|---|---|---|
| Before | 45.9 | 16.9 |
| Stops pass | 22.8 | 15.4 |
| And urgent orders are checked in batches | 18.1 | 12.2 |

Stops still wait for the urgent backlog, which took far too long. A lane never saved up credit after an urgent check, so each bit of it left in a check of one order, with a head and a canary of its own.
After three such checks in a row, a lane now takes a whole batch on debt. I first blamed the splitting of late batches, and the log showed otherwise. Of the 12 s that are left, about six go on the first overshoot of the quotas and on following.

**Cost.** A backlog can take twice as long, beside as many stops. The backlog's own `ahead` leaves those out.

## Urgent orders (bug 416)

Orders whose checks give no verdict take turns across priorities, so the first check that passes can be a normal order's. [Bug 212's fix](bug-212-passed-after-an-outage.md) then called urgent ones back, one and then two for each.

I had expected to need a check that signs nothing, and so a new message. But the leader sees each write before the log does, and may cut it short. A signature that it drops reaches nobody.

**Rule** (`schedule/mending.go`). The first write after a second without one calls back every order that has been silent for a second, and fell silent in that time. Orders of a lower priority are cut from that write, and from those whose batches were already out.
Each order is excused so once. After 16 more silences than signatures among them, the rest make way as before. So 600 urgent orders that never get a verdict cost a sound one under 32 checks.

My first form marked the sleepers. One urgent order in 50 was still passed, since its nap had just ended. The excuse is now a span of time, which covers a ticket in any state.

**Cost.** The orders that are cut need another check and signature. A new urgent order that never gets a verdict does that once to the next normal order on a quiet chain.
