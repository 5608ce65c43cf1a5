# Bug 493: a retired key kept its doubt, so no outage could be leapt

**Found by** an independent tester, a model, as a lead. **Fixed.**

**How it showed.** A delegation halted a lane, and its key was retired. After a power cut of 14,400 blocks, one of two runs read every block, which took 72 s.

**Cause.** A [retired key's nonce](bug-473-retired-key-slows-a-restart.md) was read only if the lane had no doubt, and only a reading could end the doubt.

**Fix.** It is read unless the chain is behind the journal. The reading ends the doubt, as a restart's reading already did.

**Test.** `TestADoubtFromBeforeAKeysRetirementEndsWithItsOwnersNonce` fails without the fix. In the tester's case, with 65 s between the retirement and the power cut, the order was signed after 5.5 s, in one run. I did not run that variant on the build before.

**Cost.** Such a retired lane no longer shows that halt. Its nonce is compared again if the key is put back.

**Why no judge saw it.** The simulation retires no key.
