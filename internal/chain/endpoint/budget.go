package endpoint

import "time"

const (
	// maxQueue is the longest that a call waits for its turn.
	maxQueue = 5 * time.Second
	// burst is how much unused time a budget saves up.
	burst = 250 * time.Millisecond
	// A refusal cuts the rate to cutTo of what got through, and once in cutGap at most. While the rate is in full use,
	// it grows by growth each second.
	cutTo, growth, cutGap = 0.8, 0.1, 500 * time.Millisecond
	// minRate is in calls a second.
	minRate       = 2
	maxRetryAfter = 30 * time.Second
	// limitLasts is how long a learnt limit holds without a refusal. One bad moment must not slow all for ever.
	limitLasts = time.Minute
)

// Budget is how many calls an endpoint takes, in a second and in a request, as learnt from its refusals. Processes
// that share a provider's quota each cut their rate when refused and raise it when not, and so divide it.
type Budget struct {
	// rate is in calls a second. It holds until rateEnd, and was last cut at cut.
	rate         float64
	rateEnd, cut time.Time
	// next is when the calls that have been granted will have been paid for.
	next time.Time
	// heldUntil is how long the endpoint has asked to be left alone.
	heldUntil time.Time
	// refusing means that no call has got through since the last refusal.
	refusing bool
	// taken counts the calls that got through in the second from second, and in the one before.
	taken  [2]int
	second time.Time

	// batch is the most calls in a request, until batchEnd, which is batchLasts after it was learnt.
	batch      int
	batchEnd   time.Time
	batchLasts time.Duration
}

// wait returns how long a read would wait for its turn.
func (b *Budget) wait(now time.Time) time.Duration {
	return max(later(b.next, b.heldUntil).Sub(now), 0)
}

// Take returns how long to wait before making some calls, or false if that is too long. Sends never wait
// their turn, so reads pay for them: fewer checks then mean fewer sends.
func (b *Budget) Take(calls int, sends bool, now time.Time) (wait time.Duration, granted bool) {
	if wait = b.wait(now); sends {
		wait = max(b.heldUntil.Sub(now), 0)
	}
	if wait > maxQueue || sends && wait > burst {
		return 0, false
	}
	if now.Before(b.rateEnd) {
		cost := float64(calls) / b.rate
		if b.next.After(now.Add(-burst)) && !b.refusing {
			b.rate *= 1 + growth*min(cost, 1)
		}
		b.next = earlier(later(b.next, now.Add(-burst)).Add(time.Duration(cost*float64(time.Second))), now.Add(maxQueue+burst))
	}
	return wait, true
}

// Took notes how many calls of a request got through, and whether the rate limit refused any.
// retryAfter is how long the endpoint asked to be left alone, if it did.
func (b *Budget) Took(calls int, refused bool, retryAfter time.Duration, now time.Time) {
	switch since := now.Sub(b.second); {
	case since >= 2*time.Second:
		b.taken, b.second = [2]int{}, now
	case since >= time.Second:
		b.taken, b.second = [2]int{0, b.taken[0]}, b.second.Add(time.Second)
	}
	b.taken[0] += calls
	if b.refusing = calls == 0 && (refused || b.refusing); !refused {
		return
	}
	b.heldUntil = later(b.heldUntil, now.Add(min(max(retryAfter, minPollGap), maxRetryAfter)))
	if now.Sub(b.cut) < cutGap {
		return
	}
	through := float64(b.taken[0]) + float64(b.taken[1])*(1-now.Sub(b.second).Seconds())
	if now.Before(b.rateEnd) {
		through = min(max(through, b.rate/2), b.rate)
	}
	b.rate, b.cut, b.rateEnd, b.next = max(cutTo*through, minRate), now, now.Add(limitLasts), later(b.next, now)
}

// Batch returns the most calls for one request. One that is larger than a quota's bucket would never get through.
func (b *Budget) Batch(most int, now time.Time) int {
	if now.Before(b.batchEnd) {
		most = min(most, b.batch)
	}
	if now.Before(b.rateEnd) {
		most = min(most, max(int(b.rate/2), 2))
	}
	return max(most, 1)
}

// LearnBatch notes that a request of so many calls got through, after a larger one was refused whole. That may
// have been a passing fault, so the limit is believed for longer each time that it is met again.
func (b *Budget) LearnBatch(calls int, now time.Time) {
	switch {
	case now.Sub(b.batchEnd) > limitLasts:
		b.batchLasts = time.Second
	case !now.Before(b.batchEnd):
		b.batchLasts = min(8*b.batchLasts, limitLasts)
	}
	b.batch, b.batchEnd = calls, now.Add(b.batchLasts)
}
