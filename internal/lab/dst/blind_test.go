package dst

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// plantedGap keeps a nonce unused for twice the limit, and returns what the checker says of it.
func plantedGap(fault func(*world)) string {
	w := tracedWorld(*firstSeed)
	return w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		w.await("a healthy lane", func() bool { return w.health() == wire.Healthy })
		w.run(time.Second)
		c := w.chains[0]
		c.shunned = everything
		w.send(c)
		fault(w)
		w.run(2 * gapLimit)
	})
}

func TestTheCheckerNoticesAGapUnlessAFaultHampersItsLane(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault   func(*world)
		excused bool
	}{
		"after healing":         {func(w *world) { w.healed = true }, false},
		"before it":             {func(*world) {}, false},
		"with a signer down":    {func(w *world) { w.signers[0].kill() }, false},
		"with the leader down":  {func(w *world) { w.leader().kill() }, false},
		"beside a harmless cut": {func(w *world) { w.cutFromAll(w.followers()[0].host, w.signers) }, false},
		"with every signer cut off": {func(w *world) {
			for _, e := range w.executorHosts() {
				w.cutFromAll(e, w.signers)
			}
		}, true},
		"across a healing": {func(w *world) {
			w.after(gapLimit*3/4, func() { w.heal(); w.chains[0].shunned = everything })
			w.after(gapLimit*3/2, func() { w.chains[0].shunned = nil })
		}, false},
		"with no signer": {func(w *world) { w.signers[0].kill(); w.signers[1].kill() }, true},
	} {
		if failure := plantedGap(c.fault); c.excused && failure != "" || !c.excused && !strings.Contains(failure, "leaves a gap") {
			t.Errorf("%s, the checker says %q", name, failure)
		}
	}
}

// gapAfterAFinalReorg undoes the final block of one key's order, and then keeps a nonce of some key unused for twice the limit.
func gapAfterAFinalReorg(key int) string {
	w := tracedWorld(*firstSeed)
	return w.play(func() {
		w.keys = 2
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		c := w.chains[0]
		undone, held := w.newOrder(c, 0), w.newOrder(c, 1)
		undone.Signer, held.Signer = new(keyAddress(0)), new(keyAddress(key))
		w.submit(undone)
		w.confirms(undone)
		w.undo(c, undone, true)
		w.run(5 * time.Second)
		c.shunned = everything
		w.submit(held)
		w.run(2 * gapLimit)
	})
}

func TestTheCheckerNoticesAGapAfterAReorgOfAFinalBlock(t *testing.T) {
	t.Parallel()
	for key, lane := range []string{"the lane that it undid", "another lane"} {
		if failure := gapAfterAFinalReorg(key); !strings.Contains(failure, "leaves a gap") {
			t.Errorf("of %s, the checker says %q", lane, failure)
		}
	}
}

func TestTheCheckerNoticesAReopenedNonceThatStaysOpen(t *testing.T) {
	t.Parallel()
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		c := w.chains[0]
		specs := w.submitPlain(c, 1)
		w.confirms(specs...)
		c.shunned = everything
		w.undo(c, specs[0], true)
		w.run(2 * gapLimit)
	})
	if !strings.Contains(failure, "leaves a gap") {
		t.Errorf("the checker says %.200q", failure)
	}
}

// Only an order that was signed after a block, for a nonce that was gone by then, cannot have changed what that block shows.
func TestTheCheckerNoticesAFailureThatRestsOnAnOpenTurn(t *testing.T) {
	for name, use := range map[string]struct{ delegated, checkedThere, rests bool }{
		"mined":                       {false, false, true},
		"mined in its checked block":  {false, true, true},
		"delegated after its signing": {true, false, true},
		"delegated before":            {true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := tracedWorld(*firstSeed)
			if failure := w.play(func() {
				w.addChain(publicPool, blockTime, 1, true)
				w.found()
				c := w.chains[0]
				w.confirms(w.send(c))
				first := w.exclusive(c)
				if use.delegated {
					c.shunned = everything
				}
				w.submit(first)
				w.awaitState(order.Sent, first)
				c.delegating[0] = use.delegated
				w.await("the nonce's use", func() bool { return consumed(c.head, w.order(first)) })
				if use.checkedThere {
					w.order(first).Attempts[0].Checked = c.head.BlockRef
				}
				require(w.checker.restsOnOpenTurn(&order.Order{Spec: w.exclusive(c)}, c.head, c.final) == use.rests, "the checker is wrong")
			}); failure != "" {
				t.Error(failure)
			}
		})
	}
}

// One trial follows another, though none of them offers less.
func TestTheCheckerNoticesTrialsWithoutEnd(t *testing.T) {
	t.Parallel()
	w, asked := tracedWorld(*firstSeed), 0
	failure := w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		c := w.chains[0]
		w.confirms(w.send(c))
		w.submitTimed(c, 0, 10*time.Second)
		w.run(5 * time.Second)
		for c.trials = nil; asked < 10; asked++ {
			noop := &order.Order{Spec: &order.Spec{Key: fmt.Sprint("fence-", asked), ChainID: c.ID}, Signer: keyAddress(0), Nonce: c.head.nonces[0]}
			noop.Attempts = w.checker.slots[order.Slot{Lane: c.laneOf(0), Nonce: noop.Nonce - 1}].order().Attempts
			w.checker.record(noop.Spec.Key)
			require(w.checker.triesTip(noop), "it is refused")
		}
	})
	if asked != 3 {
		t.Errorf("the checker allows %d trials of one tip: %s", asked, failure)
	}
}

func TestAClientReplaysWhatOneHistoryRefusedAndAnotherSaved(t *testing.T) {
	k := newChecker(nil)
	first, second := &order.Spec{Key: "k", ChainID: 1}, &order.Spec{Key: "k", ChainID: 2}
	r := k.record("k")
	r.sent, r.abandoned, r.saved = []*order.Spec{first, second}, []*order.Spec{second, first}, []*order.Spec{second}
	if got := k.replayed(); len(got) != 1 || got[0] != second {
		t.Errorf("it replays %v", got)
	}
}

// Miners take one no-op of the reopened nonces every 40 s.
func TestTheCheckerNoticesASlowLineOfReopenedNonces(t *testing.T) {
	t.Parallel()
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		c := w.chains[0]
		specs := w.submitPlain(c, 3)
		w.confirms(specs...)
		since := w.now
		c.shunned = func(tx *transaction) bool { return calls(tx) || w.now-since < time.Duration(tx.nonce+1)*40*time.Second }
		w.undo(c, specs[0], true)
		w.run(2 * gapLimit)
	})
	if !strings.Contains(failure, "leaves a gap") {
		t.Errorf("the checker says %q", failure)
	}
}
