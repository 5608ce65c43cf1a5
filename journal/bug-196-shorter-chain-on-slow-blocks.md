# Bug 196: a shorter chain is followed late on slow blocks

**Open.** Seed 82001078 at 817daae8, with `-full 1 -slow 0.4`, cut a chain from four blocks to one. The follower said nothing for 34 s, and a gap then reached 60 s.

**The cause.** A lower head usually means that an endpoint is behind. So `Set.retracted` gives up the highest block only after four block times, even if every endpoint has left it. With 12 s blocks that is 48 s.

A shorter wait where all have left it was not built. One URL with a balancer can show an orphan's lower head, and checks would then rest on that. It needs its own sweep with such endpoints.

The test is `TestOpenBug196AReorgToAShorterChainIsFollowedWithinTwoSlowBlocks`.
