# Bug 333: beside a slow endpoint, a call got neither a bump nor a no-op

**Fixed.** An independent tester, a model, found it on real processes.

**How it showed.** One endpoint of two took 600 ms. After 100 s, a shunned call still had only its first attempt.

**Cause.** A bump needs two prompt opinions. While it was owed, the lane took that for an outage, and its clock stood still.

**Fix.** Such a lane asks two endpoints to simulate a no-op, and waits however long they take. If they agree and signers answer, the clock runs. The no-op is then signed without its usual reads, which would come too late as well.
[Another page](bumps-beside-slow-endpoints.md) says how the bump now gets through.

| Case, on three chains | Before | After |
|---|---|---|
| One endpoint takes 600 ms | Over 100 s on two | 26 to 28 s, or 26 to 36 s without that bump |
| Both do | Over 100 s | 36 to 42 s for the whole line |

The second row stayed over 100 s until the reads were left out. On the chain with a sequencer it did even then: both endpoints said that the no-op lacked gas, and I had not taken that for agreement.
There, the five sound calls that the sequencer had dropped lose a try.

**Cost.** One simulation on two endpoints every 3 s, while a lane is hindered. A sound call that no check is quick enough for loses its try, and ends if it has `once`.

**Test.** `TestACallThatSlowEndpointsKeepFromItsBumpGetsItsNoop`. The simulation's judge had counted an endpoint that is slower than `max_check_age` as down. It now does so only for one whose sends all time out.
