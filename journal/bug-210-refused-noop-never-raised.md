# Bug 210: a no-op that nodes had refused was never raised

**Found by** seed 630020193 of `TestGuardedShardedSeeds`, at 79b5fe07. A recovery was still waiting for its fence after 12 minutes.
The fence's first no-ops had been signed during a short outage of the endpoints, and miners wanted ten times their tip.

**Cause.** Six unanswered sends of a no-op mark it as spurned, which shows an outage, and holds its lane's clock at zero. The mark lasts as long as the attempt, so it went on doing that after a node had taken the no-op.
That also reset the count of blocks that had passed it over, so no raise ever fell due. Only a new holder or a rise of the market's tip would have freed the lane. A cancellation's no-op had the same fault.

**Fix.** The mark holds the clock only while nodes still give no answer. The seed then recovers in 18 s. Two of the three cases of `TestANoopThatNodesHadRefusedIsStillRaised` left a gap of 60 s before.

The other way was to clear the mark at the first answer. But a call may outbid its no-op only while that is marked, so an outage could then have cost a try.
