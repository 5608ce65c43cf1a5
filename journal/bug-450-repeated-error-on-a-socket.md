# Bug 450: a repeated error on a socket answered the next request

**Found by** an independent tester, a model, by reading. I showed it with the real client and a scripted socket.

**How it showed.** The socket delivered "insufficient funds" twice. The next request had one call, and took the repeat for its own answer.

**Cause.** Nodes refuse a whole request with an error that has no ID, so a lone call took any error that was not its own. [Bug 287's fix](bug-287-a-socket-one-reply-behind.md) missed that path.

**Fix.** A reply with an earlier request's ID is malformed, whatever it holds. That closes the idle sockets.

**Test.** `TestARepeatedErrorIsNoAnswerToTheNextRequest` failed first.

**Why no judge saw it.** Bug 287's test repeated only a result.

**Cost.** One failed request for each such repeat.
