# Bug 268: sends stop at an endpoint that takes no JSON arrays

**Found** by an independent tester, a model, with a mock of Flashbots Protect, which answers any array with an empty HTTP 400. Three of 160 urgent orders took over 2 s, and `status` warned `chain_unreachable`.

**Cause.** Only a poll took that answer for a limit on batches. What it learnt lapsed after 1 s, 8 s and 60 s, and sends then failed until the next poll.

**Fix.** A send takes it so too, and goes again at once without the array. A send may always be repeated. If it is the transaction that the endpoint dislikes, that costs two more requests.

**Test.** `TestASendReachesARelayThatRefusesArrays` failed before. In the tester's case the slowest of 160 now takes 0.4 s, as in its control.

**Why no judge saw it.** Every mock relay took arrays.

**Cost.** Two refused requests whenever the learnt limit lapses, which comes to be once a minute.

## What is left

A WebSocket endpoint that ignores an array without any answer serves nothing, though the manual calls batches optional. `TestOpenBug268ASendReachesASocketThatIgnoresArrays` shows it. No fix has been tried.
Silence is also what a dead connection gives, so the likely fix is to poll without an array after a poll that timed out.
