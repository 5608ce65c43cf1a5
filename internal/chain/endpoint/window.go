package endpoint

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// A check is of use only if all of it is answered within max_check_age. One that is larger than what a quota lets through in
// that time uses the quota up, signs nothing, and comes again. So checks shrink and pause until they fit, and grow while they do.

const (
	// callsPerOrder is what an order usually adds to a check: an estimate and two simulations.
	callsPerOrder = 3
	// After a check that did not fit there is none for minCheckRest, and for twice as long at each repeat.
	minCheckRest, maxCheckRest = 250 * time.Millisecond, 2 * time.Second
	// checkTurn is how long other signers may keep the window full.
	checkTurn = 2 * time.Second
	// bulkPart is how much time's worth of its rate one part of a large confirmation takes, and minBulkPart the fewest queries in it.
	bulkPart, minBulkPart = 100 * time.Millisecond, 16
	// bulkExtra is the calls that a part takes beside its queries, for canaries.
	bulkExtra = 3
	// After a check that did not fit, parts wait for bulkYields. One still goes in each bulkTrickle.
	bulkYields, bulkTrickle = 2 * time.Second, 4 * time.Second
)

// checkWindow is how many queries one process's checks may have in flight.
type checkWindow struct {
	// size holds until limitLasts after it was cut.
	size int
	cut  time.Time
	// No check should begin until rest after the cut.
	rest time.Duration
	// running checks have so many queries between them.
	running, queries int
}

func (w *checkWindow) holds(now time.Time) bool { return now.Sub(w.cut) < limitLasts }

func (w *checkWindow) begin(queries int) { w.running, w.queries = w.running+1, w.queries+queries }

func (w *checkWindow) end(queries int, began time.Time, crowdedOut bool, now time.Time) {
	switch {
	case began.Before(w.cut): // Checks that ran together count once.
	case crowdedOut:
		if !w.holds(now) {
			w.size, w.rest = math.MaxInt, 0
		}
		w.size, w.cut, w.rest = max(min(w.size, w.queries)/2, callsPerOrder), now, min(max(2*w.rest, minCheckRest), maxCheckRest)
	case w.holds(now):
		if w.rest = 0; 2*w.queries >= w.size {
			w.size += max(w.size/8, callsPerOrder)
		}
	}
	w.running, w.queries = w.running-1, w.queries-queries
}

// crowdedOut reports whether a check has come too late or in part, while rate limits held up so many endpoints that the rest are no quorum.
func (p *Part) crowdedOut(answers []chain.Answer, now time.Time) bool {
	free, held := 0, 0
	for _, e := range p.set.all {
		switch {
		case !e.counts():
		case !e.Budget.refused.Before(p.began), slices.Contains(p.queued, e):
			held++
		default:
			free++
		}
	}
	lacking := func(a chain.Answer) bool { return a.Status == chain.Unknown && a.Limit == 0 || a.Short }
	return held > 0 && free < p.set.quorum() && (now.Sub(p.began) > p.limit || slices.ContainsFunc(answers, lacking))
}

// checkRoom returns how many orders a signer's next check may have.
func (s *Set) checkRoom(signer common.Address, now time.Time) int {
	w := &s.checks
	if !w.holds(now) {
		return math.MaxInt
	}
	// A check's time runs while it waits for a budget.
	inDebt := len(s.all.those(func(e *Endpoint) bool { return e.counts() && e.Budget.reads.paid.Sub(now) > near }))
	switch {
	case now.Sub(w.cut) < w.rest, inDebt > 0 && len(s.all.those((*Endpoint).counts))-inDebt < s.quorum():
		return 0
	case w.running == 0, w.running == 1 && now.Sub(s.reserved[signer].at) >= checkTurn:
		return max((w.size-w.queries)/callsPerOrder, 1)
	}
	return max((w.size-w.queries)/callsPerOrder, 0)
}

// bulkRate returns the rate that holds up a large confirmation: the lowest among the best endpoints that make a quorum.
// It is nil if those have no limit.
func (s *Set) bulkRate(now time.Time) *rate {
	counting := s.all.those((*Endpoint).counts)
	rationed := counting.those(func(e *Endpoint) bool { return now.Before(e.Budget.bulk.end) })
	needed := min(s.quorum()-(len(counting)-len(rationed)), len(rationed))
	if needed <= 0 {
		return nil
	}
	slices.SortStableFunc(rationed, func(a, b *Endpoint) int { return cmp.Compare(b.Budget.bulk.perSecond, a.Budget.bulk.perSecond) })
	return &rationed[needed-1].Budget.bulk
}

// BulkRationed reports whether simulations that confirm failures must wait for BulkTurn.
func (s *Set) BulkRationed(now time.Time) bool { return s.bulkRate(now) != nil }

// BulkTurn returns how many of some such queries may be read now, and counts them as read. If none may, it says how long to wait.
func (s *Set) BulkTurn(queries int, now time.Time) (count int, wait time.Duration) {
	pace := s.bulkRate(now)
	if pace == nil {
		return queries, 0
	}
	if wait = later(pace.paid, earlier(s.checks.cut.Add(bulkYields), s.bulkAt.Add(bulkTrickle))).Sub(now); wait > 0 {
		return 0, wait
	}
	count, s.bulkAt = min(queries, max(int(pace.perSecond*bulkPart.Seconds()), minBulkPart)), now
	for _, e := range s.all {
		r := &e.Budget.bulk
		r.paid = later(r.paid, now.Add(-bulkPart)) // A burst would empty the provider's bucket.
		r.spend(count+bulkExtra, now)
	}
	return count, 0
}
