# Bug 38: a source's fault failed sound orders (partly open)

**Found** by two independent testers, which were models. The case of ever new bad bytes was known, and documented.

## Fixed: adapters that froze on different prices

The oracle stopped, each executor's adapter repeated its own last price, and 40 of 40 orders failed. Any other hash counted as proof that the source moved, and a retry goes to another executor on purpose.

Now only two different answers to one executor, for one part of the order, show that (`evidence/fetches.go`). Every other retry goes back to the first lane, so that an order's own revert still counts soon among many executors.
`TestAdaptersThatFrozeOnDifferentPricesFailNoOrder` fails without the fix. On real processes 40 of 40 wait and then confirm, as in the control.

That holds only where each executor has one adapter. A later tester, a model, put two behind one URL, frozen on different prices, and 20 of 20 sound orders failed, since any second answer counts as movement. That is open, and has no test or attempt yet.

## Open: new bytes that the contract refuses

A source that gives ever new bad bytes still fails its due orders. So does one whose price is newer than the head, at a contract that refuses such a price. `TestOpenBug38EverNewBadBytesFailNoOrder` shows it.

The leader sees the same for these as for an order past its own limit price: a revert with each of several answers. The `price-source` fault run requires that such an order fails, even when it is its feed's only one.
So no rule on those verdicts alone can be right. Two ways to learn more were not tried:

- Check the first failure's bytes again on a later block. That would pass a price that was only too new.
- Run the call with spoilt bytes. The same revert would point at the source.
