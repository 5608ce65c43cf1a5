package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// writesRemembered is how many of a holder's latest writes are known when a hedge repeats them.
const writesRemembered = 4

// stream is what a lane's holder has been told, and has yet to be.
type stream struct {
	toldLane  order.Lane
	toldChain order.Chain
	touched   bool
	// attached means that the holder is new, and has been told nothing yet.
	attached bool
	orders   []*order.Order
	// done are the holder's writes that have been applied.
	done     []uint64
	proposed [writesRemembered]uint64
	// blocking is the first unmined nonce, which it has been since blockedAt.
	blocking  order.Nonce
	blockedAt time.Duration
	// outlines are of the slots from outlinedFrom on.
	outlines     []outline
	outlinedFrom order.Nonce
}

// inheritGap dates a gap from an earlier term by its slot's first signature, so that elections
// cannot keep it from growing old enough for an alert.
func (l *Leader) inheritGap(ln *laneState) {
	if o := l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined}); o != nil {
		age := max(l.now.Wall.Std().Sub(o.Attempts[0].At.Std()), 0)
		ln.blocking, ln.blockedAt = o.Nonce, l.now.Monotonic-age
	}
}

func (ln *laneState) attach(l *Leader) {
	ln.orders, ln.done, ln.proposed, ln.attached = slices.Collect(l.unmined(ln)), nil, [writesRemembered]uint64{}, true
	l.schedule.Reset(ln.queue, wire.Reconciling, l.now)
	l.touch(ln)
}

func (ln *laneState) detach(l *Leader) {
	l.schedule.Reset(ln.queue, "", l.now)
	ln.holder.Send(&wire.Message{LaneState: ln.header()})
}

func (ln *laneState) header() *wire.LaneState {
	m := &wire.LaneState{Lane: *ln.state, Chain: *ln.chain.state, Prices: ln.chain.queue.Prices(), Arbitrates: true}
	if !ln.secret.IsZero() {
		m.MarkSecret = new(*ln.secret)
	}
	return m
}

// journal admits a signer's write. What it refuses never reaches the log or anyone else.
func (l *Leader) journal(write *wire.Journal) {
	ln := l.lanes[write.Lane]
	if ln == nil || ln.holder == nil || ln.retired() || l.ledger.WrongEpoch(write) || slices.Contains(ln.proposed[:], write.Write) {
		return
	}
	if l.refuseLate(ln, write) {
		return
	}
	named := ln.queue.Named(write)
	if named == nil {
		l.early.waiting = append(l.early.waiting, write)
		return
	}
	write = l.schedule.InTurn(ln.queue, l.withoutUnansweredBumps(named), l.now)
	applied := l.schedule.Writing(ln.queue, write, l.now)
	failpoint.Reach(failpoint.BeforePropose)
	ln.proposed[write.Write%writesRemembered] = write.Write
	l.propose(ledger.Op{Journal: write, Holdups: l.holdupsOfWrite(write)}, func(out ledger.Outcome) {
		failpoint.Reach(failpoint.AfterApply)
		applied(l.now)
		if out.Refusal != nil && out.Committed < len(write.Txs) {
			l.schedule.Refused(&write.Txs[out.Committed].Tx, out.Member, out.Refusal)
		}
		if ln.state.Epoch == write.Epoch {
			ln.done = append(ln.done, write.Write)
			l.touch(ln)
		}
	})
}

// refuseLate refuses a write whose check is too old, or that comes before its chain is compared and
// the ledger is trusted.
// It is asked again as the write enters the log, since it may have waited for the entry before.
func (l *Leader) refuseLate(ln *laneState, write *wire.Journal) bool {
	movesMoney := slices.ContainsFunc(write.Txs, func(s wire.Signed) bool { return s.Tx.Kind != order.Noop })
	stale := write.Stamp.Term != l.term || l.now.Monotonic-write.Stamp.Monotonic > l.cfg.Tuning.MaxCheckAge
	repairs := !slices.ContainsFunc(write.Txs, func(s wire.Signed) bool {
		return s.Tx.Kind == order.Original || s.Tx.Nonce >= max(ln.state.Next, ln.state.Fence)
	})
	if stale = stale && movesMoney; !stale && l.trusted() && (ln.chain.compared || repairs && ln.chain.repairable) {
		return false
	}
	if ln.holder != nil && ln.state.Epoch == write.Epoch {
		refusal := ln.header()
		refusal.Write, refusal.Stale = write.Write, stale
		ln.holder.Send(&wire.Message{LaneState: refusal})
	}
	return true
}

func (l *Leader) touch(ln *laneState) {
	if !ln.touched {
		ln.touched, l.touched = true, append(l.touched, ln)
	}
}

func (l *Leader) streamChange(o *order.Order) {
	ln := l.lanes[o.Slot().Lane]
	if o.Inclusion != nil && o.Inclusion.Outcome == order.TakenByOutsideTx { // That may be found without a new block.
		ln.chain.progress.earliest = nil
		for _, other := range ln.chain.lanes {
			other.toldChain.Cursor = order.BlockRef{}
			l.touch(other)
		}
	}
	if o.Nonce >= ln.state.Mined {
		ln.orders = append(ln.orders, o)
		l.outline(ln, o)
		l.touch(ln)
	}
}

// streamChain tells holders what has changed for their lanes. An idle lane need not hear of blocks, since
// its next batch brings the tips, unless the last tips priced it out and so it takes no batch.
func (l *Leader) streamChain(c *chainState) {
	for _, ln := range c.lanes {
		chain := *c.state
		if ln.state.Unmined() == 0 && ln.queue.Health != wire.FeesTooHigh {
			chain.Cursor, chain.Final = ln.toldChain.Cursor, ln.toldChain.Final
			chain.Debt, chain.Spent = ln.toldChain.Debt, ln.toldChain.Spent
		}
		if ln.toldLane != *ln.state || ln.toldChain != chain {
			l.touch(ln)
		}
	}
}

func (l *Leader) flushStreams() {
	for _, ln := range l.touched {
		if ln.state.Unmined() == 0 {
			ln.blockedAt = 0
		} else if ln.blockedAt == 0 || ln.blocking != ln.state.Mined {
			ln.blocking, ln.blockedAt = ln.state.Mined, l.now.Monotonic
		}
		if ln.holder != nil {
			ln.flush(l.progressOf(ln), l.cfg.Limits.Bytes)
		}
		ln.touched, ln.orders, ln.done = false, nil, nil
	}
	l.touched = l.touched[:0]
}

// flush sends every order before it reports any write as done, so that the holder never takes a
// committed slot for a free one.
func (ln *laneState) flush(progress *wire.Progress, messageBytes int) {
	ln.toldLane, ln.toldChain, ln.attached = *ln.state, *ln.chain.state, false
	for more := true; more; more = len(ln.orders) > 0 || len(ln.done) > 0 {
		m := ln.header()
		m.Progress, progress = progress, nil
		m.Orders = takeBytes(ln.orders, messageBytes, (*order.Order).Msgsize)
		for i, o := range m.Orders {
			if spec := o.SpecToSign(); spec != o.Spec {
				m.Orders[i] = new(*o)
				m.Orders[i].Spec = spec
			}
		}
		ln.orders = ln.orders[len(m.Orders):]
		if len(ln.orders) == 0 && len(ln.done) > 0 {
			m.Write, ln.done = ln.done[0], ln.done[1:]
		}
		ln.holder.Send(&wire.Message{LaneState: m})
	}
}
