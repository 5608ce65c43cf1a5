package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// tieRetry is how long an order waits for the one lane that may send it before it asks again.
const tieRetry = 100 * time.Millisecond

// prospect is how likely a lane's address is to be able to send an order. The best is the least.
type prospect uint8

const (
	untried prospect = iota
	// shunned lacks rights on the order's function, and reverted has failed this very order.
	shunned
	reverted
)

// working reports whether a lane takes orders, now or once it has room.
func (ln *laneState) working() bool {
	return ln.open() && (ln.health == wire.Healthy || ln.health == wire.SlowChecks)
}

func (l *Leader) prospect(ln *laneState, t *ticket) prospect {
	switch signer := ln.id.Signer; {
	case slices.ContainsFunc(t.reverts, func(r revert) bool { return r.from == signer }):
		return reverted
	case l.queue.of(ln.id.ChainID).functions.shuns(t.order.Spec, signer, l.now.Monotonic):
		return shunned
	}
	return untried
}

// betterElsewhere reports whether another working lane has a better prospect of sending an order.
func (l *Leader) betterElsewhere(ln *laneState, t *ticket) bool {
	own := l.prospect(ln, t)
	return own != untried && slices.ContainsFunc(ln.chain.lanes, func(other *laneState) bool {
		return other.working() && l.prospect(other, t) < own
	})
}

// tiedTo returns the only lane that may send an item, or nil if any may. While an earlier exclusive
// order is not final, only a later nonce of the same address is sure to stay behind it in a reorg.
func (l *Leader) tiedTo(item *wire.Item) *laneState {
	if len(item.After) == 0 {
		return nil
	}
	return l.lanes[item.After[len(item.After)-1].Lane]
}

// tie sets an order aside for a lane.
func (l *Leader) tie(t *ticket, ln *laneState) {
	l.queue.sleep(t, l.now.Monotonic+tieRetry, 0)
	if !ln.working() {
		l.queue.passTurn(t.order.Spec, "")
		return
	}
	if ln.tied == nil {
		ln.tied = map[*ticket]struct{}{}
	}
	ln.tied[t] = struct{}{}
}

// wakeTied readies the orders that were set aside for a lane.
func (l *Leader) wakeTied(ln *laneState) {
	for t := range ln.tied {
		if t.in == l.queue.asleep {
			l.queue.makeReady(t)
		}
	}
	clear(ln.tied)
}
