package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxWindow and maxSendBytes bound one send.
	maxWindow    = 256
	maxSendBytes = 1 << 20
	// gapWindow is the first send after a gap. Nodes often hold the rest already.
	gapWindow = 8
	// A send is repeated after resendFactor times its usual duration, and no sooner than minResend.
	minResend    = 25 * time.Millisecond
	resendFactor = 3
	resendPerTx  = 200 * time.Microsecond
	maxResend    = time.Second
	// sendsRemembered is how many slow sends may still have their replies used.
	sendsRemembered = 4
	// poolDelay is how long a node may take to count a transaction that it has acknowledged.
	poolDelay = 30 * time.Millisecond
	// probePeriod is how often the pending nonce is read while slots are open and nothing is sent.
	probePeriod = 250 * time.Millisecond
	// unsentPatience is how long the first slot may stay out of the pool before the lane is stuck.
	unsentPatience = 150 * time.Millisecond
	// checkLifetime is how long after its last check a call may be sent without another.
	checkLifetime = time.Second
)

type broadcast struct {
	// sends are the latest without a reply. The last is waited for, unless overdue.
	sends   []*send
	overdue bool
	// elsewhere means that the last send met a limit that another node may not have.
	elsewhere bool
	// firstDue is at or below the first slot that is due.
	firstDue order.Nonce
	window   int
	usual    time.Duration
	// setbacks counts the slow or refused sends in a row, and nextAt is when the next may go.
	setbacks int
	nextAt   time.Duration
	// answering means that the last send that came back had reached a node.
	answering bool

	// pending is the chain's pending nonce, once probed.
	probed  bool
	pending order.Nonce
	probeAt time.Duration
	// reached is the first nonce that no node is known ever to have had.
	reached order.Nonce
	// pooled is the first nonce not known to be in a pool, which it has been since pooledAt.
	pooled   order.Nonce
	pooledAt time.Duration
}

type send struct {
	id       uint64
	at       time.Duration
	patience time.Duration
	slots    []*slot
}

func (b *broadcast) active() bool { return len(b.sends) > 0 && !b.overdue || b.pooledAt != 0 }

func (b *broadcast) offer(nonce order.Nonce) { b.firstDue = min(b.firstDue, nonce) }

func (b *broadcast) resendDelay(txs int) time.Duration {
	const undelayed = 2
	delay := max(minResend, resendFactor*b.usual) + time.Duration(txs)*resendPerTx
	return min(delay<<min(max(b.setbacks-undelayed, 0), 8), maxResend)
}

// sendable reports whether a slot may go out as it is. A call that has waited is checked again
// first, and one that is to be stopped waits for its no-op.
func (l *Lane) sendable(s *slot) bool {
	if s.attempt.Kind == order.Noop || s.order.State == order.Confirmed {
		return true
	}
	return s.order.Failure == nil && s.doom == nil && s.checkedAt != 0 && l.now-s.checkedAt < checkLifetime
}

// stepBroadcast keeps one send in flight, in nonce order, since nodes drop what arrives far ahead.
func (l *Lane) stepBroadcast() {
	b := &l.broadcast
	l.trackPooled()
	if len(b.sends) > 0 && !b.overdue {
		last := b.sends[len(b.sends)-1]
		if l.now-last.at < last.patience {
			return
		}
		// One transaction can hang a whole request, so a smaller one is likelier to get through.
		b.overdue, b.window, b.probeAt = true, max(len(last.slots)/2, gapWindow), 0
		b.setbacks++
	}
	if l.now < b.nextAt || !l.state.Started {
		return
	}
	next := &send{at: l.now}
	var raws [][]byte
	if b.probed && !l.suspectsGap() {
		next.slots, raws = l.dueSlots()
	}
	settled := b.probed && len(l.slots) == 0 && b.pending <= max(l.state.Next, l.state.Mined)
	if len(raws) == 0 && (settled || l.now < b.probeAt) {
		return
	}
	next.id, next.patience = l.nextID(), b.resendDelay(len(raws))
	again := b.overdue || b.elsewhere
	b.sends, b.overdue, b.elsewhere = append(b.sends[max(len(b.sends)+1-sendsRemembered, 0):], next), false, false
	l.world.Send(next.id, raws, again)
}

// suspectsGap makes every other repeat of a send that hangs a bare read of the pending nonce. A
// sequencer holds a send whose nonce is ahead, and with it the read that would show what it lacks.
func (l *Lane) suspectsGap() bool {
	b := &l.broadcast
	hanging := b.overdue && len(b.sends) > 0 && len(b.sends[len(b.sends)-1].slots) > 0
	return hanging && b.setbacks%2 == 0 && l.cfg.Profile.PendingNonce
}

func (l *Lane) dueSlots() (slots []*slot, raws [][]byte) {
	b, size := &l.broadcast, 0
	from := b.firstDue
	b.firstDue = l.state.Next
	for s := range l.unmined(from) {
		if !s.due {
			continue
		}
		b.offer(s.order.Nonce)
		if l.held(s) {
			break
		}
		if !l.sendable(s) {
			l.repair.hurry(l.now)
			break
		}
		if len(slots) == min(b.window, l.cfg.Profile.MaxBatch-1) || size > maxSendBytes {
			break
		}
		raw := s.order.Raw(s.attempt)
		slots, raws, size = append(slots, s), append(raws, raw), size+len(raw)
	}
	return slots, raws
}

// Sent takes the reply to a Send.
func (l *Lane) Sent(id uint64, result chain.Sent, now time.Duration) {
	l.now = now
	b := &l.broadcast
	i := slices.IndexFunc(b.sends, func(s *send) bool { return s.id == id })
	if i < 0 {
		return
	}
	sent, newest := b.sends[i], i == len(b.sends)-1
	if !newest && !result.HasPending {
		b.sends = slices.Delete(b.sends, i, i+1)
		return
	}
	b.sends = b.sends[i+1:]
	refused := l.noteClasses(sent, result.Classes)
	if b.answering = result.HasPending; b.answering {
		b.usual += (min(now-sent.at, 2*sent.patience) - b.usual) / smoothing
		refused = l.notePending(result.Pending, sent.at) || refused
	}
	if !newest {
		return
	}
	if refused || !b.answering {
		// The first retries are at once, since most errors do not come twice.
		b.nextAt = now + b.resendDelay(0) - min(b.resendDelay(0), max(minResend, resendFactor*b.usual))
		b.setbacks++
	} else if len(sent.slots) > 0 || b.firstDue >= l.state.Next && b.pending >= l.state.Next {
		b.setbacks, b.window = 0, min(2*b.window, maxWindow)
	}
}

// noteClasses reports whether a transaction has to be sent again.
func (l *Lane) noteClasses(sent *send, classes []chain.Class) (refused bool) {
	for i, s := range sent.slots {
		switch s.complaint = classes[i]; s.complaint {
		case chain.Acknowledged, chain.NonceLow, chain.SlotHeld:
			s.due, s.takenAt = false, l.now
			l.broadcast.reached = max(l.broadcast.reached, s.order.Nonce+1)
		case chain.Cheap, chain.BadGas, chain.NodeLimit:
			l.repair.hurry(l.now)
			refused, l.broadcast.elsewhere = true, l.broadcast.elsewhere || s.complaint != chain.Cheap
		default:
			refused = refused || s.due
		}
	}
	return refused
}

// notePending finds out, from the pending nonce, what a node really holds: it may have dropped
// what it acknowledged, and kept what it did not answer. It reports whether it found a gap.
func (l *Lane) notePending(pending order.Nonce, askedAt time.Duration) (gap bool) {
	b := &l.broadcast
	b.probed, b.pending, b.probeAt = true, pending, l.now+probePeriod
	b.reached = max(b.reached, min(pending, l.state.Next))
	if !l.cfg.Profile.PendingNonce || pending < l.state.Mined {
		return false
	}
	for s := range l.unmined(b.firstDue) {
		if s.order.Nonce >= pending {
			break
		}
		// With several attempts, the pool may hold an older one.
		if s.due && len(s.order.Attempts) == 1 {
			s.due, s.takenAt = false, l.now
		}
	}
	first := l.slots[pending]
	switch {
	case first == nil || first.due:
		return false
	case askedAt-first.takenAt < poolDelay:
		b.probeAt = first.takenAt + poolDelay
		return false
	}
	l.resendFrom(pending)
	b.window = gapWindow
	return true
}

func (l *Lane) resendFrom(nonce order.Nonce) {
	for s := range l.unmined(nonce) {
		s.due = true
	}
	l.broadcast.offer(nonce)
}

// trackPooled notes how long the first slot that is not known to be in a pool has been the first.
func (l *Lane) trackPooled() {
	b := &l.broadcast
	pooled := b.firstDue
	if l.cfg.Profile.PendingNonce {
		pooled = b.pending
	}
	if pooled = max(pooled, l.state.Mined); pooled >= l.state.Next {
		b.pooledAt = 0
	} else if b.pooledAt == 0 || pooled != b.pooled {
		b.pooledAt = l.now
	}
	b.pooled = pooled
}

// unsent reports whether a slot has stayed out of the pool for too long.
func (l *Lane) unsent() bool {
	b := &l.broadcast
	return b.pooledAt != 0 && l.now-b.pooledAt > max(unsentPatience, 2*resendFactor*b.usual)
}
