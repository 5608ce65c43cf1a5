# One key gets one slot, for ever

## Problem

An order's nonce can be consumed by a no-op or by a stranger. It is tempting to give the order a new
nonce then, since it "did not happen". Double sends that people running other transaction managers have
reported come from exactly this: a retry under a fresh nonce, after evidence that the first attempt
was dead which turned out to be wrong (a lost reply, a lagging node, a reorg).

## Options

1. **Give it a new slot once the old one is final.** Fewer orders fail. But exactly-once then rests
   on finality and on the follower never missing a receipt. A reorg deeper than finality, or one
   endpoint that lies, doubles a payment.
2. **Never give it another.** The order fails with a reason, and the client decides whether there is
   a new occasion, under a new key.

## Choice

The second. At most one effect then follows from two facts that need no chain reading at all: the ledger
gives a key one slot, and a chain mines one transaction a nonce. Every mistake about the chain can
at worst misreport an outcome; none can move money twice.

What makes the cost small is binding late. An order gets its slot in the same write as its
signature, after its check, and only on a lane that is flowing. So the orders that can fail for a
lane's trouble are the few already signed, and of those only the one that blocks gets a no-op.

## Consequences

- Keys are never deleted. The key index is the one table that grows with scattered keys, which is
  why it holds only an order number and has Bloom filters on every level.
- An attempt is stored without its call. Its bytes are rebuilt from the order, and the ledger
  compares the hash with the signer's, so a slot cannot hold a second call even by a bug.
- A stop whose recheck fails after signing ends as failed, and does not rest again.
