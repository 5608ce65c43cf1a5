package dispatch

import (
	"cmp"
	"maps"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// stayFor is how long a lease that an executor has lost is not moved back for the sake of balance.
const stayFor = time.Minute

// rotation takes a lease from an executor that answers and achieves nothing. All may be as badly off, so
// each gets it in turn, and for twice as long as the last.
type rotation struct {
	// triedSince is since when the holder has owed progress, or zero. It has patience to make some.
	triedSince, patience time.Duration
	// lostAt is when each executor last lost the lease, and settledAt is stayFor after the last did.
	lostAt    map[string]time.Duration
	settledAt time.Duration
	blindness blindness
}

// rotate moves a lease whose holder owes progress, once its time is up.
func (l *Leader) rotate(ls *lease, suits func(*session) bool) {
	now := l.now.Monotonic
	ls.patience = min(max(ls.patience, leastPatience), mostPatience)
	if ls.triedSince = cmp.Or(ls.triedSince, now); now-ls.triedSince < ls.patience || ls.granting {
		return
	}
	if l.passOn(ls, suits) {
		ls.patience *= 2
	}
}

// passOn gives a lease to the executor that has gone longest without losing it, and reports whether there was one.
func (l *Leader) passOn(ls *lease, suits func(*session) bool) bool {
	now := l.now.Monotonic
	var next *session
	for _, s := range l.sessions {
		if s != ls.holder && suits(s) && (next == nil || ls.lostAt[s.Name] < ls.lostAt[next.Name]) {
			next = s
		}
	}
	if next != nil {
		if ls.lostAt == nil {
			ls.lostAt = map[string]time.Duration{}
		}
		maps.DeleteFunc(ls.lostAt, func(name string, _ time.Duration) bool { return !l.connected(name) })
		ls.lostAt[ls.holder.Name], ls.settledAt, ls.triedSince = now, now+stayFor, 0
		l.grant(ls, next)
	}
	return next != nil
}

// reviewHolder judges an executor that has the chain's head, by whether its lane says that it cannot use the chain.
func (l *Leader) reviewHolder(ln *laneState) {
	if ln.queue.Health == wire.ChainUnreachable && l.fit(ln.holder, &ln.lease) {
		l.rotate(&ln.lease, func(s *session) bool { return l.fit(s, &ln.lease) })
	} else if ln.triedSince = 0; l.now.Monotonic > ln.settledAt {
		ln.patience = 0
	}
}
