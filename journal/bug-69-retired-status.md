# Bug 69: status stayed degraded after a key was retired or a chain deleted

**Found by** an independent tester, a model.

**How it showed.** After the documented steps, three `draining` troubles stayed for ever. A deleted chain's lanes were urgent `chain_unreachable`, its `kestrel_chain_healthy` stayed 0, and its resting stops raised nothing.

**Cause.** The overview judged every lane that the ledger ever had.

**Fix.** A lane that has left the configuration, with no open slot and no halt, is marked as retired. It is still listed, but is no trouble and has no metrics. Nor has a chain with only such lanes, whose open orders raise `orders_forbidden`.

**Test.** `TestWhatHasLeftTheConfigurationIsNoTroubleUnlessOrdersRestOnIt`, which failed first.

**On real processes.** `status` was healthy after retiring a key, after deleting a chain, and in the control.

**Cost.** None was found.

## A value that no signer could pay

**Found by** an independent tester, a model. Eight such orders made lanes show `chain_unreachable`, in 343 of 952 samples of my run, and an urgent order waited 2.7 s.

**Cause.** A node's "insufficient funds" is no verdict, and a check with nothing else in it looked like silence.

**Fix.** The check of an order with a value also reads the lane's nonce, so a node that works always answers something. That costs one call a batch.

**Test.** `TestAValueThatNoLaneCanPayIsNoOutage` failed first. On real processes no sample of 900 showed it, in the case or its control, and the urgent orders waited at most 14 ms.
