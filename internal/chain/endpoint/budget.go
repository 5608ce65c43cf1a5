package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// An endpoint that refuses everything is left alone for minRest, and twice as long at each repeat.
	minRest, maxRest, maxRetryAfter = 20 * time.Millisecond, 2 * time.Second, 30 * time.Second
	// A refusal shows strain for strainLasts, and a rate limit for limitLasts.
	strainLasts, limitLasts = time.Second, time.Minute
	// Limits that let no transaction through for shutAfter are an outage.
	shutAfter = 10 * time.Second
)

// Budget is how many calls an endpoint takes from this process, in a second and in a request.
type Budget struct {
	quota.Account
	// refused is when a call last met its rate limit, and tookSend when a transaction last got past that.
	refused, tookSend time.Time
	// It is sent nothing until restUntil, which was rest after the last refusal.
	restUntil time.Time
	rest      time.Duration
	// refusing means that no call has got through since the last refusal.
	refusing bool

	// Calls is how many it takes in one request.
	Calls Size
	// Surplus is how far past a block's gas it lets a carrier's simulation ask.
	Surplus Size
	// Frames is the gas, in millions, of a call that several of a carrier's runs share.
	Frames Size
}

// Rest returns for how long the endpoint must be sent nothing.
func (b *Budget) Rest(now time.Time) time.Duration { return max(b.restUntil.Sub(now), 0) }

// Rationed reports whether the endpoint is known to have a rate limit.
func (b *Budget) Rationed(now time.Time) bool { return b.Limited() || now.Sub(b.refused) < limitLasts }

// strained reports whether one more read would only take another's place.
func (b *Budget) strained(now time.Time) bool {
	return b.overdrawn(now) || b.Short(quota.Check, now)
}

// overdrawn reports whether the rate limit holds back even following.
func (b *Budget) overdrawn(now time.Time) bool {
	return b.refuses(now) || b.Short(quota.Follow, now)
}

// refuses reports whether a call has just met the rate limit.
func (b *Budget) refuses(now time.Time) bool { return now.Sub(b.refused) < strainLasts }

// Reply is what the rate limit did to a request.
type Reply struct {
	Kind quota.Kind
	// Through is the units of the calls that got through, and Refused of those that did not.
	Through, Refused float64
	// Sends means that it held transactions, which go to another endpoint if this one refuses them.
	Sends bool
	// Repeat means that its calls have been refused before, and so have been charged.
	Repeat bool
	// RetryAfter is how long the endpoint asked to be left alone, if it did.
	RetryAfter time.Duration
}

// Took takes the reply to a request that Spend has charged.
func (b *Budget) Took(reply Reply, now time.Time) {
	b.Answered(reply.Kind, reply.Through, reply.Refused, reply.Repeat)
	b.refusing = reply.Through == 0 && (reply.Refused > 0 || b.refusing)
	if !b.refusing {
		b.rest = 0
	}
	if reply.Refused == 0 {
		return
	}
	b.refused = now
	if b.Rest(now) == 0 && (!reply.Sends || reply.RetryAfter > 0) { // Requests that are refused together count once.
		b.rest = min(max(2*b.rest, minRest), maxRest)
		b.restUntil = now.Add(max(b.rest, min(reply.RetryAfter, maxRetryAfter)))
	}
}

// Batch returns the most calls for one request.
func (b *Budget) Batch(most int, now time.Time) int { return max(min(most, b.Calls.Most(now)), 1) }

// OnlyRations reports whether a send that has met a rate limit only has to wait its turn.
func (s *Set) OnlyRations(now time.Time) bool {
	return slices.ContainsFunc(s.all, func(e *Endpoint) bool { return e.Budget.OnlyRations(now) })
}

// OnlyRations reports whether its rate limit has lately let a transaction through.
func (b *Budget) OnlyRations(now time.Time) bool { return now.Sub(b.tookSend) < shutAfter }

// Uses returns this process's reports for a leader's pools.
func (s *Set) Uses(now time.Time) (uses []wire.Use) {
	for _, e := range s.all {
		use := e.Budget.Use(now)
		use.ChainID, use.Place = s.profile.ID, e.Place
		uses = append(uses, use)
	}
	return uses
}

// Shared takes a leader's answer to Uses, of this chain and any others.
func (s *Set) Shared(shares []wire.Share, now time.Time) {
	for _, e := range s.all {
		for _, share := range shares {
			if share.ChainID == s.profile.ID && share.Place == e.Place {
				e.Budget.Shared(share, now)
			}
		}
	}
}
