# Bug 751: one member ahead makes work, and the one that clears it is skipped

**Narrowed, and still open.** It is what [bug 594's fix](bug-594-parts-of-shared-work.md) leaves. Version 7 has it too.

**How it shows.** The first member makes 1,500,000 gas of work due in a market, and the second clears that. The third meets no work in company, and none alone, so it gets the usual 1,000,000. On chain only the second is skipped. The third runs dry, its venue hides that, and it is confirmed with no trade.

**Cause.** A member is tried in two states: with all those ahead, and with none. With 40 ahead, the chain can give it any of 2^40.

**How far it reaches.** The venue must hide a lack of gas, and the work must pass the limit. A stranger's transaction that makes such work after the check does the same to any order, plain or guarded, and no check can see that. A postcondition that only the trade makes true ends both.

| Fix | Verdict |
|---|---|
| Try each member behind each run of leading members | Not built. It takes about twenty times the gas, where [that already binds](provider-gas.md), and misses a mix with a gap in it. |
| Raise a limit by what those ahead use more in company than alone | Not built. It sees work that the second member does, and none that it cheaply waives, as in the test. Bug 594 came from such an inference. |
| Make each member's ticket the prerequisite of the next, so that one skip skips the rest | Not built. The guard takes a hidden revert for a success, so that mix stays. And a rival who takes a tenth of the positions would leave about nine members of each carrier to trade. |
| A guard that undoes a member whose gas differs from its check's | Not built. It needs a new contract, and would undo sound trades on a venue whose gas varies. |

None is both sound and cheap.

## No sender can close it

An independent reviewer, a model, gave this argument.

1. A sender signs a limit, and every simulation comes before that.
2. A transaction that lands first can raise the call's need above that limit. The simulations were the same, so the limit is too.
3. The venue then reports success with no trade.
4. If the call ran dry, a contract could see that by its gas. If the venue looked at its gas first, and spent what a trade does, only its state differs.

So only a postcondition, or a venue that reverts, closes it. A limit moves the threshold.

## The wide limit

A guarded member that states no `gas_limit` is signed with 3,000,000 gas, or with its tried limit and its use alone if that is more. The check is unchanged, with both runs alone, and the limit is raised after it.
These are the states with a wrong answer, of 792, on go-ethereum's EVM. The survey is `TestSurveyOfMixes` in b927de3d, run with `-mix-seeds 100`.

| World | 70a418de | Wide |
|---|---|---|
| The property test's orders | 0 | 0 |
| With members that make work, as above | 29 | 1 |
| With a stranger who makes work after the check | 78 | 27 |
| With twice the work due | 0 | 0 |

| Tried | Verdict |
|---|---|
| 3,000,000 alone, without the member's own use | 6 of 320 states with makers, against 1 of 792. A dear member had no room to spare. |
| Dropping the limited run alone, as the reviewer's trial did | Not taken. It reopens [bug 733](bug-733-a-limit-never-tried-alone.md) above the wide limit. |
| Widening members that `reverts_without_gas` spares | Taken back. Their venue hides nothing, so it only costs room. |
| Widening on every chain | **It broke [bug 505's](bug-505-only-small-transactions-are-mined.md) test.** On a chain that takes only 3,000,000 gas, even the smallest half was too large. |
| Narrowing once blocks have ignored a carrier twice | Too late: the first halves were already signed wide. It now starts at the first block. |
| Narrowing, and still widening a lone member everywhere | A lone carrier has no halves, so it blocked its lane for 25 s, and slices expired. A lone member is now widened only on a chain with a preset. |
| Widening up to half of a small block | 20 of 250 seeds of `TestGuardedMarkets` failed, against 3 at 70a418de, two with a gap of 60 s. That is [bug 340](bug-340-carriers-without-room.md), made likelier. Blocks must now hold 30,000,000. The simulation's full chains are all smaller, so they no longer try wide limits. |
| Widening wherever the key could pay at today's price | **An independent tester, a model, broke it.** A carrier's gas is fixed, so its highest price fell 2.6 times. Orders that 70a418de traded failed as `fee_limit` in a spike of 12 times, and at 320 gwei under the nodes' cap of one coin. At 255 gwei a carrier held 8 members for 142. The carrier is now built as before, and widened only if it keeps every member, and either its highest price or 64 times the market's. |

The leader's width is a `halving.Limit` beside the two that size a company. It is safe to forget: a new leader learns it from the next ignored carrier.

## What it costs

| | 70a418de | Wide |
|---|---|---|
| The gas limit of a carrier of one member that uses 172,000 | 1,373,111 | 3,404,857 |
| Of 54 such members | 9,258,530 | 11,290,276 |
| Of those 54, left unreached behind one that burns its limit | 6 | 19 |
| The least balance that signs a member | The same | The same |

A key that is short of funds keeps fewer carriers open. The end of a full block [loses 2,000,000 gas of room](ends-of-blocks.md). A rise of over 64 times within a call's minute can price out a wide carrier where a narrow one would have gone.
Under the nodes' cap of one coin, a lone member has its wide limit up to 4.6 gwei and a full carrier up to 1.4. So **on Ethereum in a dear cascade, the threshold has not moved.**

## Plain orders keep their limits

A plain order reserves its own limit at the fee cap, where a carrier reserves the spare gas once. At 3,000,000 for the simulator's 104,000, each open nonce would hold 29 times the funds. On Ethereum at a base fee of 20 gwei, with 16 nonces open, that is 7.7 coins a key in place of 0.27. These are sums, and were not run.
A key that lacks that would send fewer orders in a cascade, which harms every venue to protect the few that hide a lack of gas. Their orders can state a `gas_limit`, or use the guard.

**Tests.** `TestAMemberTradesWhereOneAheadMakesWorkAndTheOneThatClearsItIsSkipped` and `TestALoneMemberTradesAfterAStrangerHasMadeWorkForIt` fail without the wide limit. `TestAWideLimitKeepsNoOrderFromBeingSigned` has each case that must go without it, with `TestAWideLimitTakesFromACarrierNeitherAMemberNorAPriceThatItMayNeed`.
`TestOpenBug751AMemberTradesWhereTheWorkThatNoCheckSawPassesItsWideLimit` shows what is left.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds only for a venue that looks at its gas first.** Any limit can be passed, and such a venue then leaves no sign.
A call that ran dry has spent nearly all of its limit, which the guard or a receipt can show. Undoing such a member was tried, and cost a quarter of a carrier's members. Plain orders' limits are also far under what a key could pay for. Those are choices.
