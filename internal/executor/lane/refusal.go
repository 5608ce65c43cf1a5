package lane

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// hangsAfter is longer than a sequencer holds a transaction whose nonce is ahead.
const hangsAfter = 2 * time.Second

// comparison makes the sends of a slot.Inquiry, one at a time and beside the broadcast's, and takes its steps.
type comparison struct {
	slot.Inquiry
	send *send
	// No new probe is signed before probeAt, and the leader is asked nothing before askAt.
	probeAt, askAt time.Duration
	// arbitrated means that the leader answers a request for a test.
	arbitrated bool
}

// refusedCall returns the first slot, if it holds a call that has long gone unanswered.
func (l *Lane) refusedCall() *openSlot {
	s := l.slots[l.state.Mined]
	if s == nil || s.RefusedSince() == 0 || l.view.Paused {
		return nil
	}
	if l.now-s.RefusedSince() < slot.CompareAfter && !l.line.WasSuspect() && l.lastProbe() == nil { // A new holder or attempt does not wait again.
		return nil
	}
	return s
}

func (l *Lane) refusalStep() slot.Step {
	if s := l.refusedCall(); s != nil {
		return l.comparison.Step(&s.Slot, &l.line, &l.view)
	}
	return slot.Compare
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
func (l *Lane) putOffProbe() { l.comparison.probeAt = l.now + slot.CompareAfter }

func (l *Lane) stepComparison() {
	c := &l.comparison
	if !l.abreast {
		l.putOffProbe()
	}
	var refused *slot.Slot
	if s := l.refusedCall(); s != nil {
		refused = &s.Slot
	}
	c.Follow(refused, l.lastProbe() != nil, &l.line, &l.view)
	l.askLeader()
	if c.send != nil && l.now-c.send.at >= hangsAfter {
		l.compared(nil)
	}
	first := l.refusedCall()
	if first != nil && c.send == nil && l.now-c.NextAt > 2*hangsAfter { // Nothing is known of a call that cannot be sent.
		first.Suspect = false
	}
	if c.send != nil || l.now < c.NextAt || !l.abreast {
		return
	}
	if first == nil {
		c.Restart()
		return
	}
	next, raws := l.pair(first)
	switch {
	case len(raws) > 0:
		next.id, c.send = l.nextID(), next
		l.world.Send(next.id, raws, false)
	case c.Turn == slot.ProbeAlone:
		c.NoProbe()
	case c.Turn == slot.MinedAlone: // Only the calls behind it can show anything.
		c.MinedSent(l.lastProbe() == nil && l.answeredBehind(first), l.openSlots, &l.view)
		c.Pace(l.now)
	default:
		c.Turn = slot.CallAlone
		l.repair.hurry(l.now)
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
	switch turn := l.comparison.Turn; {
	case turn == slot.CallAlone && l.sendable(first):
		add(first)
	case turn == slot.ProbeAlone && probe != nil:
		add(probe)
	case turn == slot.MinedAlone && mined != nil:
		raws = append(raws, mined.Raw(mined.Newest()))
	case turn == slot.Together && probe != nil && l.sendable(first):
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
		if s.AnsweredAt >= first.RefusedSince() {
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
	var heard []*slot.Slot
	for i, tx := range sent.txs {
		if tx.Attempt == tx.offered {
			l.noteClass(tx.openSlot, classes[i])
			heard = append(heard, &tx.Slot)
		}
	}
	last := classes[size-1]
	if slot.Answers(last) {
		l.broadcast.answering, l.broadcast.silence = true, silence{}
	}
	switch c.Turn {
	case slot.CallAlone:
		c.CallSent(&sent.txs[0].Slot, last, hangs, &l.view)
	case slot.ProbeAlone:
		if c.ProbeSent(&sent.txs[0].Slot, sent.txs[0].offered, last, &l.view); sent.txs[0].Renew {
			l.repair.hurry(l.now)
		}
	case slot.MinedAlone:
		c.MinedSent(slot.Answers(last), l.openSlots, &l.view)
	case slot.Together:
		if c.AllSent(heard, last, &l.view); slot.Answers(last) {
			l.broadcast.window = maxWindow
		}
	}
	c.Pace(sent.at)
}

// askLeader asks for another lane's transaction, or for leave to do without. A leader of version 4 gives neither, and
// its lanes never waited for them.
func (l *Lane) askLeader() {
	c, step := &l.comparison, l.refusalStep()
	if step < slot.AskWitness || l.now < c.askAt || len(l.intake.batches) > 0 || len(l.intake.done) > 0 {
		return
	}
	if c.askAt = l.now + 2*slot.SendPeriod; step == slot.AskTest && !c.arbitrated {
		l.ownTest()
		return
	}
	ask := l.repeatReady()
	ask.WantsBlock, ask.WantsOwnTest, ask.NoBlocks = true, step >= slot.AskTest, step == slot.AskLoneTest
	l.world.Ready(ask)
}

// ownTest takes that leave.
func (l *Lane) ownTest() {
	if l.refusalStep() >= slot.AskTest {
		l.comparison.Test(&l.refusedCall().Slot)
	}
}

// noteClass takes what a node has just said of a slot's attempt.
func (l *Lane) noteClass(s *openSlot, class chain.Class) {
	switch s.Heard(class, l.now); class {
	case chain.Acknowledged, chain.NonceLow, chain.SlotHeld:
		s.Sent, s.takenAt = true, l.now
	case chain.BadGas:
		l.noteBadGas(s)
	default:
	}
	// Only a first answer is no luck.
	if class == chain.Acknowledged && !s.replied && l.comparison.Tested(&s.Slot) {
		news := l.repeatReady()
		news.TestTaken = true
		l.world.Ready(news)
	}
	s.replied = true
}
