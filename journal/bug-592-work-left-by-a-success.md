# Bugs 592 and 593: work that a success left to the members behind it

**Found by** an independent tester, a model, within an hour of [the second guard](second-guard.md). No release had 592. Version 7 has 593, and the first guard keeps it.

## 592: the member ahead fails, and its venue swallows that

**How it showed.** A market's first trade pays 1,300,000 gas of funding. The first member then became dearer and ran dry. Its venue swallowed that and undid the funding, so the next member met it with a limit of 1,000,000, and was confirmed with no trade.

**Cause.** The guard took a success for work done. I had written that gap down as needing a coincidence, and it needs none: what runs dry always leaves its work, and uses more. A swallowed revert is worse, since it uses about the same gas as in the check.

| Fix | Verdict |
|---|---|
| The guard counts a member as failed if it used over half of what its limit had to spare | Kept. It costs 50 gas, and covers any number that run dry. |
| The same for any member that is an eighth dearer | Not built. Nothing pays for that raise, so a market that became dearer would leave half of each carrier unreached. |
| **Each limit covers the whole use of the heaviest member or update ahead,** by the raise with which the carrier begins | Kept. It costs nothing while those use under 600,000 or so. |
| Each covers all that those ahead used beyond its own use | Not built. A carrier of 30 markets would ask for millions of gas more, and fit fewer blocks. |

**Left.** Several members ahead may each do a part of the shared work, and each have a revert swallowed. If those parts together pass both the heaviest of them and what a limit has to spare, the member lacks gas. A run alone would cover that. It is [bug 594](bug-594-parts-of-shared-work.md).

## 593: an update does less on chain

**How it showed.** An update did 600,000 gas of funding in the check, and none on chain. Ten of ten members with a tight `max_fee` were confirmed with no trade.

**Cause.** They cannot be raised, and their run alone has their updates.

**Fix.** Under the second guard, such a member's limit also covers what its updates used in that run. My first try took their use in company, where another member had done the work, and the test failed at its ninth seed.

**Tests.** `TestNoMemberSucceedsWithoutItsTradeWhateverThoseAheadDoOnChain` now has members that run dry or revert unseen, and updates beside a `max_fee`. It failed first for each of the three causes. The tester's two cases pass.
