# Bug 1101: an endpoint that refused a large simulation with no reply checked no carrier

**Found by** the author of [halving](halving.md), who noted that the fix for bug 510 did not cover it. **Fixed.**

**How it showed.** A carrier's check can ask for more gas than a block has. If a gateway met that with silence, a cut connection or a page of its own, every such check failed, and its members were split until each rode alone.

**Cause.** The surplus was halved only after a refusal in words. No reply looked like an outage.

**Fix.** After such a failure the endpoint is sounded in the background, with a trivial call that asks for as much gas. If that gets no reply either, and one with a block's gas does, the surplus is halved until it passes. The calls that a carrier's runs share keep to the same gas.

**What it costs.** One trivial call in 10 s while an endpoint's large checks go unanswered, and two in an outage. The check that meets the limit is lost, also each time that the limit has grown back.

**Not chosen.** Halve on any silence. One late check would then shrink the calls of a provider that is only busy, and smaller ones take more gas in all.

**Tests.** `TestASurplusThatIsRefusedWithNoReplyIsHalvedToo` fails without the fix. `TestAnOutageOfCallsCutsNoSurplus` holds it to its evidence. It was not run on real processes.
