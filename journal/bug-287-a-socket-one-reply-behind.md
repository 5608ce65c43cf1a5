# Bug 287: one repeated reply left a socket answering the request before

**Found** by an independent tester, a model. Two gateways each delivered a reply twice, and were flawless afterwards. Orders waited 113 s. No false precondition traded, since the canaries caught the wrong answers.

**Cause.** Every request numbered its calls from 1, so a stale reply matched the next. The socket stayed in use.

**Fix.** On a socket, IDs go on counting from one request to the next. A reply that does not match closes the endpoint's idle sockets.

**Test.** `TestARepeatedReplyIsNoAnswerToTheNextRequest` got three wrong answers before. The tester's case and its control pass on real processes.

**Why no judge saw it.** The simulation has no transport, and no test's server repeated a frame.

**Cost.** One failed request and a new connection for each such reply.
