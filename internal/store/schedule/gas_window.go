package schedule

import (
	"cmp"
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A provider runs only so much gas in a second, and says so only by answering late. Checks that are late are thrown away and made again,
// on more endpoints, so a burst that passes that rate gets nothing signed. A window therefore bounds the gas that is being simulated.
// It settles where batches take half-way between their least time and max_check_age, or longer if little of that is a queue.
// See journal/pacing-carriers.md and journal/a-mark-for-each-batch.md.

const (
	// A window begins at about four carriers' checks. It is never under leastGasWindow.
	firstGasWindow, leastGasWindow = 96e6, 40e6
	// gasWindowParts is into how many batches it is split at least.
	gasWindowParts = 8
	// coldCost is about how many times its gas in a carrier a member takes alone.
	coldCost = 1.5
	// baseMemory is over how many batches a least time is forgotten.
	baseMemory = 64
	// A batch may queue for one part in queueParts of its time to spare. The rest is for those that arrive together.
	queueParts = 4
	// After gasPause in which no carrier was signed or late, it begins afresh.
	gasPause = 600 * time.Millisecond
)

type gasWindow struct {
	// shards is how many have such a window on the same providers.
	shards int
	// out is the gas that the batches in hand take to check, on each endpoint. size is zero until it has been learnt.
	out, size float64
	// sifted is the gas of the blocked stops that are being sifted, at the same providers.
	sifted float64
	// regains, unless zero, is the size that it had before a pause. It doubles until it is back there, or a batch is slow.
	regains float64
	// settled means that a batch has been past its mark.
	settled bool
	runs    runs
	// base is the least time that batches have lately taken, or zero.
	base time.Duration
	// timedAt is when a batch last showed its time.
	timedAt time.Duration
}

// simulatedGas returns what checking a batch's carriers takes. One runs twice if any member needs a trial, and such a member also runs twice alone.
func (b *batch) simulatedGas() float64 {
	var together, alone float64
	for _, t := range b.tickets {
		if !t.batched {
			continue
		}
		gas := float64(t.chain.functions.asMember(t.order.Spec))
		if together += gas; t.order.Spec.GasLimit == 0 && !t.sparesTrial() {
			alone += 2 * coldCost * gas
		}
	}
	if alone == 0 {
		return together
	}
	return 2*together + alone
}

// most is infinite where the endpoints are the exchange's own. The window on orders is enough there.
func (w *gasWindow) most() float64 {
	if w.base != 0 && w.base < distantBatch {
		return math.Inf(1)
	}
	return cmp.Or(w.size, firstGasWindow)
}

// used returns the part that is taken. Sifts leave half of it to checks, however large they are.
func (w *gasWindow) used() float64 { return w.out/w.most() + min(w.sifted/w.most(), 0.5) }

func (w *gasWindow) isFull() bool { return w.used() >= 1 }

// SiftGas returns about what a sift of some orders takes.
func (c *Chain) SiftGas(orders []*order.Spec) (gas float64) {
	for _, spec := range orders {
		gas += float64(c.functions.asMember(spec))
	}
	return gas
}

// Sifting takes the SiftGas of all the blocked stops' sifts that are out.
func (c *Chain) Sifting(gas float64) { c.gasWindow.sifted = gas }

func (w *gasWindow) handed(b *batch) {
	if b.handedAt-w.timedAt > gasPause { // All of it would reach the providers at once.
		w.size, w.regains = min(w.size, firstGasWindow), max(w.size, w.regains)
	}
	w.out += b.simulated
}

// finished takes a batch whose checks took this long, of the limit. One that was quick and signed nothing shows no time.
func (w *gasWindow) finished(b *batch, took, limit time.Duration) {
	used := w.used()
	if math.IsInf(w.most(), 1) { // Load can make own nodes look distant, and the window then begins above what they have taken.
		w.size = max(w.size, 2*w.out, firstGasWindow)
	}
	if w.out -= b.simulated; w.out < 1 { // Rounding must leave nothing behind.
		w.out = 0
	}
	late := took > lateAfter(limit)
	if b.aside || b.took == 0 && !late {
		return
	}
	w.timedAt = max(w.timedAt, b.handedAt+took)
	size, growth := cmp.Or(w.size, firstGasWindow), -0.5
	if !late || b.took != 0 && b.ran != 0 { // A distant lane's batch may come near the limit with no queue.
		if shown := w.growth(b, size, took, limit); shown > 0 || !late {
			growth = shown
		}
	}
	if growth <= 0 {
		w.regains = 0
	}
	if used < 0.5 || used < 0.9 && growth > 0 { // So it is never much more than has been tried.
		return
	}
	w.size = max(size+growth*b.simulated, leastGasWindow)
}

// growth learns from a batch that was written, and returns by what part of its gas it moves a window of this size.
func (w *gasWindow) growth(b *batch, size float64, took, limit time.Duration) float64 {
	var queued time.Duration
	if b.ran != 0 {
		queued = min(w.runs.add(b.simulated, b.signedPart(), b.ran), took)
	}
	base, unqueued := cmp.Or(w.base, took), took-queued
	toward := max(unqueued, distantBatch)
	if base < distantBatch { // Own nodes need a window too, once they queue.
		toward = took
	}
	w.base = min(base+(toward-base)/baseMemory, took)
	mark := (w.base + limit) / 2
	if b.ran != 0 { // A large batch, or one behind distant endpoints, may be past that with no queue at all.
		mark = max(mark, unqueued+(limit-unqueued)/queueParts)
	}
	growth := float64(mark)/float64(max(took, 1)) - 1
	if growth <= 0 {
		w.settled = true
		return growth
	}
	if w.settled { // A provider may hide the beginning of a queue, so the window would swing.
		growth /= 2
	}
	// Providers run at least as much in all as they do for one batch.
	safe := max(w.runs.usualSpeed()*mark.Seconds()/float64(max(w.shards, 1)), w.regains)
	return min(max(growth, (safe-size)/max(b.simulated, 1)), 1)
}

// signedPart leaves out the members that failed, which may have taken little gas.
func (b *batch) signedPart() float64 {
	signed := 0
	for _, t := range b.tickets {
		if t.state == gone {
			signed++
		}
	}
	return float64(signed) / float64(len(b.tickets))
}
