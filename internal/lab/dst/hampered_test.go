package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// lacksNodes is false if a majority of the stores, a signer and an executor are sound, and all reach each other.
func (w *world) lacksNodes(c *modelChain) bool {
	var stores []*host
	for _, s := range w.stores {
		if !s.full && s.stalledUntil <= w.now && s.damagedUntil == 0 {
			stores = append(stores, s.host)
		}
	}
	needs := append(slices.Repeat([][]*host{stores}, len(w.stores)/2+1), w.signers, c.senders())
	return w.rates.keyFailure == 1 || !completes([]*host{c.host}, needs)
}

// completes reports whether a team can take one more host of each list, which is sound and reaches all of it.
func completes(team []*host, needs [][]*host) bool {
	return len(needs) == 0 || slices.ContainsFunc(needs[0], func(h *host) bool {
		return h.awake() && h.defects == defects{} && h.skew.Abs() < time.Second &&
			!slices.ContainsFunc(team, func(member *host) bool { return member == h || !h.reaches(member) }) && completes(append(team, h), needs[1:])
	})
}

func count[T any](among []T, is func(T) bool) (n int) {
	for _, one := range among {
		if is(one) {
			n++
		}
	}
	return n
}

const poolsEmptied = "the pools are emptied"

// sparedFaults each take a part that has a spare for a while.
var sparedFaults = []fault{
	{name: "a node is down", strike: func(w *world) {
		h := w.anyHost()
		pick(w, h.kill, h.powerOff)()
		w.run(w.outage())
		h.start()
	}},
	{name: "a node is paused", strike: func(w *world) {
		span := w.outage()
		w.anyHost().pause(span)
		w.run(span)
	}},
	{name: "an endpoint is wrong", strike: func(w *world) {
		n := w.chains[0].nodes[0]
		n.tell(pick(w, allLies...))
		w.run(w.outage())
		n.tell("")
	}},
	{name: poolsEmptied, strike: func(w *world) { w.chains[0].emptyPools() }},
}

// Most of TestSeeds' faults end within 60 s. These go on until a line of shunned calls is cleared.
func TestGapsFillAmidFaults(t *testing.T) {
	t.Parallel()
	sweep(t, *seedCount/20, (*world).shunAmidFaults)
}

func (w *world) shunAmidFaults() { w.shunAmid(sparedFaults, blockTime, 2*time.Second) }

func (w *world) shunAmid(faults []fault, paces ...time.Duration) {
	w.keys, w.executorCount, w.gossip = 1+w.rand.IntN(2), pick(w, 2, 3), w.chance(0.5)
	w.addChain(publicPool, pick(w, paces...), 3, w.chance(0.5))
	c := w.chains[0]
	w.found()
	w.confirms(w.flow(c, 4, time.Second)...)
	first, length := c.head.nonces[0], order.Nonce(1+w.rand.IntN(3))
	c.shunned = func(tx *transaction) bool { return tx.from == keyAddress(0) && tx.nonce < first+length && calls(tx) }
	w.submitPlain(c, 8)
	for end := w.now + 2*gapLimit; w.now < end && (w.checker.open > 0 || w.clients.unanswered > 0); w.run(time.Second + w.upTo(3*time.Second)) {
		f := pick(w, faults...)
		w.logf("fault: %s", f.name)
		f.strike(w)
	}
	w.settle()
}
