package ethrpc

import (
	"cmp"
	"errors"
	"time"
)

const (
	// A bad endpoint is avoided for minPenalty, and twice as long at each relapse.
	minPenalty = 250 * time.Millisecond
	maxPenalty = 8 * time.Second
	// forgiveAfter is how long an endpoint must be well for its relapses to be forgotten.
	forgiveAfter = 10 * time.Second
	// A rate-limited endpoint gets no request for minBackoff, and twice as long at each repeat.
	minBackoff    = 20 * time.Millisecond
	maxBackoff    = 2 * time.Second
	maxRetryAfter = 30 * time.Second
)

// health is how one endpoint has been answering. It does no I/O and reads no clock.
type health struct {
	roundTrip time.Duration
	answered  time.Time
	// A penalised endpoint is a last resort until its penalty is over and it has passed a poll.
	penalised  bool
	penalty    time.Duration
	penaltyEnd time.Time
	backoff    time.Duration
	backoffEnd time.Time
}

// smooth moves an average toward a sample. The sample is capped so that one pause of this process
// does not pass for a slow endpoint.
func smooth(average, sample time.Duration) time.Duration {
	if average == 0 {
		return max(sample, 1)
	}
	return average + (min(sample, 8*average)-average)/8
}

// penalise makes the endpoint a last resort. Requests that fail together count once.
func (h *health) penalise(now time.Time) {
	if h.penalised {
		return
	}
	if now.Sub(h.penaltyEnd) > forgiveAfter {
		h.penalty = 0
	}
	h.penalty = min(max(2*h.penalty, minPenalty), maxPenalty)
	h.penalised, h.penaltyEnd = true, now.Add(h.penalty)
}

// fail records an error that is the endpoint's fault.
func (h *health) fail(err error, now time.Time) {
	h.penalise(now)
	if !errors.Is(err, errRateLimited) || h.backingOff(now) {
		return
	}
	if now.Sub(h.backoffEnd) > max(h.backoff, minPenalty) {
		h.backoff = 0
	}
	h.backoff = min(max(2*h.backoff, minBackoff), maxBackoff)
	asked, _ := errors.AsType[retryAfter](err)
	h.backoffEnd = now.Add(cmp.Or(min(time.Duration(asked), maxRetryAfter), h.backoff))
}

func (h *health) backingOff(now time.Time) bool { return now.Before(h.backoffEnd) }

// pass records a poll that was answered promptly.
func (h *health) pass(now time.Time) { h.penalised = h.penalised && now.Before(h.penaltyEnd) }
