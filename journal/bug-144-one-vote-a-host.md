# Bugs 144, 152, 156 and 160: URLs, pushes and connections

**Found** by independent testers, which were models. **Fixed.**

**144: one provider could be a quorum.** `https://A`, `wss://A` and `https://B` were three voters. Counting hosts in each tally would have touched ten places that compare endpoints, and any one that was missed would have kept the bug.
So only the first URL of a public host is used. That loses a spare URL, which seldom fails apart from its twin.
The first fix kept an exception: a chain with no other host used all of its URLs, since there is nobody to outvote, and a gateway may pass them to different nodes. That was wrong. Nothing shows that it does,
and `doctor` and each order's record then said that two had agreed. Such a chain now has one endpoint. It loses its spare URLs too, and the check between nodes behind one gateway.

**152: a list of URLs in one variable** was read as one, and the first provider got the others' keys in its path. It is refused. Splitting it would have shifted the places by which warnings and quotas name endpoints.

**156: pushed heads with wrong hashes** on the quickest endpoint became the head, and no endpoint could answer about them. A poll that finds another block at the pushed height now makes that endpoint's pushes mere hints for a minute, as one that finds a lower
block already did. I also tried distrusting each push whose fields do not give its hash. That does nothing on chains whose headers never do, and the first rule was enough: the stop went in 91 ms.

**160: connections.** A poll that hangs now closes the endpoint's idle connections, since a gateway may have forgotten them all. That alone left the stop waiting 14 s, because the follower's read was already out on dead ones.
So if the next poll is answered while that one still hangs, the reads that began before it are ended too. A socket that closes with 1009 teaches a limit on batches. Idle connections close after 30 s, and the newest is used first, so a burst's spare ones do go idle.
