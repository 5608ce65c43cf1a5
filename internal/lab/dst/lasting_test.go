package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// detourLimit is how long the system may take to go around a part that answers and achieves nothing.
const detourLimit = 20 * time.Second

// defects are what an executor or a signer has stopped doing for good, while it still answers.
type defects struct {
	losesSends, failsChecks, failsBlocks bool
	failsToSign, neverSigns              bool
}

// lastingFaults each break one part of a cluster that has a spare of everything. Nothing mends them.
var lastingFaults = []fault{
	{name: "an endpoint swallows sends", strike: func(w *world) { w.chains[0].anyNode().swallows = true }},
	{name: "an endpoint's head is stuck", strike: withSpare(func(n *node) { n.lag = time.Hour })},
	{name: "an endpoint's final block is stuck", strike: withSpare(func(n *node) { n.stuckFinal = true })},
	{name: "an endpoint fails its canaries", strike: withSpare(func(n *node) { n.tell(pick(n.chain.w, plainLies...)) })},
	{name: "the follower cannot read blocks", strike: func(w *world) { w.follower(w.chains[0]).failsBlocks = true }},
	{name: "a holder's sends are lost", strike: func(w *world) { w.holder().losesSends = true }},
	{name: "a holder's checks fail", strike: func(w *world) { w.holder().failsChecks = true }},
	{name: "an endpoint refuses sends", strike: func(w *world) { w.chains[0].feeCapped = w.chains[0].anyNode() }},
	{name: "an endpoint is silent", strike: withSpare(func(n *node) { n.tell(silence) })},
	{name: "the follower cannot reach its chain", strike: func(w *world) { w.cut(w.follower(w.chains[0]), w.chains[0].host) }},
	{name: "the follower cannot read blocks", strike: func(w *world) { w.follower(w.chains[0]).failsBlocks = true }},
	{name: "the follower does not hear the leader", strike: func(w *world) { w.leader().cutFrom[w.follower(w.chains[0])] = true }},
	{name: "a holder cannot reach the signers", strike: func(w *world) { w.cutFromAll(w.holder(), w.signers) }},
	{name: "a signer's key store fails", strike: func(w *world) { pick(w, w.signers...).failsToSign = true }},
	{name: "a signer never signs", strike: func(w *world) { pick(w, w.signers...).neverSigns = true }},
	{name: "a signer cannot reach the leader", strike: func(w *world) { w.cut(pick(w, w.signers...), w.leader().host) }},
	{name: "executors cannot reach the leader", strike: func(w *world) { w.cutFromAll(w.leader().host, w.executorHosts()) }},
	{name: "signers cannot reach the leader", strike: func(w *world) { w.cutFromAll(w.leader().host, w.signers) }},
	{name: "executors reach only one store", strike: func(w *world) {
		w.cutFromAll(w.leader().host, w.executorHosts())
		w.cutFromAll(pick(w, w.followers()...).host, w.executorHosts())
	}},
	{name: "the leader's disk is full", strike: func(w *world) { w.leader().full = true }},
}

// withSpare takes an endpoint out of a chain that has three. What happens with two is in quorum_test.go.
func withSpare(strike func(*node)) func(*world) {
	return func(w *world) {
		c := w.chains[0]
		if len(c.nodes) == 2 {
			c.addNode()
			w.restartExecutors()
		}
		strike(c.anyNode())
	}
}

func (w *world) executorHosts() (hosts []*host) {
	for _, e := range w.executors {
		hosts = append(hosts, e.host)
	}
	return hosts
}

func (w *world) cutFromAll(h *host, others []*host) {
	for _, other := range others {
		w.cut(h, other)
	}
}

func TestLastingFaults(t *testing.T) {
	for _, f := range lastingFaults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			sweep(t, *seedCount/100, func(w *world) { w.outlast(f) })
		})
	}
}

// outlast is one seed's run with a part that breaks during trading, and stays broken. Every promise must hold,
// and after detourLimit orders must go through as if the part were not there.
func (w *world) outlast(f fault) {
	w.keys, w.inFlight, w.executorCount, w.gossip = 1+w.rand.IntN(maxKeys), pick(w, 16, 5000), pick(w, 2, 3), w.chance(0.5)
	w.addChain(pick(w, flavours...), pick(w, 250*time.Millisecond, 500*time.Millisecond), pick(w, 2, 2, 3), w.chance(0.5))
	c := w.chains[0]
	w.found()
	w.confirms(w.flow(c, 10, time.Second+w.upTo(time.Second))...)
	stop := w.newOrder(c, 1)
	stop.Trigger = priceIs(order.Gt, 0)
	w.submit(stop)
	specs := w.flow(c, 10, w.upTo(time.Second))

	w.logf("fault: %s", f.name)
	f.strike(w)
	w.healed, w.healedAt = true, w.now+detourLimit
	specs = append(specs, w.flow(c, 2, detourLimit)...)
	c.price = 1
	specs = append(append(specs, stop), w.flow(c, 5, 2*time.Second)...)
	included := func() bool {
		return !slices.ContainsFunc(specs, func(spec *order.Spec) bool { return w.order(spec).State < order.Included })
	}
	require(w.until(3*time.Second+4*c.BlockTime, included), "orders still wait:%s", lazy(w.describe))
	w.confirms(specs...)
	w.recover(0)
}

func (w *world) follower(c *modelChain) *host {
	name := w.leader().running.ledger.Chain(c.ID).Follower
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.Name == name })]
}

func TestStoresThatAreAsBadlyOffKeepTheirLeader(t *testing.T) {
	for name, strike := range map[string]func(*world){
		"every disk is full": func(w *world) {
			for _, s := range w.stores {
				s.full = true
			}
		},
		"every executor is silent": func(w *world) {
			for _, e := range w.executors {
				e.powerOff()
			}
		},
	} {
		variant(t, name, func(w *world, _ *modelChain) {
			strike(w)
			w.run(5 * time.Second)
			terms := w.counts["terms"]
			w.run(time.Minute)
			require(w.counts["terms"] == terms, "there were %d more elections", w.counts["terms"]-terms)
		})
	}
}
