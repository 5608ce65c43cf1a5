# Bug 953: after an election, one endpoint's false head stopped its chain

**Found by** a developer, a model, with `TestBlockedStopsRunOnceTheyCanAmidTroubles` in the simulation, and then on real processes.

**How it showed.** One endpoint of three numbered its head too high, and the stores' leader was killed. The chain signed nothing for as long as that endpoint stayed wrong. It showed `not_followed`, and its lease went round the executors.

**Cause.** A new leader signs once the follower has read the keys' nonces at the head that it has reached. The follower aimed at the highest head that any endpoint showed, and never came to it. Executors also told the leader that number, so each follower seemed to be behind.

**Fix.** Where [a head is doubted](bug-950-signed-on-a-false-head.md), the follower, a look at the nonces and the heartbeat all go by the next endpoint's.

**Cost.** On a chain that is far quicker than its `block_time`, blocks that only one endpoint has are followed once a second has them.

**Test.** `TestANewLeaderSignsWhileOneEndpointShowsAFalseHead`.
