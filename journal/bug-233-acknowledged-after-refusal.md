# Bug 233: a relay's outage ended sound orders, if it acknowledged repeats

Found by an independent tester, a model, with a mock of Flashbots Protect. While its backend is down, that service answers new bytes with an error. It then acknowledges the same bytes, and never passes them on.
Kestrel believed the acknowledgement. In an outage of 35 s, four orders with `once` each got 11 bumps and a public no-op, and failed as `unincludable`. Nothing named the relay.

## The fix

An executor remembers which bytes each relay has refused in unknown words. Their acknowledgement is `Doubtful`: the call counts as sent, but not as an answer. So `no_relay` shows, and the no-op goes to the relay first. When that is refused too, the call outbids it, as in any outage.

Only other bytes can ask such a relay again. A doubtful call gets one ordinary raise, which is enough for a stray error. After that it is signed anew when its lane moves, and just before it would be given up.

Treating the acknowledgement as no answer would have been shorter. But one stray error would then stop a lane's other sends for a block, and after the outage nothing would replace the bytes that the relay had marked.

`TestAnAcknowledgementWipesOutNoRefusal` has outages of 0.1 s to 2 minutes, at three block times. The tester's case now confirms all four orders. No judge saw it because no modelled relay changed its answer.

## What it costs

- A call may wait up to 25 s after such an outage has ended.
- Each 25 s take three attempts, so a slot lasts between two and three minutes. Its try is then [`delayed`](blame.md), which ends an order with `once`.
