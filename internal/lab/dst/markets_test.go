package dst

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// TestMarkets runs a cascade into a full chain, with at most one failure of a machine. No order may be lost.
func TestMarkets(t *testing.T) { sweep(t, *seedCount/10, (*world).market) }

// singleFailures each take one machine out for longer than any lease.
var singleFailures = []fault{
	{name: "the leader dies", strike: func(w *world) { w.leader().powerOff() }},
	{name: "the leader pauses", strike: func(w *world) { w.leader().pause(30 * time.Second) }},
	{name: "a holder dies", strike: func(w *world) { w.holder().powerOff() }},
	{name: "a holder pauses", strike: func(w *world) { w.holder().pause(30 * time.Second) }},
	{name: "the follower dies", strike: func(w *world) { w.follower(w.chains[0]).powerOff() }},
	{name: "a signer dies", strike: func(w *world) { pick(w, w.signers...).powerOff() }},
}

// market is one seed's cascade: one tag floods the queue, while other tags send an order now and then.
func (w *world) market() {
	w.keys, w.inFlight, w.executorCount, w.gossip = pick(w, 1, 2, maxKeys, maxKeys), pick(w, 4, 16, 64, 5000), pick(w, 2, 3), true
	blockTime := w.drawBlockTime(0.1)
	w.addChain(w.drawFlavour(blockTime), blockTime, pick(w, 1, 2), w.chance(0.5), w.drawCrowd)
	c := w.chains[0]
	w.found()
	w.await("a healthy lane", func() bool { return w.health() == wire.Healthy })
	w.run(time.Second + 2*c.BlockTime)
	w.healed, w.healedAt = true, -time.Minute

	blocks := pick(w, 3, 8)
	var flood []*order.Spec
	for i := range blocks * int(c.capacity/tradeGas) {
		flood = append(flood, w.newOrder(c, 0))
		flood[i].Priority = pick(w, order.Normal, order.Normal, order.Normal, order.Low)
	}
	w.submit(flood...)
	span := time.Duration(2*blocks) * c.BlockTime
	stranded := map[order.Slot]bool{}
	calm := w.disturb(c, span, stranded)
	if w.chance(0.2) { // Liquidations follow, more than one lane or one block holds.
		calm = false
		w.after(w.upTo(2*c.BlockTime), func() {
			wave := make([]*order.Spec, 3*c.capacity/tradeGas)
			for i := range wave {
				wave[i] = w.newOrder(c, 1)
				wave[i].Priority = order.Urgent
			}
			flood = append(flood, wave...)
			w.submit(wave...)
		})
	}

	var others []*order.Spec
	submitted := map[*order.Spec]uint64{}
	for end := w.now + span; w.now < end; w.run(w.upTo(2 * c.BlockTime)) {
		spec := w.newOrder(c, byte(1+w.rand.IntN(positions-1)))
		spec.Priority = pick(w, order.Urgent, order.Normal)
		others, submitted[spec] = append(others, spec), c.head.Number
		w.submit(spec)
	}
	w.recover(time.Duration(200) * c.BlockTime)

	noops := map[order.LaneID]int{}
	for _, spec := range append(flood, others...) {
		o := w.order(spec)
		require(o.State == order.Confirmed, "%s is lost: %v", spec.Key, o.Failure)
	}
	for slot := range w.checker.slots {
		o := w.checker.at(slot)
		if !stranded[slot] && (o.Void != nil || !o.FillsFence() && slices.ContainsFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })) {
			noops[slot.Lane]++
		}
	}
	// Without empty blocks a halt looks like a shunned call, and may cost each lane's first nonce.
	mayLookShunned := !c.EmptyBlocks && w.counts["fault: a halt"] > 0
	for _, lane := range w.lanes {
		require(noops[lane] == 0 || mayLookShunned && noops[lane] == 1, "%d calls of lane %s got no-ops", noops[lane], lane)
	}
	for _, spec := range others {
		waited := w.order(spec).Inclusion.Block.Number - submitted[spec]
		require(!calm || waited <= w.blocksAllowed(c, spec.Priority), "%s, which is %s, waited %d blocks behind another tag's flood", spec.Key, spec.Priority, waited)
	}
}

// blocksAllowed is how long an order of a quiet tag may wait. The lanes hold two blocks' worth, or a second's.
// With enough lanes, one is kept for urgent orders, but not in a burst that one block could take. A pool that holds less than the window is slow with that.
func (w *world) blocksAllowed(c *modelChain, p order.Priority) uint64 {
	ahead := max(2, uint64(time.Second/c.BlockTime))
	overflows := c.perSender != 0 && int(c.perSender) < w.inFlight
	switch {
	case p != order.Urgent || w.keys != maxKeys || c.sequencer:
		return 4*ahead + 12
	case overflows:
		return 7
	}
	return 4
}

// disturb plans what else happens during a cascade, and reports whether that is nothing.
// It marks as stranded the calls that were signed before a fee could be seen to pass their ceiling, if that lasts over 40 s.
// Bug 385 gives those no-ops, and has tests of its own.
func (w *world) disturb(c *modelChain, span time.Duration, stranded map[order.Slot]bool) (calm bool) {
	during := func(what string, begin, end func()) {
		w.after(w.upTo(span/2), func() {
			w.logf("fault: %s", what)
			w.counts["fault: "+what]++
			begin()
			w.after(pick(w, 10*c.BlockTime, 35*time.Second, 70*time.Second), end)
		})
	}
	switch f := pick(w, singleFailures...); w.rand.IntN(7) {
	case 0:
		var began time.Duration
		var signed map[order.Slot]*record
		during("a fee past the ceiling", func() {
			c.baseFee, began = 60*gwei, w.now
			w.after(c.BlockTime+time.Second, func() {
				signed = maps.Clone(w.checker.slots)
				maps.DeleteFunc(signed, func(slot order.Slot, _ *record) bool { // The rise explains no earlier no-op.
					return slices.ContainsFunc(w.checker.at(slot).Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })
				})
			})
		}, func() {
			c.baseFee = usualBaseFee
			for slot := range signed {
				stranded[slot] = w.now-began > 40*time.Second
			}
		})
	case 1:
		during("a rush", func() { c.crowd.rush = 10 }, func() { c.crowd.rush = 1 })
	case 2:
		during("a halt", func() { c.halted = true }, func() { c.halted = false })
	case 3, 4:
		during(f.name, func() { f.strike(w) }, w.startAll)
	default:
		return true
	}
	return false
}
