package lane

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/hedge"
)

// An election ends every lease at once. If each lane then asked the chain about its guard again, they would spend a second of the
// providers' quotas, just as urgent orders need it. See journal/faults-at-the-peak.md.

// Learnt is what a lane has found out about its chain and its links, for this executor's next lease on it. None of that comes from
// the journal or depends on who leads, and each fact keeps the date at which it is read again. So the next lane believes nothing
// that this one would not have. Slots and nonces are never kept: a new leader may have another journal.
type Learnt struct {
	guarding      guarding
	slotPrice     uint64
	slotPriceAt   time.Duration
	sends, writes hedge.Policy
}

// Learnt is called as a lease ends.
func (l *Lane) Learnt() *Learnt {
	return &Learnt{l.guarding, l.slotPrice, l.slotPriceAt, l.broadcast.hedge, l.signing.hedge}
}

// Recall takes what an earlier lease has learnt, if there was one. It follows New.
func (l *Lane) Recall(learnt *Learnt, now time.Duration) {
	if learnt == nil {
		return
	}
	if g := learnt.guarding; g.verified != (common.Address{}) && now < g.readAt {
		l.guarding = g
	}
	if now < learnt.slotPriceAt {
		l.slotPrice, l.slotPriceAt = learnt.slotPrice, learnt.slotPriceAt
	}
	l.broadcast.hedge, l.signing.hedge = learnt.sends, learnt.writes
}
