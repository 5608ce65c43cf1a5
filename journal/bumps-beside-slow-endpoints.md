# A fee bump beside a slow endpoint

**The problem** is half of bug 333, which an independent tester, a model, found. A bump needs a check that two endpoints bear out, and that is at most `max_check_age` old. If the second of two endpoints takes 600 ms, no check is both. So a call that needed a higher fee never got one.

**The rule.** The lane makes two checks. The first waits for the slow endpoint, as the check before a resend already did. The second begins within `max_check_age` of its end, on the same branch, and may have only the quick endpoint's word. Both must pass. See `lane/seconded.go`.

| Option | Verdict |
|---|---|
| Sign on the patient check | The signature would rest on state that is seconds old, which the guarantees forbid. |
| Sign on the quick endpoint alone | One wrong endpoint could get a call mined on a false precondition. |
| Give it only its no-op | The gap closes, but a stop that one bump would have got mined waits until the endpoint mends. This is still what happens if both endpoints are slow. |

**Test.** `TestABumpBesideASlowEndpoint`, which also has the quick endpoint lie. The tester's case, on real processes, now closes its gaps in 3 to 8 s, each with one bump.

**Cost.** Each bump takes a slow round trip and a check more. If the quick endpoint is wrong as well, a precondition may have turned false while the slow one answered. A resend has the same risk, and the call that is replaced could be mined then too.
