package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A call that gets no known answer may have met an outage, a rate limit, or a refusal in words that we do not know. One rule tells
// them apart: the refusal is the call's own for as long as nodes take a probe, which is a no-op at the end of the same lane.
// That has the call's sender, holder and endpoints, and is valid. Signing it ends no order.

const (
	// probeAfter is how long the first call goes unanswered before it is compared with a probe.
	probeAfter = 2 * time.Second
	// A comparison makes a send every comparePeriod, or every quickPeriod while the probe is taken.
	comparePeriod, quickPeriod = time.Second, 250 * time.Millisecond
	// hangsAfter is longer than a sequencer holds a transaction whose nonce is ahead.
	hangsAfter = 2 * time.Second
	// ignoredAfter is how many comparisons in a row must single a call out.
	ignoredAfter = 2
	// A pool says "already known" of a probe that slipped in once. So it must take freshTaken attempts in a row, each at once.
	freshTaken = 3
	// Flaky sends would use up the probe's attempts. So past freelyRenewed, more are spent on that only
	// once steadyTaken sends in a row were taken. Those past mostRenewed are kept for getting it mined.
	freelyRenewed, steadyTaken, mostRenewed = 12, 12, 48
	// witnessAfter is how long a call is refused before a free lane is asked to show that nodes pass anything on.
	witnessAfter = 5 * time.Second
)

// pairing is what one send of a comparison carries. They take turns.
type pairing uint8

const (
	// One transaction can spoil a whole request, so the first call and the probe each go alone.
	callAlone pairing = iota
	probeAlone
	// together sends every waiting call before the probe, so that a line of refused ones is found at once.
	together
	pairings
)

// comparison has at most one send in flight, beside the broadcast's.
type comparison struct {
	send *send
	turn pairing
	// alone is the call that last went by itself.
	alone  sentTx
	nextAt time.Duration
	// tried is the probe's attempt that last went by itself, and fresh counts those in a row that were then taken.
	tried common.Hash
	fresh int
	// steady counts the probe's sends by itself that were taken in a row, of whatever attempt.
	steady int
	// gapOn, unless zero, is the first block after nodes began to say that the probe's nonce is ahead.
	gapOn uint64
}

// passedOn takes an answer for the probe, and reports whether it shows that nodes pass this lane's transactions on.
func (l *Lane) passedOn(probe sentTx, class chain.Class) bool {
	c := &l.comparison
	if c.turn == probeAlone && class != chain.Acknowledged {
		c.tried, c.fresh, c.steady = probe.offered.Hash, 0, 0
	} else if c.turn == probeAlone {
		if c.steady++; c.tried != probe.offered.Hash {
			c.tried, c.fresh = probe.offered.Hash, c.fresh+1
		}
	}
	switch {
	case class == chain.NonceGap: // A node may say that by itself.
		c.gapOn = cmp.Or(c.gapOn, l.head.Number+1)
		return l.witnessed()
	case class != chain.Acknowledged:
		return false
	case !l.cfg.Profile.Replacement || c.fresh >= freshTaken:
		return true
	}
	if probe.Attempt == probe.offered && c.tried == probe.offered.Hash && c.mayRenew(len(probe.Order.Attempts)) {
		probe.Renew = true
		l.repair.hurry(l.now)
	}
	return false
}

func (c *comparison) mayRenew(attempts int) bool {
	return attempts < freelyRenewed || attempts < mostRenewed && c.steady >= steadyTaken
}

// witnessed reports whether some lane's transaction has been signed and mined since gapOn.
func (l *Lane) witnessed() bool { return slices.Max(l.view.Progress.Served[:]) >= l.comparison.gapOn }

func (l *Lane) wantsWitness() bool {
	s := l.refusedCall()
	return s != nil && l.comparison.gapOn != 0 && l.now-s.refusedAt >= witnessAfter && !l.witnessed()
}

// refusedCall returns the first slot, if it holds a call that has long gone unanswered.
func (l *Lane) refusedCall() *openSlot {
	s := l.slots[l.state.Mined]
	if s == nil || s.Sent || s.refusedAt == 0 || l.now-s.refusedAt < probeAfter || s.Attempt.Kind == order.Noop || s.Stopping() || l.view.Paused {
		return nil
	}
	return s
}

// lastProbe returns the lane's last slot, if that was opened by a no-op.
func (l *Lane) lastProbe() *openSlot {
	if s := l.slots[l.state.Next-1]; s != nil && s.Order.FillsFence() {
		return s
	}
	return nil
}

func (l *Lane) wantsProbe() bool {
	s := l.refusedCall()
	return s != nil && l.sendable(s) && l.lastProbe() == nil && len(l.slots) == l.state.Unmined() && l.intake.job == nil
}

// putOffProbe starts the wait for a probe afresh. While reads fail too the outage is plain, and worth no transaction.
func (l *Lane) putOffProbe() {
	if s := l.slots[l.state.Mined]; s != nil && l.lastProbe() == nil {
		s.refusedAt = 0
	}
}

func (l *Lane) stepComparison() {
	c := &l.comparison
	if !l.abreast {
		l.putOffProbe()
	}
	if c.send != nil && l.now-c.send.at >= hangsAfter {
		l.compared(nil)
	}
	if c.send != nil || l.now < c.nextAt {
		return
	}
	first, probe := l.refusedCall(), l.lastProbe()
	if first == nil || probe == nil {
		if c.turn = callAlone; probe == nil {
			c.fresh, c.steady, c.gapOn = 0, 0, 0
		}
		return
	}
	next, raws, size := &send{at: l.now}, [][]byte(nil), 0
	add := func(s *openSlot) {
		raw := s.Order.Raw(s.Attempt)
		next.txs, raws, size = append(next.txs, sentTx{openSlot: s, offered: s.Attempt}), append(raws, raw), size+len(raw)
	}
	if c.turn != probeAlone {
		if !l.sendable(first) {
			l.repair.hurry(l.now)
			return
		}
		add(first)
	}
	for s := range l.unmined(first.Order.Nonce + 1) {
		if c.turn != together || len(raws)+1 >= l.sendLimit() || size > maxSendBytes {
			break
		}
		if !s.Sent && s.Attempt.Kind != order.Noop && l.sendable(s) {
			add(s)
		}
	}
	if c.turn != callAlone {
		add(probe)
	}
	next.id, c.send = l.nextID(), next
	l.world.Send(next.id, raws, false)
}

// compared takes the answers to a comparison's send, or nil if it hangs.
func (l *Lane) compared(classes []chain.Class) {
	c, txs := &l.comparison, l.comparison.send.txs
	hangs := len(classes) != len(txs)
	if hangs {
		classes = make([]chain.Class, len(txs))
	}
	for i, tx := range txs {
		if tx.Attempt == tx.offered {
			l.noteClass(tx.openSlot, classes[i])
		}
	}
	last := classes[len(txs)-1]
	answered := c.turn != callAlone && (last == chain.Acknowledged || last == chain.NonceGap)
	taken := c.turn != callAlone && l.passedOn(txs[len(txs)-1], last)
	switch {
	case c.turn == callAlone:
		c.alone, txs[0].Hangs = txs[0], hangs
	case answered && !taken: // What an earlier holder found stands meanwhile.
	case c.turn == probeAlone && !taken:
		for s := range l.unmined(l.state.Mined) {
			s.singledOut, s.Ignored = 0, false
		}
	case c.turn == probeAlone:
		c.alone.singleOut()
	case taken:
		l.broadcast.window = maxWindow
		for _, tx := range txs[:len(txs)-1] {
			tx.singleOut()
		}
	}
	if answered {
		l.broadcast.answering, l.broadcast.silence = true, silence{}
	}
	if c.nextAt = c.send.at + comparePeriod; answered || txs[0].Ignored || c.turn == callAlone {
		c.nextAt = c.send.at + quickPeriod
	}
	c.send, c.turn = nil, (c.turn+1)%pairings
}

// singleOut notes that nodes took the probe, if they have not answered for this transaction.
func (tx sentTx) singleOut() {
	if tx.Attempt == tx.offered && tx.refusedAt != 0 {
		tx.singledOut++
		tx.Ignored = tx.Ignored || tx.singledOut >= ignoredAfter
	}
}

// noteClass takes what a node has just said of a slot's attempt.
func (l *Lane) noteClass(s *openSlot, class chain.Class) {
	if s.Complaint = class; class == chain.Unanswered {
		s.refusedAt = cmp.Or(s.refusedAt, l.now)
		return
	}
	s.AnsweredAt, s.refusedAt, s.singledOut, s.Ignored = l.now, 0, 0, false
	switch class {
	case chain.Acknowledged, chain.NonceLow, chain.SlotHeld:
		s.Sent, s.takenAt = true, l.now
	case chain.BadGas:
		l.noteBadGas(s)
	default:
	}
}
