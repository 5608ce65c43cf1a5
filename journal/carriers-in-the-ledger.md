# Carriers in the ledger

**Problem.** Every rule of the ledger assumed that a slot holds one client's order, and that an order has one open try. [The guard](guard-contract.md) breaks both.
One transaction runs a hundred orders, and an order may be in several transactions that can still be mined. About sixty lines of the store asked whether an order "has a slot".
A second copy of those rules would have doubled the places where a key can run twice.

## Choices

Only the chosen options were built. The others were rejected on paper, for the reasons given.

| Question | Options | Chosen, and why |
|---|---|---|
| Who owns a carrier's slot | A new kind of record, or an order of the ledger's own | An order, as a fence's no-op has. Bumps, no-ops, takeovers, checkpoints and the index of slots needed no new rule. It costs a key for each carrier, and filters in events, counts and listings. |
| What a member shows | Only a pointer to its carrier, or a copy of its slot and attempts | A copy, without signatures. Cancelling, revising, holding and rendering then work unchanged, and a read needs no second order. Each bump rewrites all members. Whatever counts transactions must ask `OwnsSlot`. |
| Several open tries | A transition for each event in each state, or a state derived from all tries | Derived, by the four rules at the top of `guard_members.go`. A block, a reorg, a bump, finality and giving up are then each one line that edits one try. |
| An order that is stopped while an earlier try is open | Show that try again, or wait unsigned | Wait. Showing it would have taken a revised order back to an older revision that had not run. One rule in `put` turns any failure into that wait, whichever rule asked for it. |
| Who numbers tickets | The order's ID, the leader as it hands out, or the lane | The lane, like nonces. IDs scatter: a cascade picks 10,000 stops from a million, and would fill nearly all of 3,900 storage slots where 40 do, at 22,100 gas each. A leader's numbers would be committed out of order, so the ledger could not check them with one counter. |
| No ticket twice after a rollback | A series for each generation, or for each term | Each term. A store that was rolled back serves before it learns of that, and so before it has a new generation. It cannot serve without a new term, whose ID is random. An election costs each lane one new storage slot. |
| A member is cancelled after signing | Leave the carrier, or no-op it | No-op it. The others go on once that is mined, and it does not count against their `rearm`. An expiry does not, since the guard enforces it, and a cascade of short-lived orders would stop every carrier. |
| Which revert is a member's own | Any behind no success, or only the first place's | The first place's. A member that reverted behind others is checked again and must lead its next carrier, so that can happen only once. |
| A carrier whose time has passed | Dead once that is final, or once its nonce is | Its nonce. A gap is filled within a minute anyway, and no end then rests on a block's timestamp. A cancelled order behind a lane with no funds waits for the top-up. That proved to be [bug 171](bug-171-carrier-on-a-dead-lane.md), and was reversed. |
| A receipt without the guard's logs | Count all members as skipped, or stop | Stop following, and halt. The ticket would prevent a second trade, but a cancelled member that had run would be reported as failed. |

## Bounds that the tickets do not give

Skips count against no limit, and a try needs no finality, so three things could have grown without end.

- **Stuck lanes.** A call that no miner takes would stick a new lane every few blocks. An order may leave only one unmined carrier behind. After two have stuck it must lead its next, which parts it from its companions.
- **Fees.** A condition can hold in every check and in no block. From its third open skip an order rests for 200 ms times the square of the excess. In 100 blocks of 200 ms it then pays for at most 10 carriers, where it would have paid for 100.
- **An order's record.** It lists 32 final skips, and sums up older ones.

## Shares

A member's weight is the gas that the guard measured for it, and an equal part of what the receipt has beyond all of those. Refunds can make that negative, so it is at least one.
Each share is the difference of two rounded running totals, so they add up to the wei with no remainder to place. Calldata is not weighed by member, so a long call pays a little too little.

## What it costs

`BenchmarkMembers`, from the signature to a final block, on three cores. The times include the test's own building and mining, so only their order means much. Calls are about ten bytes.

| | Time for each order, three runs | Bytes stored |
|---|---|---|
| Plain | 17.1 to 18.9 µs | 511 |
| Alone in a carrier | 37.1 to 38.4 µs | 1,373 |
| One of 40 | 13.4 to 14.6 µs | 787 |

A call is stored twice, in its order and in its carrier. A carrier is rebuilt inside `Apply`, where a plain transaction is proved beside it. Those are the first two savings to try.

## Evidence, and what was wrong at first

`TestGuardedOrdersKeepEveryPromiseWhateverIsMined` sends orders by any route that the ledger admits, revises and cancels them, and mines any attempt on any fork. After each step it holds every order against the chain.
Each seed is played again on a store that restarts after every entry, which must reach the same checksum. 2,000 seeds passed. `model/guard.pml` gained exclusive orders, in 733,000 states, and two more safeguards that each break a promise when removed.

That test judges only safety, and it passed while two faults failed orders needlessly. Both were found by reading, and have tests that failed first.

- A try was judged against all the others. So a later one that was merely unmined counted as a no-op, and used up the order's `rearm` when an earlier no-op became final.
- A member that a reorg had skipped had no [forerunners](tries.md). A false check could end it while the call on which it rested was still on its way.

Runs on real processes showed two more.

- A false postcondition counted as a skip. But its call has run and been paid for, so an order that is not simulated paid until its deadline. It now counts as a revert does.
- The rest was first a `min_block` ahead of the cursor. The follower hurries for such an order, and made 860 calls a second. It is now a timer.

The simulation, whose judge another model wrote, found three.

- Replicas diverged at a recovery. A rule asked whether an order's failure was new by comparing pointers, which differ once an order has been read from disk.
- Replicas indexed a lost carrier's hash to different members. It now leads to none.
- An order that failed as `reverted` could show another try than the one that had reverted.

Then 18 safeguards were removed from the ledger, one at a time. **Its own tests missed 11.** Most refuse what no sound lane sends, such as a second ticket for one key, and the random test had played only sound lanes. Each now has a test.

A carrier's key first had a space, on the guess that no client's key can. They can, so it has a slash.
