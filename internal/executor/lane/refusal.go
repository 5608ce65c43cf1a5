package lane

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A call that gets no known answer may have met an outage, a rate limit, or a refusal in words that we do not know. The lane
// compares it with another transaction of its own: a probe, which is a no-op behind its last slot, or else its last mined one.
// While nodes answer for that and not for the call, the call is a suspect. Any node can give such an answer by itself, so that
// time counts against the call only once there is proof that nodes pass new transactions on.

const (
	// probeAfter is how long the first call goes unanswered before it is compared.
	probeAfter = 2 * time.Second
	// A comparison makes a send every quickPeriod, and rests for comparePeriod after a round in which nodes answer for nothing.
	comparePeriod, quickPeriod = time.Second, 250 * time.Millisecond
	// hangsAfter is longer than a sequencer holds a transaction whose nonce is ahead.
	hangsAfter = 2 * time.Second
	// A call is ignored only once so many comparisons in a row have singled it out, and so many of its sends have failed.
	ignoredAfter, leastRefusals = 2, 8
	// callsPerProbe is how often the call goes out for each send of the probe. That bounds the chance that luck alone gives a proof.
	callsPerProbe = 3
)

// pairing is what one send of a comparison carries.
type pairing uint8

const (
	// One transaction can spoil a whole request, so these each go alone.
	callAlone pairing = iota
	probeAlone
	minedAlone
	// together sends every waiting call before the probe, so that a line of refused ones is found at once.
	together
)

// comparison has at most one send in flight, beside the broadcast's.
type comparison struct {
	send   *send
	turn   pairing
	nextAt time.Duration
	// alone is the call that last went by itself, and calls how often it has since the probe did.
	alone sentTx
	calls int
	// probeSaid is what nodes last said of the probe, and gaps how often in a row that its nonce is ahead. No new one is signed before probeAt.
	probeSaid chain.Class
	gaps      int
	probeAt   time.Duration
	proof     proof
	askAt     time.Duration
}

// refusedCall returns the first slot, if it holds a call that has long gone unanswered.
func (l *Lane) refusedCall() *openSlot {
	s := l.slots[l.state.Mined]
	if s == nil || s.Sent || s.refusedAt == 0 || s.Attempt.Kind == order.Noop || s.Stopping() || l.view.Paused {
		return nil
	}
	if l.now-s.refusedAt < probeAfter && !l.line.WasSuspect() && l.lastProbe() == nil { // A new holder or attempt does not wait again.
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

// lastMined returns the lane's last mined slot, if it is safe to send again. A reorg may have undone it unseen, so it must not be
// a call that was to be stopped, or one whose reason to run may be gone.
func (l *Lane) lastMined() *order.Order {
	o := l.line.Previous()
	if o == nil || o.Nonce >= l.state.Mined {
		return nil
	}
	kin := l.lineage.relate(l.head.BlockRef, l.chain.Cursor)
	if o.Newest().Kind == order.Noop || o.Failure == nil && (kin == sameBranch || kin == unlinked && !restsOnStore(o)) {
		return o
	}
	return nil
}

func (l *Lane) wantsProbe() bool {
	s, probe := l.refusedCall(), l.lastProbe()
	spent := probe != nil && probe.Renew && !probe.MayRenew(&l.view)
	return s != nil && l.sendable(s) && (probe == nil || spent) && l.now >= l.comparison.probeAt && len(l.slots) == l.state.Unmined() && l.intake.job == nil
}

// putOffProbe starts the wait for a probe afresh. While reads fail too the outage is plain, and worth no transaction.
func (l *Lane) putOffProbe() { l.comparison.probeAt = l.now + probeAfter }

func (l *Lane) stepComparison() {
	c := &l.comparison
	if !l.abreast {
		l.putOffProbe()
	}
	l.followProof()
	l.askForProof()
	if c.send != nil && l.now-c.send.at >= hangsAfter {
		l.compared(nil)
	}
	first := l.refusedCall()
	if first != nil && c.send == nil && l.now-c.nextAt > 2*hangsAfter { // Nothing is known of a call that cannot be sent.
		first.Suspect = false
	}
	if c.send != nil || l.now < c.nextAt || !l.abreast {
		return
	}
	if first == nil {
		c.turn, c.calls = callAlone, 0
		return
	}
	next, raws := l.pair(first)
	switch {
	case len(raws) > 0:
		next.id, c.send = l.nextID(), next
		l.world.Send(next.id, raws, false)
	case c.turn == callAlone || c.turn == together:
		c.turn = callAlone
		l.repair.hurry(l.now)
	case c.turn == probeAlone:
		c.turn, c.probeSaid = minedAlone, chain.Unanswered
	default: // Only the calls behind it can show anything.
		l.concluded(l.lastProbe() == nil && l.answeredBehind(first))
		l.pace(l.now)
	}
}

// pair returns the send whose turn it is. It is empty if the lane has nothing that it may send for that.
func (l *Lane) pair(first *openSlot) (next *send, raws [][]byte) {
	next, size := &send{at: l.now}, 0
	add := func(s *openSlot) {
		raw := s.Order.Raw(s.Attempt)
		next.txs, raws, size = append(next.txs, sentTx{openSlot: s, offered: s.Attempt}), append(raws, raw), size+len(raw)
	}
	probe, mined := l.lastProbe(), l.lastMined()
	switch turn := l.comparison.turn; {
	case turn == callAlone && l.sendable(first):
		add(first)
	case turn == probeAlone && probe != nil:
		add(probe)
	case turn == minedAlone && mined != nil:
		raws = append(raws, mined.Raw(mined.Newest()))
	case turn == together && probe != nil && l.sendable(first):
		for s := range l.unmined(first.Order.Nonce) {
			if len(raws) > 0 && len(raws)+1 >= l.sendLimit() || size > maxSendBytes {
				break
			}
			if !s.Sent && s.Attempt.Kind != order.Noop && l.sendable(s) {
				add(s)
			}
		}
		add(probe)
	}
	return next, raws
}

func (l *Lane) answeredBehind(first *openSlot) bool {
	for s := range l.unmined(first.Order.Nonce + 1) {
		if s.AnsweredAt >= first.refusedAt {
			return true
		}
	}
	return false
}

// compared takes the answers to a comparison's send, or nil if it hangs.
func (l *Lane) compared(classes []chain.Class) {
	c, sent := &l.comparison, l.comparison.send
	size := max(len(sent.txs), 1) // A mined transaction has no slot.
	hangs := len(classes) != size
	if c.send = nil; hangs {
		classes = make([]chain.Class, size)
	}
	for i, tx := range sent.txs {
		if tx.Attempt == tx.offered {
			l.noteClass(tx.openSlot, classes[i])
		}
	}
	last := classes[size-1]
	answered := last == chain.Acknowledged || last == chain.NonceGap || last == chain.NonceLow
	if answered {
		l.broadcast.answering, l.broadcast.silence = true, silence{}
	}
	switch c.turn {
	case callAlone:
		c.alone, sent.txs[0].Hangs = sent.txs[0], hangs
		if c.calls++; last == chain.Unanswered {
			c.proof.refused = c.alone.openSlot
		}
		if c.calls >= callsPerProbe || hangs || l.proven() {
			c.turn = probeAlone
		}
	case probeAlone:
		if c.probeSaid, c.gaps = last, c.gaps+1; last != chain.NonceGap {
			c.gaps = 0
		}
		if last == chain.Acknowledged {
			l.probeTaken(sent.txs[0])
		}
		if c.turn = minedAlone; answered {
			l.concluded(true)
		}
	case minedAlone:
		l.concluded(answered)
	case together:
		if c.turn = callAlone; answered {
			l.broadcast.window = maxWindow
			for _, tx := range sent.txs {
				if tx.AnsweredAt == 0 { // A sequencer gets each call over and over, so some meet a run of bad luck.
					l.singleOut(tx)
				}
			}
		}
	}
	l.pace(sent.at)
}

// pace sets the time of the send after one. A round that has singled no call out is followed by a rest.
func (l *Lane) pace(last time.Duration) {
	c := &l.comparison
	if c.nextAt = last + quickPeriod; c.turn == callAlone && c.calls == 0 && c.alone.singledOut == 0 {
		c.nextAt = last + comparePeriod
	}
}

// concluded ends a round, in which nodes have answered for another transaction than the call, or have not.
func (l *Lane) concluded(answered bool) {
	c := &l.comparison
	if c.turn, c.calls = callAlone, 0; !answered {
		for s := range l.unmined(l.state.Mined) {
			s.singledOut, s.Suspect, s.Ignored = 0, false, false
		}
		return
	}
	if l.singleOut(c.alone); l.proven() && c.probeSaid != chain.Unanswered { // Nodes may refuse whatever is ahead of its turn.
		c.turn = together
	}
}

// singleOut notes that nodes have answered for another transaction, if they have not for this call.
func (l *Lane) singleOut(tx sentTx) {
	if tx.Attempt == tx.offered && tx.refusedAt != 0 && tx.Attempt.Kind != order.Noop {
		tx.singledOut++
		tx.Suspect, tx.Ignored = true, tx.Ignored || tx.singledOut >= ignoredAfter && tx.refusals >= leastRefusals && l.proven()
	}
}

// noteClass takes what a node has just said of a slot's attempt.
func (l *Lane) noteClass(s *openSlot, class chain.Class) {
	if s.Complaint = class; class == chain.Unanswered {
		s.refusedAt, s.refusals = cmp.Or(s.refusedAt, l.now), s.refusals+1
		return
	}
	s.AnsweredAt, s.refusedAt, s.refusals, s.singledOut, s.Suspect, s.Ignored = l.now, 0, 0, 0, false, false
	switch class {
	case chain.Acknowledged, chain.NonceLow, chain.SlotHeld:
		s.Sent, s.takenAt = true, l.now
	case chain.BadGas:
		l.noteBadGas(s)
	default:
	}
}
