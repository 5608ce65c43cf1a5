package endpoint

import "time"

const (
	// A refusal cuts a rate to a share of what got through, once in cutGap at most. Sends lose the less.
	sendsKeep, readsKeep, bulkKeep, cutGap = 0.92, 0.85, 0.5, time.Second
	// While a rate is in full use it grows each second by this share for each second since it was cut. So it stays
	// near a quota that it has just met, and soon takes up what another process has stopped using.
	growth = 0.015
	// The least rates, in calls a second.
	minSends, minReads, minBulk = 1, 30, 15
	// saved is how much unused time a rate saves up, and the most that it may owe.
	saved = time.Second
	// An endpoint that refuses everything is left alone for minRest, and twice as long at each repeat.
	minRest, maxRest, maxRetryAfter = 20 * time.Millisecond, 2 * time.Second, 30 * time.Second
	// limitLasts is how long a learnt limit holds without a refusal. One bad moment must not slow all for ever.
	limitLasts = time.Minute
)

// Budget is how many calls an endpoint takes, in a second and in a request, as learnt from its refusals. Processes
// that share a provider's quota each cut their rates when refused and raise them when not, and so divide it.
//
// Providers weigh methods differently, so sends and reads each have a rate. Of reads only checks wait their turn:
// the rest are few, and nothing moves without them. Simulations that confirm failures are many and can wait, so they
// also keep to the rate bulk, which gives way faster.
type Budget struct {
	sends, reads, bulk rate
	trial              trial
	// refused is when a read was last refused.
	refused time.Time
	// The rates were last cut at cut, and that of sends began at firstCut.
	cut, firstCut time.Time
	// It is sent nothing until restUntil, which was rest after the last refusal.
	restUntil time.Time
	rest      time.Duration
	// refusing means that no call has got through since the last refusal.
	refusing bool

	// batch is the most calls in a request, until batchEnd, which is batchLasts after it was learnt.
	batch      int
	batchEnd   time.Time
	batchLasts time.Duration
}

type rate struct {
	// perSecond holds until end.
	perSecond float64
	end       time.Time
	// paid is when the calls so far will have been paid for.
	paid time.Time
	// taken counts the calls that got through in the second from second, and in the one before.
	taken  [2]int
	second time.Time
}

func (r *rate) spend(calls int, now time.Time) {
	if !now.Before(r.end) {
		return
	}
	cost := float64(calls) / r.perSecond
	r.paid = earlier(later(r.paid, now.Add(-saved)).Add(time.Duration(cost*float64(time.Second))), now.Add(saved))
	if r.paid.After(now.Add(-saved / 2)) {
		sinceCut := now.Sub(r.end.Add(-limitLasts)).Seconds()
		r.perSecond += max(r.perSecond, 2*minSends) * min(growth*sinceCut, 1) * min(cost, 1)
	}
}

// credit returns how many calls have been saved up.
func (r *rate) credit(now time.Time) int {
	return max(int(min(now.Sub(r.paid), saved).Seconds()*r.perSecond), 0)
}

func (r *rate) took(calls int, now time.Time) {
	switch since := now.Sub(r.second); {
	case since >= 2*time.Second:
		r.taken, r.second = [2]int{}, now
	case since >= time.Second:
		r.taken, r.second = [2]int{0, r.taken[0]}, r.second.Add(time.Second)
	}
	r.taken[0] += calls
}

// cut leaves alone a rate that has not been used.
func (r *rate) cut(keep, least float64, now time.Time) {
	r.took(0, now)
	through := float64(r.taken[0]) + float64(r.taken[1])*(1-now.Sub(r.second).Seconds())
	if now.Before(r.end) {
		through = r.perSecond
		if r.paid.Before(now.Add(-saved)) {
			return
		}
	}
	r.perSecond, r.end, r.paid = max(keep*through, least), now.Add(limitLasts), later(r.paid, now.Add(-saved/4))
}

// Rest returns for how long the endpoint must be sent nothing.
func (b *Budget) Rest(now time.Time) time.Duration { return max(b.restUntil.Sub(now), 0) }

// Rationed reports whether the endpoint has lately refused a call for its rate.
func (b *Budget) Rationed(now time.Time) bool { return now.Sub(b.cut) < limitLasts }

// strained reports whether the endpoint is refusing reads about now, so that one more would only take another's place.
func (b *Budget) strained(now time.Time) bool { return now.Sub(b.refused) < cutGap }

// checkWait returns how long a check must wait for its turn.
func (b *Budget) checkWait(now time.Time) time.Duration {
	return max(b.reads.paid.Sub(now), b.Rest(now))
}

// grant returns how many of some transactions may be sent now, and counts them as sent. One who is starved may go into debt.
func (b *Budget) grant(count int, starved bool, now time.Time) int {
	if r := &b.sends; b.Rest(now) > minRest {
		return 0
	} else if now.Before(r.end) {
		credit := r.credit(now)
		if starved {
			credit = max(credit, int(r.perSecond/2), 1)
		}
		count = min(count, credit)
		r.spend(count, now)
	}
	return b.trial.most(count, now)
}

// Took notes how many calls of a request got through, and whether the rate limit refused any.
// retryAfter is how long the endpoint asked to be left alone, if it did.
func (b *Budget) Took(calls int, sends, refused bool, retryAfter time.Duration, now time.Time) {
	if sends {
		// Requests that ran beside the first refusal end after it, and show what the quota had room for.
		if b.sends.took(calls, now); now.Sub(b.firstCut) < cutGap {
			b.sends.perSecond = max(b.sends.perSecond, sendsKeep*float64(b.sends.taken[0]))
		}
	} else {
		b.reads.took(calls, now)
		b.reads.spend(calls, now)
		if b.bulk.took(calls, now); refused {
			b.refused = now
		}
	}
	if b.refusing = calls == 0 && (refused || b.refusing); !b.refusing {
		b.rest = 0
	}
	if !refused {
		return
	}
	if b.Rest(now) == 0 && (!sends || retryAfter > 0) { // Requests that are refused together count once.
		b.rest = min(max(2*b.rest, minRest), maxRest)
		b.restUntil = now.Add(max(b.rest, min(retryAfter, maxRetryAfter)))
	}
	if now.Sub(b.cut) >= cutGap {
		b.cut = now
		if !sends { // Checks follow the Room for sends, and one that waits its turn may come too late.
			b.reads.cut(readsKeep, minReads, now)
			b.bulk.cut(bulkKeep, minBulk, now)
		}
		if (sends || now.Sub(b.sends.second) < 2*time.Second) && !b.trial.running(now) {
			if !now.Before(b.sends.end) {
				b.firstCut = now
			}
			b.sends.cut(sendsKeep, minSends, now)
			b.considerTrial(now)
		}
	}
}

// Batch returns the most calls for one request.
func (b *Budget) Batch(most int, now time.Time) int {
	if now.Before(b.batchEnd) {
		most = min(most, b.batch)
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
