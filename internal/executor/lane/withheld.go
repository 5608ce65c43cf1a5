package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A send that the quota keeps back says nothing of its transaction or of any endpoint. See journal/finish-first.md.

// quotaPoll is how soon such a send is offered again.
const quotaPoll = 50 * time.Millisecond

// withhold notes that a slot waits for quota. New orders wait for it only if more of that would get it mined.
func (l *Lane) withhold(s *openSlot) {
	s.Withheld = true
	waitsAnyway := s.Order.Nonce > l.state.Mined && s.Attempt.Kind != order.Noop && l.line.IsHeldUp(&l.view)
	if !waitsAnyway && !l.line.AwaitsFunds(&l.view) {
		l.world.AwaitQuota()
	}
}

// dropWithheld takes what reached no node out of a send and its result. It reports whether that was all of it.
func (l *Lane) dropWithheld(id uint64, result *chain.Sent) (all bool) {
	if result.Withheld == 0 {
		return false
	}
	b, left := &l.broadcast, len(result.Classes)-result.Withheld
	result.Classes = result.Classes[:left]
	if i := slices.IndexFunc(b.sends, func(s *send) bool { return s.id == id }); i >= 0 {
		if l.withholdFrom(b.sends[i], left); left == 0 {
			b.sends = slices.Delete(b.sends, i, i+1)
		}
	} else if b.beside != nil && b.beside.id == id {
		if l.withholdFrom(b.beside, left); left == 0 {
			b.beside = nil
		}
	}
	return left == 0
}

// withholdFrom leaves a send with its first transactions.
func (l *Lane) withholdFrom(sent *send, left int) {
	for _, s := range sent.txs[left:] {
		l.withhold(s.openSlot)
		// A relay that has lately taken the lane's calls is in no outage, and the no-op has no time to queue for it.
		s.vetted = s.vetted || sent.relayed && s.Attempt.Kind == order.Noop && !s.HadNoChance(l.now)
	}
	if sent.relayed {
		l.broadcast.relayTook = 0
	}
	sent.txs, l.broadcast.nextAt = sent.txs[:left], l.now+quotaPoll
}

// unpaidPart bounds what lanes without credit spend on rechecks, at one part in so many of the quota.
const unpaidPart = 8

// unpaidPeriod is how often a lane without credit may check one call. Every lane of the chain may be doing the same.
func (l *Lane) unpaidPeriod() time.Duration {
	return max(restPeriod, unpaidPart*time.Duration(len(l.world.Addresses()))*l.world.OrderTime())
}

// lacksCredit reports whether a read that is not needed would take the place of a send.
func (l *Lane) lacksCredit() bool { return l.world.SendRoom() == 0 }

func (l *Lane) quotaTime() time.Duration {
	if len(l.slots) == 0 || l.world.OrderTime() == 0 {
		return 0
	}
	return time.Duration(len(l.slots)*len(l.world.Addresses())) * l.world.OrderTime()
}
