package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// A guarded order waits for company anyway, so its submission may too. Entries that would hold nothing else are lingerFor apart,
// while several clients submit at once. See journal/tenfold.md.
const lingerFor = 8 * time.Millisecond

type lingering struct {
	// hurried means that something waits which may not linger.
	hurried bool
	// crowded means that the last entry with a request had several. A client that awaits each answer is so never slowed.
	crowded bool
	sentAt  time.Duration
}

// noteEntry takes an entry for which so many requests were waiting, and which left so many operations behind.
func (g *lingering) noteEntry(requests, left int, now time.Duration) {
	g.hurried, g.sentAt = left > 0, now
	if requests > 0 {
		g.crowded = requests > 1
	}
}

func (l *Leader) mayLinger(op *ledger.Op) bool {
	inHurry := func(s ledger.Submission) bool {
		if s.Refusal != 0 || s.Spec.Priority == order.Urgent || s.Spec.Revision != 0 {
			return true
		}
		c := l.chain(s.Spec.ChainID)
		return c == nil || c.queue.Policy == nil || !c.queue.Policy.Carries(s.Spec)
	}
	return len(op.Submit) > 0 && !slices.ContainsFunc(op.Submit, inHurry)
}

// lingerUntil returns until when the next entry waits for more submissions, or zero.
func (l *Leader) lingerUntil() time.Duration {
	p := &l.proposals
	othersWait := p.hurried || len(p.paced) > 0 || len(l.early.waiting) > 0
	if !p.crowded || othersWait || l.ledgerHasWork() {
		return 0
	}
	return p.sentAt + lingerFor
}
