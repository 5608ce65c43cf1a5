# Bug 268: sends stop at an endpoint that takes no JSON arrays

**Found** by an independent tester, a model, with a mock of Flashbots Protect, which answers any array with an empty HTTP 400. Three of 160 urgent orders took over 2 s, and `status` warned `chain_unreachable`.

**Cause.** Only a poll took that answer for a limit on batches. What it learnt lapsed after 1 s, 8 s and 60 s, and sends then failed until the next poll.

**Fix.** A send takes it so too, and goes again at once without the array. A send may always be repeated. If it is the transaction that the endpoint dislikes, that costs two more requests.

**Test.** `TestASendReachesARelayThatRefusesArrays` failed before. In the tester's case the slowest of 160 now takes 0.4 s, as in its control.

**Why no judge saw it.** Every mock relay took arrays.

**Cost.** Two refused requests whenever the learnt limit lapses, which comes to be once a minute.

## A socket that ignores arrays

The same tester found that a WebSocket endpoint which ignores an array, with no answer at all, served nothing.

**Fix.** A socket gets single calls until it has answered an array (`arrays.go`). After each poll it is sent one for which nothing waits. A poll that meets silence puts it back on single calls.
The other option was to begin with arrays, and fall back after a silent poll. That would cost such an endpoint 10 s at each start of an executor, and was not built.

**Tests.** `TestASocketThatIgnoresArraysServesSingleCalls` begins with the send that was expected to fail. Its socket then takes arrays, and ignores them again. This was not run on a cluster.

**Cost.** A sound socket gets single calls for two round trips after a start or a silence. One that ignores arrays has one more connection open.
