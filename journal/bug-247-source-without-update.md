# Bug 247: beside a source with no update call, a refused order trades later

**Open.** An independent tester, a model, gave ten buys a limit under the signed price. All ten were still `queued` after 45 s, and traded when the price fell. With an update call they fail in seconds.
`TestOpenBug247ARefusedOrderEndsBesideASourceWithNoUpdateCall` shows it.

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
| Refuse new orders whose feed has no update call | Not built. It ends the bug, but breaks every program that uses such a source, and some venues would need a wrapper. |
| Refuse only those with no trigger and no `expires_at` | Not built. Stops lose nothing, since they rest and fire again anyway. Any other order could then trade late only until a time that its client chose, and not for an hour. But a far expiry keeps the bug, and it still breaks programs. |

Only the refusal of all such orders is whole. Until then, give every source an update call.
