# Bug 224: a stop was signed on the work of a member that was then dropped

**Found** by an independent tester, a model. A buy ahead in the same simulation lifted the price into a stop's limit. The buy was left out for a second gas trial, and the stop was signed alone. It reverted, and was used up.

**Cause.** The lane deleted members from a checked carrier, and signed the rest. That is sound for a member that failed, which leaves nothing behind. But one that succeeded is also left out if it needs another trial, is priced out or is outranked.

**Fix.** `check.Crew` keeps a member only if the signed carrier does all that its check saw. A member that ran in either simulation, on any endpoint, and is left out sends those behind it back for another check.
So does one that failed, if it made an update call that the carrier would now lack. They get no nap and no blame.

Sending them back with no verdict would have been simpler. But a steady flow of orders that each need a second trial could then starve those that sort behind them.
So it counts as a setback, and after two the order rides among the survivors, whose carrier goes first.
Testing `max_fee` before the simulation would save some of these checks. It was not done, since a priced-out order would then outlive a false precondition, which a plain one does not.

**Tests.** `TestNoMemberIsSignedOnTheWorkOfOneThatIsDropped` failed first. `TestThoseBehindAMemberThatRanAndIsLeftOutAreCheckedAgain` uses the real guard.
Two older tests required the very signatures that this forbids, and now require a second check. The tester's case passes, also with a buy that is priced out: the stop trades once the price is truly within its limit.

**Why no judge saw it.** The simulation's checker does forbid it. Its random orders never had a check that only another member made true.

**Cost.** One more check for those behind such a member. In a simulated burst of 600 orders, of which every tenth needed a second trial, that made 26 carriers of 21.
With every second or all of them, or with priced-out ones, it made no more. All were mined as soon as before. Each was one run.
