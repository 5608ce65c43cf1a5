# Bug 126: an example did not exit

**Found by** an independent tester, a model, who once saw `examples/pull-bracket.ts` book its fills and then stay.

**Cause.** That run could not be repeated, so this is inferred. Node's `server.close()` leaves open a connection that has sent no request yet, and Kestrel keeps such connections: one that it dials for a request stays in its pool if another comes free first.
A bare Node 20 server with one silent connection stayed until that closed, and exited in 2 ms with the fix.

**Fix.** The example closes all its connections, once its last reply has left.

**Test.** None shows it. The example's own test still passes.
