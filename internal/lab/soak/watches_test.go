package soak

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
)

// trader mines a call to the venue that keeps stops on chain.
func (w *world) trader(block int, data []byte) {
	w.mined[block] = append(w.mined[block], history.Receipt{Tx: history.Tx{To: stops.Venue, Raw: data, DataLen: len(data)}, Succeeded: true})
}

// fall places stop 1, with a limit of 2300, and moves the price in block 3.
func (w *world) fall(price uint64) {
	w.trader(2, stops.Place(0, -1, 2400, 2300))
	w.trader(3, stops.SetPrice(0, price))
}

// execute has the watch sign the call of stop 1. It is mined in the next block.
func (w *world) execute(second int, succeeds bool) {
	tx := history.Tx{Hash: hashOf(len(w.arrivals)), From: sender, Nonce: uint64(len(w.arrivals)), To: stops.Venue, Raw: stops.Execute(1), DataLen: len(stops.Execute(1))}
	w.arrivals = append(w.arrivals, history.Arrival{Tx: tx, At: at(second)})
	w.Journal[shortHash(tx.Hash)] = Attempt{"original", shortHash(hashOf(second)), at(second)}
	w.mined[second+1] = append(w.mined[second+1], history.Receipt{Tx: tx, Succeeded: succeeds})
}

// revertsAt has an order signed in second 5, and revert in a block that has some prices.
func (w *world) revertsAt(k kind, wavePrice, gatePrice uint64) {
	w.move(2, low, high)
	w.move(6, wavePrice, gatePrice)
	w.sign(w.order(k, ended("reverted", 20)), 0, 5, 6)
	w.mined[6][1].Succeeded = false
}

func (w *world) losesTry(wasCarried bool, lostFrom int) {
	w.Lost = Span{at(lostFrom), at(15)}
	o := w.order(raced, ended("cancelled", 20))
	o.Replayed, o.CancelSent, o.LostEnds = true, at(2), []End{{Reason: "delayed", Rearmed: true, Seen: at(8), Carried: wasCarried}}
}

func TestTheJudgeOfWatchesBlockedStopsAndEnforcedConditions(t *testing.T) {
	unblock := func(w *world, block, second int) {
		w.move(block, low, high)
		w.sign(w.order(blocked, ended("", 110)), 0, second, second+1)
	}
	carryEnforced := func(w *world, conditions ...contracts.Condition) {
		m := memberOf(w.order(enforced, ended("", 12)))
		m.Conditions = conditions
		w.carry(m, 5, carried.Succeeded)
	}
	again := func(w *world, ahead int, gatePrice uint64, first carried.Outcome) {
		m := memberOf(w.order(enforced, End{Try: 1, Seen: at(20)}))
		w.move(6, high, gatePrice)
		w.carryBehind(ahead, m, 5, first)
		w.move(7, high, high)
		w.carry(m, 8, carried.Succeeded)
	}
	bumpBeside := func(w *world, other carried.Outcome) {
		m := memberOf(w.order(enforced, End{Try: 2, Seen: at(20)}))
		w.carry(m, 4, carried.TimePassed)
		w.carry(m, 5, other)
		w.move(7, high, low)
		bump := w.arrivals[0]
		bump.Hash, bump.At = hashOf(len(w.arrivals)), at(8)
		w.arrivals, w.Journal[shortHash(bump.Hash)] = append(w.arrivals, bump), Attempt{"fee_bump", shortHash(hashOf(8)), at(8)}
		if w.move(9, high, high); other != carried.Succeeded {
			w.carry(m, 10, carried.Succeeded)
		}
	}
	for _, c := range []struct {
		name, rule string
		plant      func(*world)
	}{
		{"a stop that trades", "", func(w *world) { w.fall(2350); w.execute(4, true) }},
		{"one past its limit", "", func(w *world) { w.fall(2200) }},
		{"one that is cancelled as it is sent", "", func(w *world) { w.fall(2350); w.trader(5, stops.Cancel(1)); w.execute(4, false) }},
		{"one that is left open", "stop_left_open", func(w *world) { w.fall(2350) }},
		{"one whose update is missed", "stop_left_open", func(w *world) { w.fall(2450); w.trader(9, stops.Update(1, 2460, 0)) }},
		{"one that is called twice", "double_effect", func(w *world) { w.fall(2350); w.execute(4, true); w.execute(4, false) }},
		{"one signed after its cancellation", "false_check", func(w *world) { w.fall(2350); w.trader(4, stops.Cancel(1)); w.execute(9, false) }},
		{"one signed past its limit", "false_check", func(w *world) { w.fall(2200); w.execute(9, false) }},

		{"a stop that is long blocked", "", func(w *world) { unblock(w, 80, 81) }},
		{"one that is not woken", "left_waiting", func(w *world) { unblock(w, 10, 81) }},
		{"one signed while it reverts", "false_check", func(w *world) { unblock(w, 6, 5) }},
		{"one that fails unsigned", "untrue_reason", func(w *world) { w.order(blocked, ended("simulation_reverted", 9)) }},
		{"one that meets a wick", "", func(w *world) { w.revertsAt(blocked, high, high) }},

		{"an enforced condition", "", func(w *world) { carryEnforced(w) }},
		{"one that is paid for", "enforced_on_chain", func(w *world) { carryEnforced(w, contracts.Condition{Accepts: 1}) }},
		{"one that is not checked", "false_check", func(w *world) { w.move(4, high, low); w.move(6, high, high); w.run(enforced) }},
		{"one that is bumped while it is false", "false_check", func(w *world) { bumpBeside(w, carried.TimePassed) }},
		{"the same, once another carrier has run it", "", func(w *world) { bumpBeside(w, carried.Succeeded) }},
		{"one that turns false on its way", "", func(w *world) { w.revertsAt(enforced, low, low) }},
		{"one that reverts behind another, and goes again", "", func(w *world) { again(w, 1, low, carried.Reverted) }},
		{"one that reverts at the head, and goes again", "double_effect", func(w *world) { again(w, 0, low, carried.Reverted) }},
		{"one that another makes revert", "double_effect", func(w *world) { again(w, 1, high, carried.Reverted) }},
		{"one that succeeds behind another, and goes again", "double_effect", func(w *world) { again(w, 1, high, carried.Succeeded) }},
		{"one that reverts while it is true", "untrue_reason", func(w *world) { w.revertsAt(enforced, low, high) }},

		{"a lost try in a carrier that was never sent", "", func(w *world) { w.losesTry(true, 1) }},
		{"one that is blamed on miners", "untrue_reason", func(w *world) { w.losesTry(true, 1); w.Orders[0].LostEnds[0].Reason = "unincludable" }},
		{"one that no restore has lost", "untrue_reason", func(w *world) { w.losesTry(true, 9) }},
		{"a lost plain try with no call", "untrue_reason", func(w *world) { w.losesTry(false, 1) }},
	} {
		w := newWorld()
		c.plant(w)
		if got := w.judge(); c.rule == "" && len(got) > 0 || c.rule != "" && !slices.Equal(got, []string{c.rule}) {
			t.Errorf("%s: the judge finds %v, want %q", c.name, got, c.rule)
		}
	}
}
