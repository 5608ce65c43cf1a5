# Bug 311: a lost call waits beside a very slow endpoint

**Fixed.** I found it in the simulation, while mending [bug 223's fix](bug-223-resend-on-one-endpoints-word.md). It was not run on real processes.

**How it shows.** Nodes lose a signed call, while every endpoint but one takes 3 s or more for each request. The call is not sent again, and gets no no-op, for as long as that lasts. With 2 s, the gap closes in 7 s.
`TestLostCallsLeaveNoGapBesideAVerySlowEndpoint` showed it.

**Cause.** A resend needs two endpoints' word. Its recheck waits for the second for 5 s, or for `max_head_age` if that is less. A slower endpoint is as good as down, and the lane's clock stands still.

**Fix.** The last release closed this gap, by sending the call on one endpoint's word. That let a wrong endpoint have calls trade on a false precondition, which is worse.
A longer wait would send calls on ever older checks. So the lane now [tells slow from down](bug-333-no-bump-and-no-noop.md), and gives such calls no-ops at their deadline.

**Cost.** They lose a try that is not charged, which ends an order with `once`.
