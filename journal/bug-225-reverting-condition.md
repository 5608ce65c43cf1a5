# Bug 225: a guarded order whose condition reverts did not fail, and traded later

**Found** by an independent tester, a model. A close order's precondition was a view that reverts while there is no position. Plain, the order failed within 3 s.
Guarded, it stayed `queued`, and traded when the trader opened another position. A fired stop stayed `queued` too, where a plain one rests.

**Cause.** The guard gives one outcome, `ConditionUnread`, for four things: a revert, a lack of gas, a write and a short return. Only the first is an answer, and the check took none for one.

## Options

| Option | Why not |
|---|---|
| New outcomes in the guard | Guards that are deployed would keep the bug. |
| Call it a revert if the record has data | A bare `revert()` has none, and the tester's view was such a one. |
| Go by the record's gas | It is the whole member's, so a postcondition's includes the trade. A short return would look like a bare revert. |
| Read every condition through the lens as well | Every check would pay, and the lens cannot read a postcondition. |
| **Run the view as a member's call** | Chosen. The others were weighed, and not built. |

**Fix.** A member's record does tell a revert from a success, and has its own gas. So the verdict names the unread condition, and the order's next check also simulates a carrier whose member is that view.
For a postcondition, the order's own call is the member before it. A revert that leaves a quarter of the allowance is an answer, by the same function that the lens's views use. Nothing of this carrier is ever signed.

**Tests.** `TestStoriesEndAlikeOnEveryRoute` failed 15 of 20 seeds before. `TestAViewThatRevertsIsAnAnswerAndOneThatLacksGasIsNot` tries all four causes in all three places, on the real bytecode.
The tester's case now ends `precondition_failed` with no trade, as does its plain control.

**Why no judge saw it.** No view of the simulation's exchange could revert, and nothing [compared the routes](routes-compared.md).

**Cost.** One more check for such an order, and one more `eth_call` in each of its checks. Other orders pay nothing. It takes a new build on both the leader and the lane's holder.
