# Bug 223: one wrong endpoint had calls sent again on a false precondition

**Found** on real processes by an independent tester, a model. [Its third case](#the-third-case) took a fix of its own.

**How it showed.** One endpoint of three answered zero for every contract, and ten orders had the precondition `eq 0`. They were signed, the precondition turned false, and the pool lost them.
With the other two endpoints down, all ten were sent again and traded. With those 600 ms slow, three did.

**Cause.** A resend was thought to be harmless, since the signature is out anyway. So its recheck needed one opinion, on a block of any age within `max_head_age`. But a call that every node has lost runs only if Kestrel sends it again.

**Fix.** A recheck allows a resend only if it would allow a fee bump: two endpoints agree, on a block as new as they serve. A call whose check reads nothing is exempt, since there is nothing to be wrong about.
A pass also used to stand for as long as the head stayed the same. It no longer does if only one endpoint had that head.

**Test.** `TestNoCallIsSentAgainOnOneEndpointsWordThatItsConditionHolds` failed before, with the others down and with them slow. On real processes both cases now trade 0 of 10, as does the control.
Two tests demanded a resend on one opinion. `TestNoCallIsSentAgainOnOneEndpointsRuns` now forbids it, and `TestNoopsAndResendsThatNeedNoCheckGoOnWithOneEndpointOfTwo` uses an order that reads nothing.

**Why no judge saw it.** The manual listed it as a limit, and those tests held it in place.

**Cost.** While only one endpoint answers, a call that nodes have lost waits, and so do the nonces behind it. Cancellations and expiries still get their no-ops.

## The third case

The two honest endpoints are four blocks behind. New orders come just after the change, pass on those endpoints' block, and pass on the newest by the wrong one's word. All ten still traded.

`TestAWrongEndpointThatIsAheadGetsNoCallSigned` shows it, and `TestAChangeThatOnlyOneEndpointHasStopsACall` has its controls. A first version of the test passed, because its endpoint gave a price that was wrong on the older block too. The wrong answer must be the old true one.

I first argued that no fix is possible, from two histories. In one, all three endpoints are honest, and the chain has made no block for a second. In the other, it has made four, two endpoints lack them, and the third keeps them to itself.
Kestrel gets the same answers in both, and must sign in the first. I ran the second on real processes, with the third endpoint frozen just before the change: 10 of 10 traded.

[A second reader](judges-read-again.md#is-no-fix-possible) showed that this proves nothing about the tester's case. It is about an endpoint that hides its blocks, which is [bug 24](bug-24-one-endpoint-believed-alone.md). The tester's endpoint shows them, so Kestrel can tell it from a quiet chain. One that is merely broken has no reason to hide them.

**Fix.** An order is checked on [no block from before it](blocks-since-an-order.md). That page has the cost. `TestNoEndpointHidesAChangeFromBeforeAnOrder` adds a revision, and a chain without empty blocks.
On real processes the tester's case now trades 0 of 10, as do its three variants and its control. No judge saw it, because each allows a check any block within `max_head_age`.

## The fix left a gap beside a slow endpoint

Another tester, a model, made one endpoint of two take 600 ms, and had the pool lose ten sound calls. The gap was still open after 75 s, where the last release closed it in 0.4 s.
A check leaves out an endpoint that is too slow for a signature, so the recheck never had its second opinion. The resend that the lane owed stopped its clock.

A resend has no `max_check_age`. So a recheck of a lost call that passes on one opinion is now followed by a *patient* one, which waits until two endpoints agree. It allows a resend, and never a signature.
It is given up after 5 s or `max_head_age`, whichever is less, or after 2 s if a no-op waits for it.

The other way was to bar the call, so that it gets its no-op. I did not build that: a slow endpoint would then end sound orders with `once`.

`TestLostCallsAreSentAgainBesideSlowEndpoints` failed before, with one of two and two of three slow. The first fix had tested slow endpoints only with a false precondition, where doing nothing passes.
On real processes the gap now closes in 2.5 s and 3.3 s, and the control's in 0.4 s. Both of the first cases still trade 0 of 10.

**Cost.** Beside a slow endpoint, a resend takes two rechecks, and may rest on one that began up to 6 s before. While an endpoint is down and a call is lost, a no-op in that lane may start 2 s later.
An endpoint that is too slow even for that is [bug 311](bug-311-resend-beside-a-very-slow-endpoint.md).
