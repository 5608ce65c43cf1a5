package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// fullBatch is the size at which a batch goes out without waiting for its interval.
	fullBatch = 128
	// maxTicketsPerBatch bounds the time spent on tickets that turn out not to be ready.
	maxTicketsPerBatch = 4096
	// cycleSmoothing is how many batches the estimate of their duration spans.
	cycleSmoothing = 16
	// lateSplit is into how many batches the orders of one that ran out of time are split.
	lateSplit = 4
	// slowSpacing is how many times max_check_age lies between the tries of slow orders.
	slowSpacing = 2
	// A chain's window starts at firstWindow, and stays between the others.
	minWindow, firstWindow, maxWindow = 1024, 4096, 65536
)

// demand is what a lane's holder has asked for.
type demand struct {
	room   int
	health wire.Health
	detail string
	batch  *batch
	// tied are orders that only this lane may send.
	tied map[*ticket]struct{}
}

type batch struct {
	id       uint64
	handedAt time.Duration
	tickets  []*ticket
	items    []wire.Item
	// held is its write, while that waits for an early order to be saved.
	held *wire.Journal
}

// pacing spaces a chain's batches.
type pacing struct {
	nextAt time.Duration
	// cycle is how long a lane usually takes over a batch.
	cycle time.Duration
	// lastLane is the index of the lane that got the last batch.
	lastLane int
	// out is how many orders lanes have in hand, and window how many they may. Without it, a
	// backlog slows every check past max_check_age, and all the work is thrown away again and again.
	out, window int
}

// finished takes account of a batch that has ended. One that came near limit narrows the window.
func (p *pacing) finished(size int, took, limit time.Duration) {
	switch {
	case took > limit*4/5:
		p.window = max(p.window-size/2-1, minWindow)
	case p.out > p.window/2:
		p.window = min(p.window+size/8+1, maxWindow)
	}
	p.out -= size
}

func (ln *laneState) busy() bool { return ln.batch != nil }

// open reports whether a lane may be given new orders, once its next nonce is free.
func (ln *laneState) open() bool {
	return ln.holder != nil && !ln.granting && ln.configured && ln.state.Started && ln.state.ModeOn(ln.chain.state) == order.Active
}

func (l *Leader) ready(s *session, r *wire.Ready) {
	ln := l.lanes[r.Lane]
	if ln == nil || ln.holder != s || ln.state.Epoch != r.Epoch {
		return
	}
	if len(r.Findings) > 0 {
		l.heard(ln, r.Findings)
		return
	}
	ln.health, ln.detail = r.Health, r.Detail
	if ln.batch != nil && ln.batch.id != r.Batch {
		return // It crossed a batch on its way, and another will follow that.
	}
	if ln.batch != nil && !l.late(ln.batch) { // One slow order must not space out everyone's batches.
		ln.chain.cycle += (l.now.Monotonic - ln.batch.handedAt - ln.chain.cycle) / cycleSmoothing
	}
	l.release(ln, r.Verdicts)
	ln.room = r.Room
}

// handOut gives a chain's due orders to lanes that have room, and returns when it could next.
func (l *Leader) handOut(c *chainState) time.Duration {
	line, now := l.queue.of(c.state.ID), l.now.Monotonic
	if now >= line.slowAt && l.queue.wakeSlow(line) {
		line.slowAt = now + slowSpacing*l.cfg.Tuning.MaxCheckAge
	}
	// Each free lane in turn may find that the oldest order is for another.
	for declined := 0; c.compared && c.out < c.window && declined < len(c.lanes); {
		waiting := line.ready.Len()
		tied := slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return len(ln.tied) > 0 && l.free(ln) })
		if waiting == 0 && !tied {
			break
		}
		if now < c.nextAt && waiting < fullBatch {
			return c.nextAt
		}
		ln, working, room := l.nextLane(c, tied)
		if ln == nil || room <= 0 {
			break
		}
		l.wakeTied(ln)
		if l.fill(ln, min(room, ln.room)) {
			// When batches are slow, as with a remote key store, spacing them evenly keeps a lane
			// coming free all the time instead of all at once.
			c.nextAt, declined = now+max(l.cfg.Tuning.BatchInterval, c.cycle/time.Duration(working)), 0
		} else if !tied && line.ready.Len() == waiting {
			declined++
		}
	}
	return never
}

func (l *Leader) free(ln *laneState) bool {
	return ln.batch == nil && ln.room > 0 && ln.open() && l.ledger.NextNonceFree(ln.id)
}

// nextLane returns the next free lane in turn, of those with tied orders if tied is set. It also returns
// how many lanes are working, and how many more transactions the chain has room for.
func (l *Leader) nextLane(c *chainState, tied bool) (free *laneState, working, room int) {
	room = max(c.profile.MaxInFlight/l.cfg.Shards, 1) - c.out
	first := c.lastLane + 1
	for i := range c.lanes {
		at := (first + i) % len(c.lanes)
		ln := c.lanes[at]
		room -= ln.state.Unmined()
		switch {
		case ln.batch != nil:
			working++
		case ln.room > 0 && ln.open():
			if working++; free == nil && l.free(ln) && (!tied || len(ln.tied) > 0) {
				free, c.lastLane = ln, at
			}
		}
	}
	return free, working, room
}

// fill hands a lane up to limit orders, and reports whether there were any.
func (l *Leader) fill(ln *laneState, limit int) bool {
	q, cursor := &l.queue, ln.chain.state.Cursor.Number
	ready := q.of(ln.id.ChainID).ready
	b := &batch{handedAt: l.now.Monotonic}
	for size, tried := 0, 0; len(b.items) < limit && size < maxMessageBytes && tried < maxTicketsPerBatch; tried++ {
		t, ok := ready.PopMin()
		if !ok {
			break
		}
		if t.company != 0 && t.company <= len(b.items) {
			ready.Set(t)
			break
		}
		t.in = nil
		spec := t.order.Spec
		if t.order.MinBlock > cursor {
			q.sleep(t, never, t.order.MinBlock)
			q.passTurn(spec, "")
			continue
		}
		if !t.order.InTime(l.now.Interval()) { // The ledger would refuse it, and the rest of its batch.
			q.sleep(t, l.now.Monotonic+timeRetry, 0)
			q.passTurn(spec, "")
			continue
		}
		item, blockedBy := l.item(t)
		if blockedBy != "" {
			q.park(t, blockedBy)
			q.passTurn(spec, blockedBy)
			continue
		}
		if only := l.tiedTo(&item); only != nil && only != ln {
			l.tie(t, only)
			continue
		} else if only == nil && l.betterElsewhere(ln, t) {
			q.makeReady(t)
			break
		}
		if item.OwnGas = t.gas != 0; spec.GasLimit == 0 {
			item.Gas = cmp.Or(t.gas, q.of(ln.id.ChainID).functions.gas(spec))
		}
		for _, group := range ledger.Groups(spec) {
			q.turn(group).out = true
		}
		b.tickets, b.items, size = append(b.tickets, t), append(b.items, item), size+spec.Msgsize()
		if t.company != 0 {
			limit = min(limit, t.company)
		}
	}
	if len(b.items) == 0 {
		return false
	}
	l.lastBatch++
	ln.chain.out += len(b.items)
	b.id, ln.batch, ln.room = l.lastBatch, b, 0
	ln.holder.Send(&wire.Message{Work: &wire.Work{
		Lane: ln.id, Epoch: ln.state.Epoch, Batch: b.id, Stamp: l.stamp(), MinBlock: cursor, Items: b.items,
	}})
	return true
}

// item keeps two orders of one group from being out together, since the ledger would refuse the
// second and with it the rest of its batch.
func (l *Leader) item(t *ticket) (item wire.Item, blockedBy string) {
	for _, group := range ledger.Groups(t.order.Spec) {
		if line := l.queue.turns[group]; line != nil && line.out {
			return item, group
		}
	}
	return l.ledger.Item(t.order)
}

// reclaimBatches takes back the batches whose stamps are too old for a journal write.
func (l *Leader) reclaimBatches() {
	l.warnOfRights()
	for _, c := range l.chains {
		for _, ln := range c.lanes {
			if ln.batch != nil && l.now.Monotonic-ln.batch.handedAt > l.cfg.Tuning.MaxCheckAge {
				l.release(ln, nil)
			}
		}
	}
}

// late reports whether a batch has used up, or nearly, the time in which it could be journaled.
func (l *Leader) late(b *batch) bool {
	return l.now.Monotonic-b.handedAt > l.cfg.Tuning.MaxCheckAge*9/10
}

// release ends a lane's batch, if it has one. Orders that got no slot keep their place in line.
func (l *Leader) release(ln *laneState, verdicts []wire.Verdict) {
	b := ln.batch
	if b == nil {
		return
	}
	ln.batch = nil
	late := l.late(b)
	ln.chain.finished(len(b.items), l.now.Monotonic-b.handedAt, l.cfg.Tuning.MaxCheckAge)
	verdictOf := make(map[order.ID]*wire.Verdict, len(verdicts))
	for i := range verdicts {
		verdictOf[verdicts[i].Order] = &verdicts[i]
	}
	var ruled rulings
	for i, t := range b.tickets {
		verdict := verdictOf[b.items[i].Order]
		if t.slow > 0 && !late && (t.void || verdict != nil) {
			l.provedPrompt(t)
		}
		switch {
		case t.void:
		case verdict != nil && verdict.Gas != 0:
			t.gas, t.doubt = verdict.Gas, evidence.Doubt{}
			l.queue.makeReady(t)
		case t.unsaved(): // No ruling can name it yet.
			l.noteRevert(ln, t, verdict)
			l.queue.makeReady(t)
		case late && (verdict == nil || verdict.Failure.Reason == order.Undecided):
			l.ranOutOfTime(ln.chain, t, len(b.tickets), &ruled)
		case verdict != nil:
			t.company = 0
			l.judge(ln, t, &b.items[i], verdict, b.handedAt, &ruled)
		default:
			l.queue.makeReady(t)
		}
		for _, group := range ledger.Groups(t.order.Spec) {
			l.queue.turn(group).out = false
		}
		l.queue.passTurn(t.order.Spec, "")
	}
	l.proposeRulings(ln, ruled)
}
