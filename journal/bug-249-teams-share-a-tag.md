# Bug 249: a confined token's stops made another token's exclusive order expire

**Found** by an independent tester, a model. A token confined to `{desk-a:` sent an exclusive stop each second. Another token's exclusive `risk{desk-a:1}liquidate`, which the team could neither read nor cancel, was passed by each, and expired.

**Cause.** Rights go by a key's prefix, and turns by its tag. Only `oco` sets kept the two apart.

**Fix.** An exclusive order is refused with 403 if a confined submit token covers its tag, and its key does not start with that tag. The message names both ways out. A repeat of a saved order still gets 200.

| Option | Why not |
|---|---|
| Give such a key turns of its own | Two orders that asked to be exclusive would run together, unannounced. |
| Let the team's stops pass it only for a while | The team could still make it expire, with urgent orders or within that while. |

Like a token's other limits, this applies when an order is submitted. An operator who gives a team a tag that others' open orders use has to cancel those.

**Test.** `TestNoOrderTakesTurnsWithATeamThatDoesNotCoverIt` failed before. In the tester's case the order is now refused at once, where it was accepted and lost. So that case had to change: it passes on a 403, and its control gives the order a tag that no team covers, and needs it to confirm. A second tester, a model, found the changed case a little laxer: only its control still judges the two `oco` sets.

**Why no judge saw it.** The tests of confinement asked what a token may send and read, and not what its orders do to others.

**Cost.** A client that sent such keys must change them.
