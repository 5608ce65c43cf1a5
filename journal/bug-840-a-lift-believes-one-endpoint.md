# Bug 840: one wrong endpoint made `lift --cancel` release sound orders

**Found by** an independent tester, a model. **Fixed** in version 9.

**How it showed.** One of two endpoints read zeros. Twenty sound orders got a failure on its word, `--cancel` spared them, and they traded a second time once it had mended.

**Cause.** Only a sift's pass had a second opinion, and the lift went by failures too.

**Fix.** The lift goes by no verdict, and a rehearsal's verdict needs two endpoints that agree. See [the design](a-lift-rests-on-no-check.md). That also ends the false `would_have_gone` of bug 843.

**Test.** `TestOneWrongEndpointSwaysNeitherARehearsalNorALift`, with five lies on either endpoint and both routes.
