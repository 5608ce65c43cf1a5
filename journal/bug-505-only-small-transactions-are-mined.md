# Bug 505: a sequencer that mines only small transactions made every batched order expire

**Found by** an independent tester, a model, on real processes. **Fixed.**

**How it showed.** A chain with 1 s blocks kept, and never mined, any transaction that compressed to over 5,000 bytes. 100 TWAPs sent six slices each, which expired after 20 s. All 600 expired, after 48 no-ops. Unbatched, all confirmed.

**Cause.** Nothing made a carrier smaller. Its members left it for another lane, and rode there in one of the same size, which blocked that lane too. An order rides alone after two lost carriers, but the second is lost only with its no-op, after 25 s.

**Fix.** [Halving](halving.md). The same run now confirms all 600 in 86 transactions, with 5 no-ops, and no nonce is open for over 6.4 s.

**Tests.** `TestOrdersDoNotExpireOnAChainThatTakesOnlySmallCarriers` has limits on bytes, gas and members, which show as silence or as an unknown error, with one key and with four. Every case failed before.
