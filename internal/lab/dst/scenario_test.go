package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const blockTime = 250 * time.Millisecond

// scenario runs a script on a calm cluster with one lane, whose chain has one node. The checker
// watches all along, and the world is healed, settled and audited at the end.
func scenario(t *testing.T, f flavour, script func(w *world, c *modelChain), reshape ...func(*world)) {
	t.Helper()
	pacedScenario(t, f, blockTime, script, reshape...)
}

// pacedScenario is a scenario with another block time.
func pacedScenario(t *testing.T, f flavour, blockTime time.Duration, script func(w *world, c *modelChain), reshape ...func(*world)) {
	t.Helper()
	t.Parallel()
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		for _, change := range reshape {
			change(w)
		}
		w.addChain(f, blockTime, 1, true)
		w.found()
		w.await("a healthy lane", func() bool { return w.health() == wire.Healthy })
		w.run(time.Second) // Leases spread out.
		script(w, w.chains[0])
		w.settle()
	})
	if failure != "" {
		t.Errorf("go test ./internal/lab/dst -run '%s$' -story\n%s", t.Name(), failure)
	}
}

// variant is a scenario as a subtest.
func variant(t *testing.T, name string, script func(w *world, c *modelChain)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { scenario(t, publicPool, script) })
}

func (w *world) await(what string, done func() bool) {
	limit := recoveryLimit + w.chains[0].slowFinality()
	require(w.until(limit, done), "%s did not come within %s:%s", what, limit, lazy(w.describe))
}

func (w *world) order(spec *order.Spec) *order.Order {
	if o := w.checker.record(spec.Key).order(); o != nil {
		return o
	}
	return new(order.Order)
}

func (w *world) lane() *laneRecord { return w.checker.lane(w.lanes[0]) }

func (w *world) holder() *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.Name == w.lane().Holder })]
}

func (w *world) health() wire.Health {
	if leader := w.leader(); leader != nil {
		if lanes := leader.running.leader.Overview().Lanes; len(lanes) > 0 {
			return lanes[0].Health
		}
	}
	return ""
}

func (w *world) awaitState(state order.State, specs ...*order.Spec) {
	for _, spec := range specs {
		w.await(spec.Key+" being "+state.String(), func() bool { return w.order(spec).State >= state })
	}
}

// awaitAttempts waits until the chain has seen so many of an order's attempts.
func (w *world) awaitAttempts(spec *order.Spec, count int) {
	w.awaitState(order.Sent, spec)
	slot := w.order(spec).Slot()
	w.await("the attempts of "+spec.Key, func() bool { return len(w.chain(spec.ChainID).seen[slot]) >= count })
}

// send submits a plain order, and waits until the chain has seen it.
func (w *world) send(c *modelChain) *order.Spec {
	spec := w.submitPlain(c, 1)[0]
	w.awaitAttempts(spec, 1)
	return spec
}

// flow submits plain orders at a steady rate for a time.
func (w *world) flow(c *modelChain, perSecond int, d time.Duration) (specs []*order.Spec) {
	for end := w.now + d; w.now < end; w.run(time.Second / time.Duration(perSecond)) {
		specs = append(specs, w.submitPlain(c, 1)...)
	}
	return specs
}

func (w *world) confirms(specs ...*order.Spec) {
	w.awaitState(order.Confirmed, specs...)
	for _, spec := range specs {
		require(w.order(spec).State == order.Confirmed, "%s fails: %v", spec.Key, w.order(spec).Failure)
	}
}

func (w *world) fails(reason order.Reason, spec *order.Spec) {
	w.awaitState(order.Confirmed, spec)
	failure := w.order(spec).Failure
	require(failure != nil && failure.Reason == reason, "%s ends with %v, not %s", spec.Key, failure, reason)
}

func (w *world) attempts(spec *order.Spec) int { return len(w.order(spec).Attempts) }

func (w *world) restartExecutors() {
	for _, e := range w.executors {
		e.kill()
	}
	w.startAll()
}

func (w *world) resume(c *modelChain) {
	w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Active})
	w.configure(wire.Configure{Lane: order.LaneID{ChainID: c.ID}, Mode: order.Active})
}

func everything(*transaction) bool { return true }
func calls(tx *transaction) bool   { return !tx.noop() }

func firstAttempt(seen []*transaction) *transaction { return seen[0] }
