package dst

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// This file judges "The 60 seconds" of docs/guarantees.md, with the exceptions that are listed there and no other.

const (
	// gapLimit is the promise: a nonce is used within this long of its signing, or of its signer becoming healthy.
	gapLimit = 60 * time.Second
	// glance is how often the checker looks for the exceptions.
	glance = 100 * time.Millisecond
)

// minute holds the exceptions that a lane has met.
type minute struct {
	// restarted is when the count last started afresh, and stopped has each glance since at which it stood still.
	restarted time.Duration
	stopped   []time.Duration
	// passedOver is when a block last left out a no-op by chance, and forced has each such block for which no spare one was owed.
	passedOver time.Duration
	forced     []time.Duration
	period     time.Duration
}

// counted is how much of the time between a signing and now counts.
func (m *minute) counted(signed, now time.Duration) time.Duration {
	since := max(signed, m.restarted)
	earlier, _ := slices.BinarySearch(m.stopped, since)
	older, _ := slices.BinarySearch(m.forced, since)
	return now - since - time.Duration(len(m.stopped)-earlier)*glance - time.Duration(len(m.forced)-older)*m.period
}

func (c *modelChain) restartMinute(key int) { c.minutes[key] = minute{restarted: c.w.now} }

// passOver takes a block that leaves out the rest of a lane by chance. Nothing forces miners to take a no-op that they hold. A line must
// have a block to spare for one, and on slow blocks only for its first.
func (c *modelChain) passOver(b *block, key int) {
	w, m, nonce := c.w.ownerOf(keyAddress(key)), &c.minutes[key], b.nonces[key]
	holdsNoop := func(n *node) bool { return n.pool[key][nonce] != nil && n.pool[key][nonce].noop() }
	if !slices.ContainsFunc(c.nodes, holdsNoop) {
		return
	}
	o := w.checker.at(order.Slot{Lane: c.laneOf(key), Nonce: nonce})
	if o == nil || m.passedOver == w.now { // A fork makes all its blocks at once.
		return
	}
	signed := w.signatureAt(o.Attempts[0].Signature[:]).proposed
	spareIsUsed := m.passedOver > signed
	for ahead := b; c.period >= slowBlockTime && ahead != nil && ahead.minedAt > signed; ahead = ahead.parent {
		spareIsUsed = spareIsUsed || slices.ContainsFunc(ahead.receipts, func(r *receipt) bool { return r.from == o.Signer && r.noop() })
	}
	if m.passedOver, m.period = w.now, c.period; spareIsUsed {
		m.forced = append(m.forced, w.now)
	}
}

// openLines yields each lane's first nonce that is signed and unused. No other of its line is older.
func (c *modelChain) openLines(yield func(*world, *order.Order) bool) {
	for key := range c.w.keys {
		w := c.w.ownerOf(keyAddress(key))
		if first := w.checker.at(order.Slot{Lane: c.laneOf(key), Nonce: c.head.nonces[key]}); first != nil && !yield(w, first) {
			return
		}
	}
}

func (c *modelChain) glanceAtLines() {
	for w, first := range c.openLines {
		switch key := keyOf(first.Signer); {
		case w.isUnhealthy(c, first):
			c.restartMinute(key)
		case c.isOut():
			c.minutes[key].stopped = append(c.minutes[key].stopped, w.now)
		}
	}
	c.judgeLines()
}

func (c *modelChain) judgeLines() {
	for w, first := range c.openLines {
		signed := w.signatureAt(first.Attempts[0].Signature[:]).proposed
		if c.minutes[keyOf(first.Signer)].counted(signed, w.now) > gapLimit {
			w.isLate(lateLine, "%s leaves a gap for %s of wall time:%s", first.Spec.Key, gapLimit, lazy(w.describe))
		}
	}
}

// isUnhealthy reports a pause, a halt, a lack of funds, of a signer or of a majority, or a market over the no-op's ceiling.
func (w *world) isUnhealthy(c *modelChain, first *order.Order) bool {
	lane, whole := w.checker.lane(first.Slot().Lane), w.checker.lane(order.LaneID{ChainID: c.ID})
	ceiling, fees := w.policy.Ceilings.Lower(whole.Ceilings).Lower(lane.Ceilings).Noop, first.Newest().Fees
	paused := max(lane.mode, lane.Mode, whole.mode, whole.Mode) == order.Paused
	halted := lane.Halt+whole.Halt != "" || w.checker.doubting()
	unfunded := c.head.balance(keyOf(first.Signer)) < max(plainGas*ceiling, fees.Gas*fees.Cap+first.Spec.Call.Value.Uint64())
	return paused || halted || unfunded || c.head.BaseFee+c.tipFloor > ceiling || w.lacksNodes(c)
}

// isOut reports a chain that has stopped, answers no send, or has no two endpoints that can agree.
func (c *modelChain) isOut() bool {
	w := c.w
	usable := count(c.nodes, func(n *node) bool {
		return n.lie == "" && !n.hangs && !n.frozen && n.lag+c.BlockTime < c.MaxHeadAge && n.delay < sendTimeout &&
			slices.ContainsFunc(c.clients, func(r *rpcClient) bool { return r.hidden != n })
	})
	return c.halted || c.missedSlot || w.beyondRemedy && !w.healed || w.rates.hungSend == 1 || c.lacksRelays() || usable < min(2, len(c.nodes))
}
