# Bug 69: status stayed degraded after a key was retired or a chain deleted

**Found by** an independent tester, a model.

**How it showed.** After the documented steps, three `draining` troubles stayed for ever. A deleted chain's lanes were urgent `chain_unreachable`, its `kestrel_chain_healthy` stayed 0, and its resting stops raised nothing.

**Cause.** The overview judged every lane that the ledger ever had.

**Fix.** A lane that has left the configuration, with no open slot and no halt, is marked as retired. It is still listed, but is no trouble and has no metrics. Nor has a chain with only such lanes, whose open orders raise `orders_forbidden`.

**Test.** `TestWhatHasLeftTheConfigurationIsNoTroubleUnlessOrdersRestOnIt`, which failed first.

**On real processes.** `status` was healthy after retiring a key, after deleting a chain, and in the control.

**Cost.** None was found.
