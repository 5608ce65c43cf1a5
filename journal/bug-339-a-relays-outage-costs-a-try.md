# Bug 339: a relay's outage can still cost a sound order its try

**Fixed.** A rerun of [bug 233](bug-233-acknowledged-after-refusal.md)'s case on real processes found it.

**How it showed.** For 35 s, a relay refused new bytes and acknowledged their repeats. Two of four orders with `once` got a no-op after 25 s, did not outbid it, and failed as `delayed`. One of three more runs did the same.

**A first guess.** Build 23cca879 passed three runs of three, so the [wall clock](wall-clock.md) and [bug 332](bug-332-flaky-relays.md)'s fix were suspected. But that build ended orders as `delayed` in five runs of seven on an overloaded machine. The fault also showed in one run of two without the condition that bug 332 added to `Lane.vet`. So it is older than both. These runs are too few to say whether they made it likelier.
Under that overload, all four orders were still `sent` at the end of one old run, and of four in seven of the new code with added logging. That is not explained.

**A second guess.** The page blamed a change of holder, which the simulation confirmed. But a log of every answer in two failing real runs showed no such change.

**Causes.** There were three.

| Cause | Seen | Fix |
|---|---|---|
| A lane repeats a send after 25 ms. One of the two was acknowledged before the other's refusal came, and that was believed. | In a real run | While a relay is refusing, an acknowledgement is doubtful if another send of those bytes is out. |
| A slow repeat counted as a refused one, which [shows stray errors](bug-332-flaky-relays.md) and so no outage. | In the simulation. The other real run had no false acknowledgement, which leaves only this. | Only a send that has failed counts. |
| A new holder knew of no refusal. | In the simulation | The lane's saved clock has the run of doubtful attempts, and when a relay last took anything. |

The new tests found two more races. With 12 s blocks, the no-op was signed before a slow relay had answered for the call's new bytes. It now waits up to 2 s for that.
And an outage that ended between a call's last send and its no-op cost the try. If relays had refused an earlier no-op too, the call now outbids this one.

**A mend that failed.** I first doubted every acknowledgement that overtook another send. Hung sends then looked like an outage: 29 of 300 simulated lines behind a relay were late, against 1 before and after.

**Tests.** `relay_failover_test.go` has one for each cause, and each failed first. Bug 233's test had no kill and no slow answer. On real processes the case failed two runs of four before, and none of eight after.

**Cost.** An executor hashes each transaction that it relays, and remembers the last 65,536.
