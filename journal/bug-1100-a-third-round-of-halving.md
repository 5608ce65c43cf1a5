# Bug 1100: orders expired while one key halved its way down to a very low limit

**Found by** the author of [halving](halving.md), in the simulation, who left the case out of its test. **Fixed.**

**How it showed.** One key, nodes that refuse in unknown words, and a chain that takes no carrier of two. Some orders of 20 s expired.

**Causes.**

- A holder whose first call is refused in unknown words blames its endpoints, so that another holder tries. The leader looked only at lanes that were `stuck`, which this one was for a moment after each handover. So a round took 4 s or more, and not 3.
- Each round only halved the size. From 33 members to one takes five, and each new wave of orders met two of them.

**Fix.** The leader goes by the holder's count of skips, also while that holder blames its endpoints. And once a misfit's no-op is mined, the next carriers have one member, two, four and so on. Blocks take them up to the first that is too large, so the second round finds any limit.

A batch's last carrier may be just over half the others. It was left behind their no-ops, and blocked the lane for another round. Now every carrier that is larger than a new one would be is cleared, as `TestACarrierOfJustOverHalfAMisfitIsClearedWithIt` shows.

**What it costs.** Up to six small carriers after each such no-op.

**Test.** `TestOrdersDoNotExpireOnAChainThatTakesOnlySmallCarriers` now has that case, and fails there without the fix.
