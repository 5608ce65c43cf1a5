package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxOvertaken is how many retries in a row move a signer off an endpoint that is otherwise well.
	maxOvertaken = 3
	// probesPerExam is how many reads of a pending nonce in a row cause a test of their endpoint.
	probesPerExam = 8
	// An endpoint that has lost maxLost sends in a row is avoided, and shown, for lossLasts.
	maxLost, lossLasts = 2, 30 * time.Second
	// For refusalAils after an endpoint has refused a call for its rate, sends prefer one that has not.
	refusalAils = 3 * time.Second
	// maxStarved is the longest that other signers may take all of the budgets.
	maxStarved = 2 * time.Second
)

// sends is what has become of the transactions that an endpoint was sent.
type sends struct {
	// lost counts those in a row that were mined only after they had gone to another, the last at lostAt.
	lost   int
	lostAt time.Time
}

func (s *sends) losesSends(now time.Time) bool {
	return s.lost >= maxLost && now.Sub(s.lostAt) < lossLasts
}

// route is where a signer's transactions go. They keep to one endpoint, because a pool that gets them out of
// order drops those behind a gap. A reply proves nothing: an endpoint keeps them only while they need no repeating.
type route struct {
	home, last *Endpoint
	// given are the nonces that home has replied about. Those below mined are in a block.
	given Span
	mined order.Nonce
	// missed means that the lane has found one of them missing or refused, since the last was mined.
	missed bool
	// left is the former home, if the nonce leftAt was missed there and is not yet mined.
	left   *Endpoint
	leftAt order.Nonce
	// movedAt, unless zero, is when home's trial with leftAt began.
	movedAt time.Time
	// overtaken counts the retries since home last answered a send.
	overtaken int
	// probes counts the sends in a row that held no transaction.
	probes int
	// fled outlasts each change of home. So does offered, the nonce after the last that any endpoint has replied about.
	fled    flight
	offered order.Nonce
	// refusedSince is zero unless no budget has had room for it since then.
	refusedSince time.Time
}

// flight is when a signer left an endpoint whose pending nonce may have stopped its lane.
type flight struct {
	from *Endpoint
	at   time.Time
}

func (f flight) avoids(e *Endpoint, now time.Time) bool {
	return e == f.from && now.Sub(f.at) < lossLasts
}

// isClearFor reports whether some nonces are new, and all before them are mined. Any endpoint can then take them.
func (r *route) isClearFor(nonces Span) bool {
	return !nonces.empty() && !r.given.empty() && r.given.To <= r.mined && nonces.From == r.mined
}

// Span is the nonces from From up to, but not including, To.
type Span struct{ From, To order.Nonce }

func (s Span) empty() bool { return s.To <= s.From }

// trial is how long an endpoint gets to have a repeated nonce mined, before another does.
func (s *Set) trial() time.Duration {
	return max(time.Duration(s.profile.InclusionBlocks)*s.profile.BlockTime, time.Second)
}

// Route returns the endpoint for a signer's next send, or nil if none is left to try. retry means that
// the last send hangs or met a limit of its node. tried are those that have just failed at this one.
func (s *Set) Route(signer common.Address, nonces Span, retry bool, tried []*Endpoint, now time.Time) *Endpoint {
	r := s.routes[signer]
	if r == nil {
		r = new(route)
		s.routes[signer] = r
	}
	fled, offered := r.fled, r.offered
	bad := func(e *Endpoint) bool { return !s.Well(e, now) || e.losesSends(now) || fled.avoids(e, now) }
	untried := func(e *Endpoint) bool { return !slices.Contains(tried, e) }
	bestBut := func(bar *Endpoint) *Endpoint {
		return s.all.best(func(e *Endpoint) bool { return e != bar && untried(e) }, func(a, b *Endpoint) int {
			return cmp.Or(falseFirst(bad(a), bad(b)), cmp.Compare(a.lost, b.lost), falseFirst(s.ails(a, now), s.ails(b, now)), cmp.Compare(a.roundTrip(), b.roundTrip()))
		})
	}
	e, other := bestBut(nil), bestBut(r.home)
	// While quotas are short, a backlog's sends go to the endpoints in turn. That costs a distant one's round trip, and spares the nearest.
	spreads := s.intakes[signer].full
	switch {
	case e == nil:
		return nil
	case spreads && !bad(e) && !retry && len(tried) == 0 && r.isClearFor(nonces):
		leastUsed := s.all.best(func(e *Endpoint) bool { return !bad(e) }, func(a, b *Endpoint) int { return a.homedAt.Compare(b.homedAt) })
		*r, leastUsed.homedAt = route{home: leastUsed, last: r.last, mined: r.mined}, now
	case !slices.Contains(s.all, r.home) || !r.home.counts(),
		!bad(e) && (bad(r.home) || e.lost <= r.home.lost && r.left == nil && !spreads && s.isFarBetter(e, r.home, now)):
		*r = route{home: e, last: r.last, mined: r.mined}
	case other == nil || nonces.empty() || nonces.From < max(r.given.From, r.mined) || nonces.From >= r.given.To: // It repeats nothing.
	case now.Sub(r.movedAt) < s.trial() && r.leftAt >= r.mined: // A bump may follow a resend at once.
	case r.leftAt >= r.mined && !r.movedAt.IsZero(): // Two have had it, so each gets a turn, and whichever gets it mined shows nothing of the others.
		*r = route{home: cmp.Or(s.nextAfter(r.home, bad), other), last: r.last, mined: r.mined, leftAt: nonces.From, movedAt: now}
	case !r.missed && !bad(other): // Nor does a better price, or a block with room.
		*r = route{home: other, last: r.last, mined: r.mined, leftAt: nonces.From, movedAt: now}
	case !other.losesSends(now) || bad(r.home):
		*r = route{home: other, last: r.last, mined: r.mined, left: r.home, leftAt: nonces.From, movedAt: now}
	default:
		r.leftAt, r.movedAt = nonces.From, now // Its bad name may be out of date, so it gets the nonce after a trial.
	}
	if untried(r.home) {
		e = r.home
	}
	if retry && len(tried) == 0 && r.last != nil {
		s.doubt(now)
		if other := bestBut(r.last); other != nil && (!bad(other) || bad(r.last)) {
			e = other
		}
		if r.overtaken++; r.overtaken >= maxOvertaken && e != r.home {
			*r = route{home: e, mined: r.mined}
		}
	}
	// A lane that only asks for its pending nonce may be stopped by a false one, and makes no read that would show it.
	// No test can disprove one either, so the lane moves on, unless that would part it from transactions that wait there.
	r.probes++
	if !nonces.empty() {
		r.probes = 0
	} else if r.probes%probesPerExam == 0 {
		s.examine(e)
		if next := s.nextAfter(e, bad); next != nil && r.given.To <= r.mined {
			*r, fled = route{home: next, mined: r.mined}, flight{e, now}
		}
	}
	r.last, r.fled, r.offered = e, fled, offered
	return e
}

func (s *Set) ails(e *Endpoint, now time.Time) bool {
	return s.erratic(e) || now.Sub(e.Budget.refused) < refusalAils
}

// isFarBetter reports whether an endpoint is worth leaving a sound home for.
func (s *Set) isFarBetter(e, home *Endpoint, now time.Time) bool {
	if s.ails(e, now) != s.ails(home, now) {
		return s.ails(home, now)
	}
	return home.roundTrip() > 3*e.roundTrip()+near
}

// nextAfter goes round the list from an endpoint, and returns the first other that is not passed over, or nil.
func (s *Set) nextAfter(e *Endpoint, passedOver func(*Endpoint) bool) *Endpoint {
	i := slices.Index(s.all, e)
	for _, next := range slices.Concat(s.all[i+1:], s.all[:i]) {
		if !passedOver(next) {
			return next
		}
	}
	return nil
}

// Allow returns how many of a signer's transactions the budget of the endpoint that Route gave has room for.
func (s *Set) Allow(signer common.Address, e *Endpoint, count int, now time.Time) int {
	r := s.routes[signer]
	granted := e.Budget.Sends(count, now)
	switch starved := !r.refusedSince.IsZero() && now.Sub(r.refusedSince) >= maxStarved; {
	case e.Budget.Rest(now) > minRest:
		granted = 0
	case starved:
		granted = min(max(granted, 1), count)
	}
	if granted > 0 {
		r.refusedSince = time.Time{}
	} else if count > 0 && r.refusedSince.IsZero() {
		r.refusedSince = now
	}
	return granted
}

// Sent takes the end of a send.
func (s *Set) Sent(signer common.Address, e *Endpoint, nonces Span, result Result, now time.Time) {
	if result > Limited {
		s.poll(e) // One send says little of the endpoint. A poll decides.
		return
	}
	if result != Limited {
		e.answered = now
	}
	r := s.routes[signer]
	if !nonces.empty() {
		e.Budget.tookSend, r.offered = now, max(r.offered, nonces.To)
	}
	switch {
	case r.home != e || nonces.empty():
	case r.given.empty():
		r.given, r.overtaken = nonces, 0
	default:
		r.given, r.overtaken = Span{min(r.given.From, nonces.From), max(r.given.To, nonces.To)}, 0
	}
}

// Known comes before Sent if the node already had the first transaction. If that send moved the signer, its former home lost nothing.
func (s *Set) Known(signer common.Address) {
	if r := s.routes[signer]; r.given.empty() {
		r.left = nil
	}
}

// Mined notes that a signer's nonces below next are in blocks.
func (s *Set) Mined(signer common.Address, next order.Nonce, now time.Time) {
	r := s.routes[signer]
	if r == nil {
		return
	}
	if next > max(r.mined, r.given.From) && !r.given.empty() {
		r.home.sends = sends{}
	}
	if r.left != nil && next > r.leftAt {
		r.left.sends, r.left = sends{r.left.lost + 1, now}, nil
	}
	r.mined, r.missed = next, r.missed && next == r.mined
}

// Missed notes that a signer's next repeat may be its endpoint's fault, and not the market's.
func (s *Set) Missed(signer common.Address) {
	if r := s.routes[signer]; r != nil {
		r.missed = true
	}
}

// SpanOf returns the nonces of signed transactions that are in order. It is empty if they cannot be read.
func SpanOf(raws [][]byte) Span {
	var first, last types.Transaction
	if len(raws) == 0 || first.UnmarshalBinary(raws[0]) != nil || last.UnmarshalBinary(raws[len(raws)-1]) != nil {
		return Span{}
	}
	return Span{order.Nonce(first.Nonce()), order.Nonce(last.Nonce() + 1)}
}
