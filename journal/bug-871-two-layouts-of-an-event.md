# Bug 871: two layouts of one event could not both be declared

**Found by** an independent tester, a model. An upgrade of the venue had indexed the subject, and stops of both layouts were open.

**Cause.** Each log misfits the other layout, and any misfit was an error.

**Fix.** A log is a misfit only if no declaration fits it. That costs nothing.

**Test.** `TestALogNeedFitOnlyOneLayoutOfItsEvent`.
