# Bug 870: one endpoint that hung kept a watch from being added

**Found by** an independent tester, a model.

**Cause.** The preview's first search had all of its time.

**Fix.** A search has 3 s, and the preview fails only once every endpoint has had one.

**Cost.** Each endpoint that hangs adds 3 s to the command.

**Test.** `TestEndpointsThatHangDoNotFailAPreview`.
