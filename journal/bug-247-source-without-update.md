# Bug 247: beside a source with no update call, a refused order traded later

**Found** by an independent tester, a model, which gave ten buys a limit under the signed price. All ten were still `queued` after 45 s, and traded when the price fell. With an update call they fail in seconds.

**Cause.** A revert with bytes that nothing verifies never counts, since the source may be at fault. That is how [bug 38](bug-38-source-fails-orders.md) was closed.

## No rule can get both right

Take a venue that reverts without a reason, and a feed on which nothing has traded yet.

- In one world the source is sound, and the price is past the order's limit for a minute.
- In the other the order is sound, and the source signs with the wrong key for a minute.

Kestrel cannot read the bytes or make good ones. So for that minute every call that it can make reverts alike in both worlds, and afterwards the order passes in both.
The order must fail in the first and trade in the second. Only a call that takes good bytes whatever the order tells them apart, and that is what an update call is.

## Attempts

| Option | Result |
|---|---|
| Count the revert | **Built, and run on real processes.** The ten buys fail, as they should. But beside bad bytes, 30 of 40 sound orders fail too. |
| Experiments with spoilt bytes, later blocks and other times | **Built for version 5.** Testers broke each, as bug 38's page tells. |
| Run the feed's last good call with the new bytes | Not built. Many venues refuse a call that has run. And where a close takes older prices than an open, it would fail sound orders. |
| See whether the revert changes as the same bytes age | Not built. It takes the venue's whole limit on age, in which the order can trade. A venue that tests age before the signature would fail sound orders. |
| Count the revert once another order of that function passes with the same bytes | Not built. The tester's ten buys have no such neighbour, and nor does any order in a quiet market. |
| **Refuse new orders without a trigger whose feed has no update call** | **Chosen.** |
| Refuse only those with no trigger and no `expires_at` | Not built. Stops lose nothing, since they rest and fire again anyway. Any other order could then trade late only until a time that its client chose, and not for an hour. But a far expiry keeps the bug, and it still breaks programs. |

## The fix

Only a refusal is whole. The API answers 422 `policy`, and names the source, the `id` and the table to add. That holds for the feed of the call and of each condition, plain or guarded.
An order with a trigger is still accepted. A revert never ends a stop, so it stays armed with or without an update call.

The rule is the API's, and not the policy's. As policy it would stop sound orders that are open at the upgrade. A repeat of a saved order still gets 200.

**Tests.** Three new cases of `TestAnOrderThatCannotGoItsWayIsRefusedByName` are accepted without the fix. `TestASourcesFaultEndsNoOrder` shows the refusal on real processes, and that a stop outlasts bad bytes.
The scenario `sources` and two tests of whole clusters now give their source an update call, since their orders would be refused.

**On real processes** the tester's script now has its first order refused. With an update call its ten buys fail, and beside five kinds of bad bytes all 40 sound orders confirm.

**Why no judge saw it.** The manual allowed it, and the judges demand only that an order ends by its deadline.

**Cost.** A program that sends such orders stops until the operator adds an update call. For plain orders any view that verifies the bytes will do, and a venue without one needs a wrapper.
An order that an older build accepted, or a plain one whose update call is deleted later, still waited as before, in version 7.
A second reader, a model, checked the argument, which covers those orders too. Holding them until an update call is added would only make their trade later.

## The rest, in version 8

Such an order now falls under [bug 299's rule](bug-299-steady-source.md#the-fix-in-version-8-count-it): its revert counts after 30 s. New bytes do not shorten that, since nothing verifies them.
The lane no longer withholds its confirmation of such a revert, and a guarded condition that reverts with those bytes is treated as a plain one is.
A stop still waits under its warning. Counting its revert would only send it back to rest, from where it fires again.

On real processes, ten buys past their limit were accepted, and then their update call was deleted. Before, all ten traded when the price fell 45 s later. Now all ten had failed after 31.3 s.

**Cost.** With no update call, 30 s of bad bytes fail sound orders. Three tests demanded the opposite, and now demand the wait for just under 30 s:
`TestEverNewBytesThatTheContractRefusesEndNoOrderWhoseUpdateCallRefusesThem` and `TestARevertWithBytesThatNothingVerifiesWaitsUnderASteadyWarning`, which also demand the end after it, and a case of `TestGuardedOrdersWithSources`.
The simulation's checker accepts such a failure only for a feed with no update call, 30 s after both the order and the first bad bytes. Its random runs have no such feed.
