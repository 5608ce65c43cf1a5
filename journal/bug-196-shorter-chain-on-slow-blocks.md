# Bug 196: a shorter chain was followed late on slow blocks

**Fixed.** Seed 82001078 at 817daae8, with `-full 1 -slow 0.4`, cut a chain from four blocks to one. The follower said nothing for 34 s, and a gap then reached 60 s.

**The cause.** A lower head usually means that an endpoint is behind. So `Set.retracted` gave up the highest block only after four block times, even if every endpoint had left it. With 12 s blocks that is 48 s.

**The fix.** A block that every endpoint has left is also given up once its endpoint has not shown it for 5 s.

The first mend waited a block time and 6 s from the block's first sighting. That could still cost a gap two of its five blocks. And in a missed slot it would have believed balancers that show an orphan only now and then.

**What it risks.** If every endpoint shows an orphan at once, after 5 s in which none was asked, the head falls to it until one shows the true head again.

**Tests.** `TestAReorgToAShorterChainIsFollowedWithinASlowBlock` failed before. `TestOrphansDoNotRewindTheHeadWhileSlotsAreMissed` has the balancers.
