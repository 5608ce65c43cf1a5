# Bug 142: just under the fee ceiling, orders wait although blocks are nearly empty

Fixed by [one rule under the ceiling](first-offer.md#under-the-ceiling), which also names a second cause. The rest of this page is from before that.

**Found by** the [last soak](soak.md#version-5-at-c6257408), which it failed. It came with the fix of [bug 56](bug-56-urgent-orders-wait.md), so the last release does not have this rule.

**How it showed.** Other users had lifted Base's fee past the ceiling of 20 gwei, and it sank slowly. For 30 s it lay between 19.5 and 20 gwei, blocks were at most a fifth full, and no order was mined.
After a second spike, blocks were 1% full, and orders came in bursts, mostly when the fee had sunk to about 19.3. The judge counted 956 orders that waited unsigned for over 60 s while the chain had room, the longest for 104 s.

**Cause,** from the blocks and from reading. `leeway` in `schedule/budget.go` adds a third of the gas that would lift the fee to 96% of the ceiling. Above that it is negative, and takes away what other users leave of the target.
The manual said that orders would get that room. Of one order's 83 s, 60 were in such blocks. I did not trace the other 23, nor why no urgent order was mined in those 30 s.

## What is left

**Not tried.** A soak takes 50 minutes, and there was no time for another. Leaving out the negative part is one line, but it would hold the fee just under the ceiling, where bug 56 locked urgent orders out.
Nor might that satisfy the judge, which asks for a quarter of the target at any fee under the ceiling.

`TestOpenBug142JustUnderTheCeilingOrdersGetWhatOthersLeaveOfTheTarget` shows it: after an empty block at 99% of the ceiling, orders get 5% of the target.
