# When a failure is the order's own

A failed check used to count once it had repeated on a later block. Real processes showed five ways in which a sound order then ended for good:

| Fault | What happened | Test |
|---|---|---|
| Every endpoint three blocks behind | `precondition_failed`: both checks were older than the block that the client had seen | `TestEndpointsThatAllLagFailNoSoundOrder` |
| Two of four addresses without rights | `simulation_reverted` | `TestAddressesWithoutRightsFailNoOrder` |
| One node's cap on gas, or its "Revm error" | `simulation_reverted` | `TestANodesOwnLimitFailsNoOrder` |
| One node's cap on fees | a no-op at once | the same |
| One signer's older allow-list | `policy` | `TestOneSignersFileDecidesNoOrder` |

Rechecks of signed orders were worse: one failure brought a no-op. Both now go through `evidence.Failures.Weigh`, whose standings name what a
failure still lacks: `Lone`, `Old`, `Unconfirmed`, `Senders`, and then `Own`. The options below that lost were weighed by reasoning, and not built.

## Knowing that a block is newer than the order

| Option | Verdict |
|---|---|
| Repeat on *n* later blocks | Any *n* is beaten by a lag of *n* + 1, and an idle chain never gets there. |
| Wait for finality | Right, but 13 minutes on Ethereum, during which a false order could turn true and run. |
| Wait `max_head_age`, past which no older head is current | Needs no wall clock. 3.75 s on 9001, but 41 s on Ethereum. |
| The block's timestamp against the agreed time | Timestamps are whole seconds, and get a second's allowance, so 1 to 2 s. It fails where no block comes, and while the stores dispute the time. |

The rule takes whichever of the last two comes first. An election restarts the wait, which can only delay. A client that gives `min_block` has said which block is new
enough. anvil's `max_head_age` fell from 30 s to 5 s, since it is now how long a false order lasts on an idle node.

The leader first took `max_head_age` from its own file. In two of 6,000 seeds its file lacked the chain, it fell back on Ethereum's 40 s, and false orders outlasted the
run. The verdict now carries the holder's value, which is the one that made its head current.

## Confirming

A read on which two endpoints agree may wait 10 s for a silent one. In the batch's own read, that would hold up the sound orders beside a false one. In a batch of its own it
would still hold a lane. So a lane runs *hearings* beside its other work, and the order sleeps meanwhile. A false precondition that the first read had already
compared needs none.

A false order is checked at 0, 1, 2 and 4 block times and then each second, which is five or six checks on 250 ms blocks where there were two, and two on slow chains.

## Which other address

One other address is not enough: rotating keys takes the rights from several at once. All of them cost 32 calls for each reverting order, with 16 keys and two endpoints.
The hearing asks one address that has passed a check of the same function *since the doubt began*, and all of them if there is none. Under load there always is one, and
without load the calls are few. What this misses is a contract that grants rights for each trader and not for each function.

A first revert goes straight to another lane, so an address without rights costs an order one more check. Benching that whole lane would stall a cluster whose addresses serve
different contracts, so it is passed over only for that function, for 10 s at a time. It takes a revert at the very block where another address passed, or reverts at three blocks,
since a price that moves between two checks looks the same once.

## Signers

A refusal of a write's first transaction is repeated to each signer that has not refused it. A later one is left for the next write, because the leader takes each write once and has
already had its prefix. The holder needs no memory, and the leader knows nothing of it. `policy` takes every *configured* signer, since the one that is down may be the one that is right.

## Calls that cannot be sent

A node's refusal of a gas limit or a fee, and a block too small, used to bring a no-op at once. They now get the 25 s of any call that blocks its lane. That clock runs only for the first
slot, so 64 such calls would have taken 27 minutes. Each therefore has a clock of its own, and they are cleared together.

A pause holds a call that no node is known to have had. Its 25 s run only while a later nonce is waiting behind it. Always running them would fail sound orders for an operator's
pause, and never running them would keep a cancellation's no-op out until the resume.

## Exclusive orders

A reorg could mine an exclusive order ahead of the one that it had waited for, when two addresses sent them. Waiting for finality would cost minutes an order. Sending both from one
address costs nothing while its lane works, and the chain then keeps their order (`TestAReorgCannotMineExclusiveOrdersOutOfTurn`).

One seed in 100,000 found a false check that counted too early. A slow commit outlasted its batch, so the leader handed out the tag's next order as if none were ahead of it.
That check could see the first order's effect, which a reorg could still undo. The ledger already refused a *passing* check from an earlier turn. The leader now drops a
*failing* one too, and checks the order again (`TestAnExclusiveOrderDoesNotFailOnOneThatCommittedDuringItsCheck`). The ledger needs no new rule: a write that the leader has not
applied has not been sent, so no check can have seen it.

## Clocks that are behind alike

Seed 585066 failed an order on a block made 0.4 s before the order came. Two of three stores' clocks had jumped back, and the time that they agreed on was 1.45 s behind. That is more than
the second allowed for a chain's clock, so the block looked newer than the order. A majority of wrong clocks is beyond the fault model, and the checker allowed for it in expiry
and `not_before` but not here. It now excuses only what a *majority* has been behind by, less that second. One wrong clock excuses nothing. The product is unchanged: ignoring timestamps
would make every false order without `min_block` wait for `max_head_age` plus a second.
