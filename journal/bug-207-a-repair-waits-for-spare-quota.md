# Bug 207: a signed call that failed its check waited for spare quota

**Found by** the first [soak behind quotas](release-6-soak.md), which it failed with `untrue_reason`. Version 5 has no kinds of work in its budget, so no release had it.

**How it showed.** Three calls with `append` were signed behind stops that a reorg had undone. Their prices grew old meanwhile, so each should have got a no-op as `simulation_reverted`, a second or two later.
Instead they held up two lanes for over half a minute, and gave up their tries as `unincludable`. The stores' detail was "the endpoints give no agreed verdict on its check". No endpoint of that chain had a fault, but the load was near the quotas.

**Cause,** from that detail and from reading. A failed check counts only once a cross-check confirms it. Every cross-check was paid for as a sweep, which gets a twentieth of a full quota. An executor also made them one at a time,
and a lane kept those of signed calls in one line with those of unsigned orders. That suits an unsigned order, which holds up nothing. A signed call holds up its lane.

| Option | |
|---|---|
| Stop the lane's clock while a cross-check waits for quota | The reason would be true, but the gap could pass 60 s. |
| Give all cross-checks a higher rank | A burst of failing orders would take the quota from sound ones, as in [bug 107](bug-107-reverts-beside-a-rate-limit.md). |
| **Whatever an open slot needs is paid for as a send** | Chosen. Its rechecks already were. |

So a lane has a second line of cross-checks, for signed calls. Each follows a recheck, and takes no more calls than a recheck may, so the credit of sends bounds them. No call is added.

`TestASignedCallThatRevertsIsStoppedWithoutSpareQuota` leaves sweeps unanswered. Before, the call blocked its lane until it was `unincludable`. Now it has its no-op within 5 s, for the true reason.
