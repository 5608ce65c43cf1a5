# Bug 182: a lost call was sent again with an untried gas limit

**The problem.** A contract may come to need more gas after its call is signed, and then skip its work without reverting. So a recheck tries the limit again ([bug 172](bug-172-outgrown-and-unaffordable.md)).
That fix left two exceptions, and each could end an order as `confirmed` with no trade. Tests of the lane showed both.

- If only one of several endpoints answered the check, and it made no runs, the call was sent again as it was.
- If two answered and only one made runs, its word passed the limit, even for a bump. A first signature never took that word.

**The rule.** A limit that Kestrel chose goes out again only once it has passed its trial, on as many endpoints as the rest of its check.

| With one endpoint that makes no runs | Verdict |
|---|---|
| Send the call, to fill the gap | Removed. It trades a wait for a wrong answer. No order can end until a second endpoint is back anyway. |
| Sign it again with all the gas | Not built. Nothing is signed on one endpoint's word. |
| A no-op | Not built. An outage that shows must cost no no-ops. |
| Wait for a second endpoint even if the first does make runs | Not built. The call's conditions rest on that endpoint alone too, and most outages would then leave a gap. |
| **Wait, and check again each second** | Kept. The 60 s stand still, as for any check that is not answered. Cancellations and deadlines still get their no-ops. |

**The cost.** Such a lane waits for the outage's end, at one recheck a second. Where only one endpoint serves `eth_simulateV1`, a bump has all of `max_gas`, as a new order does.

**A surprise.** The simulation's test of resends with one endpoint failed under the new rule. Its chain added the runs only to answers that two nodes had agreed on, so a lone node never made any, and the test had passed through the very exception.
Each node now makes its own.

## An independent test

An independent tester, a model, made signed calls need more gas, and then had them dropped or held. Meanwhile one endpoint's trials were sound, false, in error, rate-limited or cut off.
All ten calls got a higher limit, and traded once. It did not try an endpoint that is wholly down.
