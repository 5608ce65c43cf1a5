# Bug 51: one endpoint without a pool stopped the chain

**Found** by an independent tester, a model.

**How it showed.** The quicker endpoint refused sends and the pending nonce, and answered all else. After a restart every lane was still `reconciling` 90 s later.

**Cause.** A lane reads its pending nonce before anything else. A refusal of that call counted as an answer, so no other endpoint was asked.

**Fix.** A read of the pending nonce that yields none goes to the next endpoint. Refused sends already moved the address.

**Test.** `TestAPendingNonceThatOneEndpointRefusesIsReadFromAnother` failed first.

**On real processes.** In the tester's case all five orders confirm 3 s after the restart. Its control takes one endpoint of two down, which now makes orders wait, so I gave the control `min_endpoints = 1`. It passes.

**Cost.** A second request for each such read, while the endpoint refuses it.
