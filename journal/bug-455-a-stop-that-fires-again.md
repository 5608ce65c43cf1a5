# Bug 455: a stop that fired again was given up at once, as `unincludable`

**Fixed.** The soak's judge found it, in a run with extra reorgs that tested [the fix of bug 437](bug-437-a-pooled-stop-behind-a-gap.md). That fix lets an unfired stop wait 25 s in a private pool, which made this likely.

**How it showed.** A reorg on Base's model undid a stop and its trigger. After 26 s the trigger held again, and the call was sent. It got a no-op 0.4 s later, and its try was charged.

**Cause.** A block that leaves out a call which cannot be sent counts towards its turn, so that it does not wait for ever. Those blocks still counted once it could be sent, though no miner had seen it.

**Fix.** The line counts those blocks apart. A call that passes its check again gets a turn without them, and the stores keep only the others. One that was kept back for a whole turn is not charged. A new holder does not know that, and charges it for the blocks that did leave it out.

**Cost.** Such a call can hold its lane for one more turn, within the line's deadline. A new holder gives a call that is still kept back one more round.

**Tests.** `TestAStopThatFiresAgainGetsItsTurn` and `TestAStopIsNotChargedForBlocksThatNeverHadIt` failed before. No story of the simulation had a trigger that came back so late beside a miner that left its call out.
