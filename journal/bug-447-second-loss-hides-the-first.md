# Bug 447: after a second loss, the time to replay from leaves out the first

**Fixed** from version 7. An independent tester, a model, read it in the code. I showed it on real processes.

**How it showed.** A restore lost a stop and a cancellation, and the recovery ended before their client had replayed. After a second restore, `kestrel recover` said that the state had everything up to a time 11 s after the lost stop.
A client that goes back only that far leaves out the cancellation. That order stays held, and runs if an operator releases it.

**Cause.** That time is the newest order's, which was a no-op of the first fence. Only a recovery that had not ended passed its own time on.

**First fix.** A recovery also passed it on while any order was held, since that shows a client that has not replayed. `TestASecondLossKeepsTheFirstsTimeWhileOrdersAreHeld` failed first. But if nothing is held, the stores cannot know whether a client has yet to replay.

**Fix.** `known_until` is never later than that of an earlier recovery, so it is true as it stands. One restore would then have every later one replay all orders since. So `last_loss_after` gives the newest loss's own time, for a client that had replayed the earlier ones by then.
A client that replayed later than that has lost its replay too, and needs the first time.

**Tests.** `TestASecondLossKeepsTheFirstsTimeThoughNoOrderIsHeld` and `TestALaterLossAlsoGivesItsOwnTime` failed first.

**Why no judge saw it.** The simulation's clients replay everything, whatever the time.

**Cost.** A program that reads only `known_until` replays more than it needs. A new key that expired since the first loss is saved as `expired`, where it got 422.

**Rerun.** After two restores on processes, `kestrel recover` prints both times.
