package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// forkAll replaces every block by one in which the named lanes' originals are mined, and meet no trouble.
func (r *guardRig) forkAll(lanes ...order.LaneID) {
	r.reorg(len(r.fork))
	r.fates(nil)
	r.forkFinal(r.block(firstBlock+1, r.grow(func(txs []signedTx) signedTx { return txs[0] }, lanes...)...))
}

// expectConfirmedBy is for the first revision of order a.
func (r *guardRig) expectConfirmedBy(slot order.Slot) {
	const key, revision = "a", 0
	r.Helper()
	r.expectRan(key, revision, r.signed[slot][0].hash)
	if o := r.Order(key); isUndone(o) || r.Chain(1).Halt != "" || r.lane(slot.Lane).Halt != "" {
		r.Fatalf("it is undone, or something has halted: %+v", o)
	}
}

func isUndone(o *order.Order) bool { return o.HasUndoneTry() || o.Amends != nil && o.Amends.Undone }

func retriesOnce(s *order.Spec) { s.RetryReverts = 1 }

func TestAnOrderIsConfirmedByWhicheverTryANewForkRuns(t *testing.T) {
	for name, later := range map[string]func(*guardRig){
		"is signed":    func(r *guardRig) { r.carry(laneB, "a") },
		"has reverted": func(r *guardRig) { r.meets(contracts.Reverted) },
		"has failed":   func(r *guardRig) { r.meets(contracts.Reverted); r.finalize() },
		"is plain":     func(r *guardRig) { r.refuses(r.try(laneB, noGuard, "a"), nil) },
		"is revised":   func(r *guardRig) { r.accept(spec("a", revisedOnce)) },
		"is cancelled": func(r *guardRig) { r.cancel("a", wire.NeverExecutes) },
	} {
		for _, guard := range []struct {
			name  string
			route [20]byte
		}{{"plain", noGuard}, {"guarded", guardA}, {"other guard's", guardB}} {
			t.Run(guard.name+" try, and the next "+name, func(t *testing.T) {
				runGuarded(t, func(r *guardRig) {
					r.accept(spec("a", retriesOnce))
					r.refuses(r.try(laneB, guard.route, "a"), nil)
					r.fates(outcomes{"a": contracts.Reverted})
					r.include(laneB)
					r.finalize()
					later(r)
					r.forkAll(laneB)
					if next := (order.Slot{Lane: laneB, Nonce: 1}); r.At(next) != nil && guard.route != guardA {
						r.refuses(r.replace(next, order.FeeBump), ledger.ErrStopped)
					}
					r.fates(outcomes{"a": contracts.Reverted})
					r.include(laneB)
					r.finalize()
					r.expectConfirmedBy(order.Slot{Lane: laneB})
				})
			})
		}
	}
}

func TestAnUndoneOrderIsNotToldAsFailedWhileAnotherTryHasRun(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		first := r.meets(contracts.ConditionFalse)
		second := r.carry(laneA, "a")
		r.fates(nil)
		r.include(laneA)
		r.finalize()
		r.forkAll()
		r.refuses(r.replace(second, order.Noop), nil)
		r.include(laneA)
		noop := r.Chain(1).Cursor
		r.include(laneB)
		r.observe(wire.Observation{Final: &noop})
		r.finalize()
		r.expectConfirmedBy(first)
		if slices.ContainsFunc(r.eventsAfter(0), func(e order.Event) bool { return e.State == order.Failed }) {
			r.Fatal("an event says that it failed")
		}
	})
}

func TestAForgottenSkipThatANewForkRunsConfirmsItsOrder(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", r.lastsADay))
		for range 40 {
			r.meets(contracts.ConditionFalse)
			r.finalize()
			r.pass(10 * time.Minute)
		}
		r.cancel("a", wire.NeverExecutes)
		r.forkAll(slices.Repeat([]order.LaneID{laneB}, 40)...)
		r.finalize()
		r.expectConfirmedBy(order.Slot{Lane: laneB})
	})
}

func TestTheUpgradeEndsTheHaltOfAPlainTryBesideAGuardedOne(t *testing.T) {
	runGuardedAt6(t, func(r *guardRig) {
		r.accept(spec("a", retriesOnce))
		r.refuses(r.try(laneB, noGuard, "a"), nil)
		r.fates(outcomes{"a": contracts.Reverted})
		r.include(laneB)
		r.finalize()
		r.refuses(r.replace(r.carry(laneB, "a"), order.Noop), nil)
		r.forkAll(laneB)
		r.include(laneB)
		r.finalize()
		r.says(r.Chain(1).Halt, "illegal")
		r.do(ledger.Op{Raise: ledger.Format})
		r.resume(order.WholeChain(1))
		r.expectConfirmedBy(order.Slot{Lane: laneB})
	})
}

// This is the game of members_random_test.go, in which final blocks are reorganised too.
func TestEveryOrderEndsAsTheLastForkHasIt(t *testing.T) {
	for seed := range uint64(4 * *replicaSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if kept, restarted := playForks(t, seed, false), playForks(t, seed, true); kept != restarted {
				t.Fatal("a store that restarts reaches another state")
			}
		})
	}
}

func playForks(t *testing.T, seed uint64, restarts bool) wire.Checksum {
	g := newGuardGame(t, seed, restarts)
	for range 200 {
		if g.move(); g.IntN(30) == 0 {
			g.forkDeep()
		}
		g.judgeForks()
	}
	g.endAll()
	g.judgeForks()
	for _, key := range g.keys {
		if o := g.Order(key); !o.Ended() || o.HasOpenTry() || isUndone(o) {
			g.Fatalf("%s has not ended: %+v", key, o)
		}
	}
	g.restarts = false
	g.do(ledger.Op{})
	return g.Checksum()
}

func (g *guardGame) forkDeep() {
	if final := int(g.Chain(1).Final) - firstBlock; final > 0 {
		g.fork = g.fork[:max(final-1-g.IntN(6), 0)]
		receipts := g.grow(func(txs []signedTx) signedTx { return pick(g, txs...) }, pick(g, laneA, laneB))
		g.forkFinal(g.block(firstBlock+uint64(len(g.fork)), receipts...))
	}
}

// judgeForks requires each order to show what the chain has, unless it says that it is undone.
func (g *guardGame) judgeForks() {
	g.says(g.Chain(1).Halt+g.lane(laneA).Halt+g.lane(laneB).Halt, "")
	for _, key := range g.keys {
		o, ran := g.Order(key), g.head().ran
		hasRun := slices.ContainsFunc(ran, func(data string) bool { return strings.HasPrefix(data, key+"@") })
		shows := o.Inclusion != nil && o.Inclusion.Outcome == order.CallSucceeded
		if !isUndone(o) && (hasRun != shows || shows && !slices.Contains(ran, fmt.Sprint(key, "@", o.Spec.Revision))) {
			g.Fatalf("the chain ran %v, and %s shows %+v", ran, key, o)
		}
	}
}
