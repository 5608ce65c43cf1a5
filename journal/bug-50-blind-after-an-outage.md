# Bug 50: stops stayed blind for minutes after an outage

**Found** by an independent tester, a model. The case of a short outage was known, from [spending-calls.md](spending-calls.md).

**How it showed.** After 40,000 blocks only one endpoint came back. Plain orders were sent at once, and a true stop had not fired after 90 s. An outage shorter than finality did the same with both endpoints back.

**Cause.** Triggers were read only at the follower's cursor. So they waited for every block, unless the follower could leap, which needs final blocks and needed two endpoints.

**Fix.** While it is over 16 blocks behind, the follower also reads the triggers at the head, once a second. From version 5 the ledger fires on such readings. The order is then checked at the head, as any other is.
The leap takes one endpoint's word where `min_endpoints = 1` and the other is silent. By default everything waits for a second endpoint, under an urgent warning ([bug 24](bug-24-one-endpoint-believed-alone.md)).

My first try gave the fired order the head as its least block. The scheduler holds an order until the cursor reaches that, so it was no sooner. It gets the cursor.

**Tests.** `TestAStopFiresWhileTheFollowerCatchesUp` failed first. `TestAfterALongOutageOneEndpointIsEnoughToLeapWhereOneOpinionIs` was written after its fix.

**On real processes.** I changed the tester's script to set `min_endpoints = 1`. The stop then fires within a second, as in its control. After 950 blocks, with both endpoints 100 ms away, it fires after 1 s, and after 7 s on the last release.

**Cost.** The triggers' calls, once a second while catching up. Orders still end only once the follower has reached their block. A stop with `min_block` or `after` waits for it too.
