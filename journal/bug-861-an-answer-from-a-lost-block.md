# Bug 861: an answer from a lost block cancelled a run

An independent tester, a model, found it.

**What happened.** A reorg dropped a run's trade, and the call needed a bump. The ledger cancelled it, and nothing was sent for 62 blocks.

**Why.** The run's own trade had closed its subject, and nobody asked whether that block still stood.

**The mend.** Only a block of the followed chain disowns a run. The leader holds such a bump back for a fresh answer, and from version 9 the ledger also refuses to stop a try on one.

**What it cost.** The bump waits for one call of the resolver.

**Tests.** `TestARunTradesWhenAClientsStopDoes` and `TestAnAnswerFromALostBlockStopsNoTry`.
