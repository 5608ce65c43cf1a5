# Bug 65: one refused event held back every other key of its shard

**Found by** a model that read the manual and the journal, which admitted it.

**How it showed.** In a test, a receiver refused one event, and the later pages had not come after 30 s.

**Cause.** A courier had only a cursor, and began again from it after each failure.

**Fix.** While it holds the turn, a courier keeps what is owed in a line for each key (`outbox.go`), and reads on. A refused line backs off by itself. The cursor stays before the oldest event that is owed, so nothing is lost, and `webhook_late` names the key.

The turn still passes on after 10 s without a success, since another executor may reach the receiver. With one refused event in a quiet hour, that would repeat all later events every 10 s. So the courier first posts the last taken event again, and keeps the turn if that works.

Keeping the refused keys in the ledger would spare the repeats of a failover. It needs a new format, and was not built.

**Tests.** `TestAnEventThatIsRefusedHoldsBackOnlyItsOwnKey`, which failed first, and three on simulated time in `outbox_test.go`. The cluster tests of webhooks pass unchanged. A refused key was not run on real processes.

**Cost.** While an event is refused, a failover or an election may repeat all that came after it, and new events wait behind those. Past 100,000 held events the courier stops reading. A dead receiver gets up to 50 posts a second from each shard, where it got one at a time.

## The first fix was not enough, and made other receivers slower

An independent tester, a model, ran it on real processes.

| Receiver | What happened | Cause |
|---|---|---|
| Takes 6 s a post, and is down for 3 s once | 9 of 120 were posted. The release posted all. | A slow post never grew the window again. |
| Fails 5% of posts at random | 1,562 of 4,000, and falling behind. The release kept up. | Every failure halved the window, which grew by one a round. |
| Refuses a run of 1,000 keys, or hangs on two | No later event came. | Each turn gave up at the same place, and the next began again. |
| Refuses one key in 20 | A third of the sound events were posted. | A key's retries counted against the receiver until it had taken nothing for 10 s. |

Now the window grows by one for each post taken, shrinks by one for each refused, and halves only at a 429 or a missing answer. A key that fails twice with a success between is at fault itself.
While the receiver fails, the newest untried key goes first, and a turn does not end while a receiver that answers has unread events to try.
`TestSoundEventsAreTakenInTimeBesideAReceiversFaults` has these cases, and failed first. All five of the tester's runs now post every sound event. The cost is that a receiver which refuses only one executor, and answers it, waits for a backlog to be tried before another takes over.

## Two more receivers

A second tester, also a model, found two that still held others back. One refuses an account that sends 100 orders a second: 48 of 120 sound events were posted. One hangs on 200 keys: 3 of 20 in 100 s. A key's first failure counted against the receiver, so the window stayed at one.

- A receiver that has taken something within 10 s is sent no less for a refusal, unless its status speaks of overload. First tries are no more than a sound receiver would get.
- When the window has let no untried event through for a second, the newest is posted beside it, and the next newest at once if that is taken.

`TestSoundEventsAreTakenBesideManyKeysWhosePostsHang` was the open test, and `TestSoundEventsAreTakenInTimeBesideAReceiversFaults` has the other case. On real processes, 45 of 45 sound events came beside 100 refused keys a second, and 20 of 20 beside 200 keys that hang.

A steady flood that got 502 to 504 still held others back, since those statuses shrank the window. They now count like any other refusal. That case of `TestSoundEventsAreTakenInTimeBesideAReceiversFaults` failed first. On real processes, beside 99 such keys a second, 6 or 7 of 45 sound events came before the fix, and all after.
The cost is that a receiver which says 503 when it is overloaded is sent no fewer first tries, for as long as it takes some.

## A receiver that queues its posts

One that needs over 15 s for 64 posts works through posts that have timed out, and then gets them again. Two rules now keep its queue short (`queuewatch.go`).

- When a post takes over 3.75 s, and twice as long as the quickest, the window is at most what was taken in the last 7.5 s. In a queue, a post takes about the same time for each that is ahead of it. If that time doubles as the window falls, the receiver is slow by itself, and the post counts as its quickest.
- The wait for a post beside the window is no less than the last answer took, and doubles while none has been taken for 15 s. At one a second, those posts alone had kept such a queue full for good.

Events of a backlog whose posts were answered in time, in 30 minutes, on simulated time:

| Receiver | Could take | Before | Now |
|---|---|---|---|
| One at a time, 400 ms | 4,500 | 2,213 | 4,460 |
| One at a time, 1 s | 1,800 | 15 | 1,731 |
| One at a time, 2 s | 900 | 7 | 760 |
| One at a time, 3 s | 600 | 5 | 195 |
| One at a time, 5 s | 360 | 3 | 3 |
| Four at a time, 1 to 3 s | 3,600 | 1,540 | 3,548 |
| No queue, 5 to 20 s, so a third time out | | 2,468 | 400 to 800 |

The last row is the cost. In five minutes, the first rule with a span of 10 s did nothing for 1 s without the second, and with it gave 491 of 750 where posts take 100 to 700 ms. With 7.5 s that was 696.
`TestAReceiverThatQueuesItsPostsGetsFewRepeats` has the open test's case, and `TestAReceiverThatTurnsSlowWithoutAQueueIsSentNoLess` guards the cost.

On real processes, with a burst of 300 and three more a second for 8 minutes, the receivers themselves counted:

| Receiver | New events and repeats, before | Now |
|---|---|---|
| One at a time, 400 ms | 649, 547 | 1,159, 37 |
| One at a time, 1 s | 372, 106 | 402, 76 |
| Four at a time, 2 s | 522, 434 | 908, 47 |

A turn still begins with 64 posts, so a burst costs such a receiver up to about 70 repeats once. In a run of only 150 s, the one of 1 s had 83 new events where it had had 143, whose repeats were yet to come.

### What that broke at first

An independent tester, a model, found two faults in those rules on real processes. The runs just above are from before their repair.

| Receiver | What happened | Cause |
|---|---|---|
| Quick, and then 8 to 10 s a post, with no queue | It got a quarter to a half of the 64 posts at once, and fell behind a flow that it could take. | It counted as slow by itself only over 11 s. My table hid that, since a backlog's posts all end together. |
| Hangs on one new key a second | Sound events came after 15 to 20 s, and not 4. | The wait beside the window doubled with each post that hung, though others were taken. |

`TestAReceiverThatTurnsSlowKeepsUpWithAFlowThatItCanTake` failed first. Taking a rise of a half for slowness, in place of a doubling, cost queues with uneven posts a fifth of their rate.
On simulated time, the sound events beside one to four hanging keys a second now come exactly as they do with no doubling at all.
On real processes, receivers that turn to 8 to 10 s now keep up with four events a second. The cost is one dip, in which events are up to 11 s later, while the window halves and recovers.

## Two to four keys a second that hang

The window halved at each post that hung, so few of the 64 places were used. Now a post that hangs is its key's own fault if a later one was taken within a second, since no queue does that.
Beyond four at once, such keys are tried again only while half of the places are free.

`TestSoundEventsAreTakenBesideAsManyHangingKeysAsThereIsRoomFor` failed first. It counts the sound events that are posted within 20 s, on simulated time:

| Keys that hang, a second | Sound events | Before | Now |
|---|---|---|---|
| 2.0 | 150 | 39 | All |
| 2.7 | 45 | 19 | All |
| 3.0 | 150 | 73 | All |
| 3.6 | 535 | 140 | All |
| 3.8 | 142 | 44 | All |

In one minute on real processes, beside three such keys a second, 56 of 60 sound events came within 20 s before, and all after. The cost is that such a receiver has up to 64 posts open, and the keys that hung are retried less often while that lasts.

## What is left

**Over four a second. No fix is possible.** The manual promises a receiver 15 s for each post and no more than 64 at once, so at most 64 posts that hang can be tried in 15 s. Nothing tells a sound event before it is posted.
So if they come faster, some untried events must wait ever longer, and in any order of trying, those can be the sound ones. Only breaking one of the two promises helps, and that moves the rate without removing it.
On real processes, a burst of 198 such keys held nearly all later events for 50 s. Where the bad keys share a tag, counting by tag would spare the others. That was not built. `TestOpenBug65SoundEventsAreTakenBesideASteadyFlowOfKeysWhosePostsHang`.

**A receiver that takes one post at a time, and over 2 s for each. Tried twice, and failed.** With 3 s it gets a third of what it could take, and with 5 s almost nothing, since even a turn that fails sends it more than it works through. `TestOpenBug65AReceiverThatTakesOnePostInFiveSecondsGetsFewRepeats`.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds for over four keys a second that hang, and not for the slow receiver.**
The two differ: beside keys that hang, other posts are answered, and behind a queue none is. A courier that began with two posts, and waited ever longer while all timed out, would let such a queue drain. Keys that hang would then hold others back for a few timeouts, and not for good.

Half of that was built in 61cb8c5e, and is undone. A turn that followed a failed one waited 15 s, and not one, before it posted beside the window. So the queue drained.
These are the events of a backlog that were answered in time in 30 minutes, on simulated time:

| One post at a time | Could take | Before | Wait 15 s | Wait 1 s, and then 15 s | Also begin with two posts |
|---|---|---|---|---|---|
| 2 s | 900 | 760 | 827 | 820 | 899 |
| 3 s | 600 | 195 | 517 | 498 | 599 |
| 5 s | 360 | 3 | 253 | 105 | 355 |
| 3 to 7 s | 360 | 2 | 116 | 71 | 197 |
| 8 s | 225 | 1 | 7 | 1 | 53 |

In the next 30 minutes, those of 2 to 5 s took all that they could.
The last column also had only one post out while all hung. It passed the open test, and failed `TestSoundEventsAreTakenBesideAsManyHangingKeysAsThereIsRoomFor`: 2 of 150 sound events came in time, since the window never opened. By reading, it would not help a burst that follows a calm flow either, which has opened the window.
Having only one post out gained little by itself, 125 for 116, and held sound events for two minutes beside keys that hang.

On real processes, one run each, a receiver of 3 s got a burst of 300. In ten minutes, 4 posts were answered in time before the change, with 128 repeats. Now 111 were, with 92 repeats, and none in the last minute. Slower receivers were not run there.

**Why it is undone.** An independent tester, a model, put five sound events between two keys that hang. Each turn then tried only the oldest and the newest, so none of the five came in 132 s, where all had come in 2 s. That is worse than the slow receiver.
`TestSoundEventsAreTakenBetweenTwoKeysThatHang` fails with that wait. A turn that picked its second key at random was not tried.
