package dst

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A leader knows nothing that a new one would not. So it must count what a second leader does that is built from its ledger.
// Once every order has ended it must forget them all, and write no more than an idle one.

// shadow hosts a second leader, whose proposals go nowhere.
type shadow struct{ *store }

func (shadow) Propose(*ledger.Command) {}

// counts returns what an overview says of the orders that a leader holds.
func counts(view *wire.Overview) (text string) {
	for _, c := range view.Chains {
		blocked := 0
		for _, cause := range c.Blocked {
			blocked += cause.Stops
		}
		text += fmt.Sprintf("chain %d has %v queued and %d blocked; ", c.Chain.ID, c.Queue.Orders, blocked)
	}
	return text
}

// secondOpinion returns the counts of the leader, and those of a new one that has had the time to read the whole ledger.
func (w *world) secondOpinion() (first, second string) {
	s := w.leader().running
	cfg := s.config
	cfg.Witnesses = nil
	now := s.clock()
	other := dispatch.New(cfg, s.ledger, shadow{s}, s.term, now)
	for range 2 + s.ledger.Keys() {
		now.Monotonic += 20 * time.Millisecond
		other.Step(now)
	}
	return counts(s.leader.Overview()), counts(other.Overview())
}

// compareLeaders is for a calm world. The two may differ for a moment, as while a new order is on its way to the log, or a stop back to rest.
func (w *world) compareLeaders() {
	var first, second string
	for range 30 {
		if w.leader() != nil {
			if first, second = w.secondOpinion(); first == second {
				return
			}
		}
		w.run(time.Second)
	}
	require(false, "for the leader %sand for a new one %s", first, second)
}

// heldOrders finds the orders that a value refers to, and counts them by the fields through which it first reached them.
type heldOrders struct {
	seen  map[[2]any]bool
	byWay map[string]int
}

func (h heldOrders) search(v reflect.Value, way string) {
	switch v.Kind() {
	case reflect.Pointer:
		at := [2]any{v.Pointer(), v.Type()}
		if v.IsNil() || h.seen[at] || v.Type() == reflect.TypeFor[*ledger.Ledger]() || v.Type().Elem().PkgPath() == reflect.TypeFor[world]().PkgPath() {
			return
		}
		if h.seen[at] = true; v.Type() == reflect.TypeFor[*order.Spec]() {
			h.byWay[way]++
		}
		h.search(v.Elem(), way)
	case reflect.Interface:
		h.search(v.Elem(), way)
	case reflect.Struct:
		for i := range v.NumField() {
			if name := "." + v.Type().Field(i).Name; strings.Contains(way, name) {
				h.search(v.Field(i), way)
			} else {
				h.search(v.Field(i), way+name)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			h.search(v.Index(i), way)
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			h.search(key, way)
			h.search(value, way)
		}
	default:
	}
}

const (
	// forgetsWithin is how long a leader may remember an order that has ended.
	forgetsWithin = 15 * time.Second
	// mostRemembered is how many it may hold for good on each chain, such as the first that an outage has silenced.
	mostRemembered = 4
	// idleEntries is how many entries an idle shard may write for each block, and in each second.
	idleEntries = 3
)

// auditIdleLeader first has every order end.
func (w *world) auditIdleLeader() {
	for w.heal(); !w.recovered(); w.run(250 * time.Millisecond) {
		require(w.now-w.healedAt < 10*time.Minute, "orders stay open:%s", lazy(w.describe))
		w.operate()
	}
	w.run(forgetsWithin)
	entries, allowed := len(w.checker.log), 0
	const span = 5
	for _, c := range w.chains {
		allowed += idleEntries * int(span+span*time.Second/c.BlockTime)
	}
	w.run(span * time.Second)
	require(len(w.checker.log)-entries <= allowed, "with no order open, the log has grown by %d entries in %d s", len(w.checker.log)-entries, span)
	w.compareLeaders()
	held := heldOrders{map[[2]any]bool{}, map[string]int{}}
	held.search(reflect.ValueOf(w.leader().running.leader), "Leader")
	total := 0
	for _, count := range held.byWay {
		total += count
	}
	require(total <= mostRemembered*len(w.chains), "with no order open, the leader holds %d: %v", total, held.byWay)
}

// moveToAnotherChain revises an order so.
func (w *world) moveToAnotherChain(spec *order.Spec) {
	moved := *spec
	moved.Revision, moved.ChainID, moved.MinBlock = spec.Revision+1, spec.ChainID%uint64(len(w.chains))+1, 0
	w.clients.specs = append(w.clients.specs, &moved)
	w.submit(&moved)
}

// Bug 875.
func TestABlockedStopThatMovesToAnotherChainLeavesNothingBehind(t *testing.T) {
	for name, shapes := range map[string][]func(*world){"plain": {finalByTag}, "guarded": {guarded, finalByTag}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				stops := w.gappedStops(c, 20)
				for _, stop := range stops {
					w.await("a blocked stop", func() bool { return w.order(stop).Blocked() })
				}
				for _, stop := range stops {
					w.moveToAnotherChain(stop)
				}
				w.run(2 * time.Second)
				w.compareLeaders()
				c.price = -1
				w.auditIdleLeader()
			}, shapes...)
		})
	}
}

// Bug 831.
func TestStopsThatHaveEndedTakeNoRoom(t *testing.T) {
	onBothRoutes(t, func(w *world, c *modelChain) {
		for i := range uint32(20) {
			stop := w.newOrder(c, 0)
			stop.Trigger = priceIs(order.Gt, 100)
			stop.Trigger.Probe.ViewGas = 50_000 + i // So each has a call of its own.
			w.submit(stop)
			w.run(100 * time.Millisecond)
			w.cancel(stop.Key)
			w.run(100 * time.Millisecond)
		}
		w.auditIdleLeader()
	})
}

func TestALeaderKnowsNothingThatANewOneWouldNot(t *testing.T) {
	story := func(w *world) {
		w.drawWorld()
		w.found()
		span := w.paced(4 * time.Second)
		w.planWeather(w.drawFaults(), span)
		w.run(span)
		w.heal()
		w.crowdOfEveryKind()
		for range 4 {
			w.run(w.paced(300*time.Millisecond, 2*time.Second))
			w.compareLeaders()
		}
		w.auditIdleLeader()
		w.settle()
	}
	t.Run("plain", func(t *testing.T) { sweep(t, *seedCount/20, story) })
	t.Run("guarded", func(t *testing.T) { sweep(t, *seedCount/20, withGuard(story)) })
}
