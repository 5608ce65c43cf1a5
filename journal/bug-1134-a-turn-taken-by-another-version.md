# Bug 1134: one reorg could make a borrower immune to the Morpho resolver

**Fixed.** An independent tester, a model, found it.

**How it showed.** A borrower was liquidated, borrowed again, and was liquidated again within a few blocks. After a reorg the first call reverted, and the second took the first loan. Their next loan stayed `traded` at a health of 0.9.

**Cause.** The resolver counts its liquidations, and that count is the version. Its call did not name the count. So version 1 traded while the count was 0, and raised it to a version that had traded. Nothing else raises it.

**Fix.** The call names its turn, and reverts in any other. The manual says so for every resolver that counts versions.

**Test.** `BenchmarkMorpho`, which CI runs on Morpho Blue's own code, requires that a later turn's call reverts.
