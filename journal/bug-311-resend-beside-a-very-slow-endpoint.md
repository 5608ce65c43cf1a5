# Bug 311: a lost call waits beside a very slow endpoint

**Open.** I found it in the simulation, while mending [bug 223's fix](bug-223-resend-on-one-endpoints-word.md). It was not run on real processes.

**How it shows.** Nodes lose a signed call, while every endpoint but one takes 3 s or more for each request. The call is not sent again, and gets no no-op, for as long as that lasts. With 2 s, the gap closes in 7 s.
`TestOpenBug311LostCallsAreSentAgainBesideAVerySlowEndpoint` shows it.

**Cause.** A resend needs two endpoints' word. Its recheck waits for the second for 5 s, or for `max_head_age` if that is less. A slower endpoint is as good as down, and the lane's clock stands still.

**Why it stays.** The last release closed this gap, by sending the call on one endpoint's word. That let a wrong endpoint have calls trade on a false precondition, which is worse.
A longer wait would send calls on ever older checks. A no-op for a call that has lacked its second opinion for 25 s is left to try. It would end sound orders with `once`, and needs a way to tell slow from down.
