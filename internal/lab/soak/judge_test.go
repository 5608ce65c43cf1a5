package soak

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// world is a made-up run on a chain whose block n is made in second n, and is final two blocks later.
type world struct {
	Record
	chain    Chain
	arrivals []history.Arrival
	mined    map[int][]history.Receipt
	full     bool
	// baseFee, if set, gives each block's.
	baseFee func(block int) uint64
	// orphaned are the transactions of blocks that a reorg replaced at once.
	orphaned map[int][]history.Receipt
}

const worldBlocks = 120

var sender = common.Address{1}

func at(second int) int64 { return time.Unix(1_800_000_000+int64(second), 0).UnixNano() }

func hashOf(n int) (h common.Hash) {
	binary.BigEndian.PutUint64(h[:], uint64(n+2))
	return h
}

func newWorld() *world {
	w := &world{chain: Chain{ID: roomyChains[0], FinalityDepth: 2, Ceiling: 1, MaxHeadAge: 3 * time.Second}, mined: map[int][]history.Receipt{}}
	w.Journal, w.Trading, w.Closed = map[uint64]Attempt{}, Span{at(0), at(20)}, at(110)
	return w
}

func (w *world) order(k kind, ends ...End) *Order {
	o := &Order{N: len(w.Orders), Kind: k, ChainID: w.chain.ID, Modern: true, Hooked: true, Born: at(1), Accepted: at(1), Ends: ends}
	w.Orders = append(w.Orders, o)
	return o
}

// sign journals and sends an order's call, or a no-op, checked on the head. It is mined in a block, unless that is 0.
func (w *world) sign(o *Order, nonce uint64, second, minedIn int) uint64 {
	tx, kind := history.Tx{Hash: hashOf(len(w.arrivals)), From: sender, Nonce: nonce, To: perps.Address}, "noop"
	if o != nil {
		if tx.To, tx.Raw, kind = o.to(), o.call(), "original"; o.Kind == pulled {
			w.Served = append(w.Served, at(second))
			tx.Raw = append(tx.Raw, perps.Update{Market: traded, Price: uint64(len(w.Served))}.Signed()...)
		}
		tx.DataLen = len(tx.Raw)
	}
	w.arrivals = append(w.arrivals, history.Arrival{Tx: tx, At: at(second)})
	w.Journal[shortHash(tx.Hash)] = Attempt{kind, shortHash(hashOf(second)), at(second)}
	if minedIn != 0 {
		w.mined[minedIn] = append(w.mined[minedIn], history.Receipt{Tx: tx, Succeeded: true, GasUsed: heavyGas})
	}
	return shortHash(tx.Hash)
}

// run is an order that rightly confirms.
func (w *world) run(k kind) *Order {
	o := w.order(k, ended("", 12))
	w.sign(o, uint64(o.N), 5, 6)
	return o
}

// keep takes the newest transaction away from the chain, so that only the journal has it.
func (w *world) keep() {
	last := &w.arrivals[len(w.arrivals)-1]
	w.Unmined, last.Verdict = map[uint64][]history.Tx{w.chain.ID: {last.Tx}}, history.Outside
}

// outlive has a call with a price wait unsent, and get a no-op. The nonce before it is mined in some block.
func (w *world) outlive(block int) {
	w.sign(w.order(plain, ended("", 30)), 0, 5, block)
	o := w.order(pulled, ended("simulation_reverted", 30))
	o.Modern = false
	w.sign(o, 1, 5, 0)
	w.keep()
	w.sign(nil, 1, 12, 13)
}

// outwait has a call with a price block its lane until some second. An earlier call of its tag is mined in some block.
func (w *world) outwait(second, block int) {
	o := w.replaced(pulled, "delayed", second)
	o.Ends[0].Rearmed, o.CancelSent = true, at(55)
	o.Ends = append(o.Ends, End{Try: 1, Reason: "cancelled", Seen: at(56)})
	w.sign(w.order(plain, ended("", 50)), 7, 4, block)
	w.Faults = nil
}

// lapse has a blocked stop's call become its lane's first in one block, revert from another on, and get a no-op in some second.
func (w *world) lapse(first, reverts, second int) {
	w.move(2, low, high)
	w.move(reverts, high, high)
	w.sign(w.order(plain, ended("", 50)), 0, 5, first)
	o := w.order(blocked, End{Reason: "delayed", Rearmed: true, Seen: at(second + 5)}, End{Try: 1, Reason: "cancelled", Seen: at(56)})
	o.CancelSent = at(55)
	w.sign(o, 1, 5, 0)
	w.sign(nil, 1, second, second+1)
}

func (w *world) move(block int, wavePrice, guardPrice uint64) {
	data := perps.SetPrices(wave, []uint64{wavePrice, guardPrice})
	w.mined[block] = append(w.mined[block], history.Receipt{Tx: history.Tx{Raw: data, DataLen: len(data)}, Succeeded: true})
}

func ended(reason string, second int) End { return End{Reason: reason, Seen: at(second)} }

func (w *world) judge() []string {
	log := newChainLog(w.chain, w.Orders)
	for i := range w.arrivals {
		_ = log.addArrival(&w.arrivals[i])
	}
	log.addUnsent(&w.Record)
	for n := range worldBlocks {
		header := history.Header{Number: uint64(n), Hash: hashOf(n), Parent: hashOf(n - 1), Time: at(n), GasLimit: 1e7}
		if w.baseFee != nil {
			header.BaseFee = w.baseFee(n)
		}
		if w.full {
			header.GasUsed = header.GasLimit
		}
		if orphan := header; w.orphaned[n] != nil {
			orphan.Hash = hashOf(worldBlocks + n)
			_ = log.addBlock(&history.Block{Header: orphan, Txs: w.orphaned[n]})
		}
		_ = log.addBlock(&history.Block{Header: header, Txs: w.mined[n]})
	}
	return slices.Sorted(maps.Keys(judge(&w.Record, []*chainLog{log}).broken))
}

// replaced is an order whose call gave way to a no-op in some second, while miners shunned it.
func (w *world) replaced(k kind, reason string, second int) *Order {
	o := w.order(k, ended(reason, second+5))
	o.Modern = false // It is from before the upgrade.
	w.Faults = append(w.Faults, Fault{Span: Span{at(4), at(60)}, Shunned: sender})
	w.sign(o, 0, 5, 0)
	w.sign(nil, 0, second, second+1)
	return o
}

// shunnedFrom has miners begin to ignore a call, which was signed in second 5, in a later one. It gets its no-op in a third.
func (w *world) shunnedFrom(second, noop int) {
	w.replaced(plain, "unincludable", noop).Ends[0].Try = 3 // Its last.
	w.Faults[0].From = at(second)
}

// wick has a stop get a no-op in second 10. Its trigger turns false in one second, and the upgrade ends in another.
func (w *world) wick(falseAt, upgraded int) {
	w.move(2, low, high)
	w.move(falseAt, high, high)
	w.replaced(stop, "precondition_failed", 10)
	w.Faults = []Fault{{Span: Span{at(1), at(upgraded)}, Name: upgrading}}
}

// behindShunned has the call behind those that miners ignore get a no-op in some second.
func (w *world) behindShunned(second int) {
	w.replaced(plain, "unincludable", 30).Ends[0].Try = 3 // Its last.
	w.sign(w.order(plain, ended("unincludable", 70)), shunnedCalls, 5, 0)
	w.sign(nil, shunnedCalls, second, second+1)
}

func (w *world) rearmed() *Order { return w.triedAgainAt(40) }

func (w *world) triedAgainAt(second int) *Order {
	w.move(2, low, high)
	o := w.replaced(stop, "unincludable", 30)
	o.Modern, o.Ends[0].Rearmed = true, true
	o.Ends = append(o.Ends, End{Try: 1, Seen: at(50)})
	w.sign(o, 1, second, 41)
	return o
}

// nonceTaken is a stop that is rearmed after a no-op which the stores had lost.
func (w *world) nonceTaken() {
	o := w.rearmed()
	o.Replayed, o.Ends[0].Reason = true, "nonce_taken"
}

// pair makes an order, and then the one that it is after.
func (w *world) pair(end, prerequisiteEnd string) (o, prerequisite *Order) {
	return w.order(chained, ended(end, 20)), w.order(chained, ended(prerequisiteEnd, 20))
}

// strand has an order run behind the no-op of its prerequisite, which a reorg undid. That came in second 9, and its own in another.
func (w *world) strand(ownNoop int, says bool) {
	w.move(8, high, low)
	o, prerequisite := w.pair("", "precondition_failed")
	o.Modern, o.Ends[0].OutOfTurn = false, says // Only the last release signs before finality.
	w.sign(prerequisite, 0, 5, 6)
	w.orphaned, w.mined[6] = map[int][]history.Receipt{6: w.mined[6]}, nil
	w.sign(nil, 0, 9, 11)
	call := w.sign(o, 1, 6, 11)
	w.Journal[call] = Attempt{"original", shortHash(hashOf(worldBlocks + 6)), at(6)}
	w.sign(nil, 1, ownNoop, 0)
}

// follow has a prerequisite mined in block 6, and the order after it signed in some second.
func (w *world) follow(second int) {
	o, prerequisite := w.pair("", "")
	w.sign(prerequisite, 0, 5, 6)
	w.sign(o, 1, second, 9)
}

func (w *world) revert(block int) {
	w.sign(w.order(pulled, ended("reverted", 20)), 0, 5, block)
	w.mined[block][0].Succeeded = false
}

func TestTheJudgeFindsEachPlantedViolationAndNothingElse(t *testing.T) {
	late := func(w *world, k kind, signed, mined int) {
		o := w.order(k, ended("", 100))
		w.sign(o, uint64(o.N), signed, mined)
	}
	for _, c := range []struct {
		name, rule string
		plant      func(*world)
	}{
		{"a sound order", "", func(w *world) { w.run(plain) }},
		{"a sound stop", "", func(w *world) { w.move(2, low, high); w.run(stop) }},
		{"a sound second try", "", func(w *world) { w.rearmed() }},
		{"a long gap on a full chain", "long_gap", func(w *world) { w.full = true; late(w, plain, 5, 90) }},
		{"a long wait under a halt", "", func(w *world) { w.Faults = []Fault{{Span: Span{at(5), at(50)}, Blocking: true}}; late(w, plain, 5, 90) }},
		{"two effects", "double_effect", func(w *world) { w.sign(w.run(plain), 1, 5, 7) }},
		{"two tries both run", "double_effect", func(w *world) { w.sign(w.rearmed(), 2, 42, 43) }},
		{"a second nonce", "second_nonce", func(w *world) { w.sign(w.run(plain), 1, 5, 0) }},
		{"two calls", "two_calls", func(w *world) { w.run(plain); w.sign(w.order(timed, ended("expired", 12)), 0, 5, 0) }},
		{"an altered call", "wrong_call", func(w *world) { w.run(plain); w.arrivals[0].Raw[10]++ }},
		{"not journaled", "not_journaled", func(w *world) { w.run(plain); clear(w.Journal) }},
		{"sent before it is journaled", "wrong_journal", func(w *world) { w.run(plain); w.arrivals[0].At = at(4) }},
		{"lost", "lost", func(w *world) { w.order(plain).Missing = true }},
		{"never ended", "never_ended", func(w *world) { w.order(plain) }},
		{"two ends", "end_changed", func(w *world) { w.order(timed, ended("expired", 9), ended("cancelled", 9)).CancelSent = at(2) }},
		{"refused, and run", "refused_yet_saved", func(w *world) { w.run(plain).Refused = true }},
		{"cancelled, and run", "ran_after_cancel", func(w *world) { w.run(plain).Never = at(3) }},
		{"both of a pair", "oco_broken", func(w *world) { w.run(paired); w.run(paired) }},
		{"confirmed for nothing", "confirmed_without_effect", func(w *world) { w.order(plain, ended("", 9)) }},
		{"confirmed early", "ended_before_final", func(w *world) { w.run(plain).Ends[0].Seen = at(7) }},
		{"failed, and run", "failed_with_effect", func(w *world) { w.run(timed).Ends[0].Reason = "expired" }},
		{"failed before a restore, and run", "failed_with_effect", func(w *world) { w.run(timed).LostEnds = []End{ended("expired", 9)} }},
		{"expired early", "untrue_reason", func(w *world) { w.order(timed, ended("expired", 5)) }},
		{"cancelled by nobody", "untrue_reason", func(w *world) { w.order(plain, ended("cancelled", 5)) }},
		{"a precondition that held", "untrue_reason", func(w *world) { w.order(gated, ended("precondition_failed", 5)) }},
		{"destroyed for price", "untrue_reason", func(w *world) { w.replaced(plain, "fee_limit", 30) }},
		{"a fired stop that is given up for no cause", "untrue_reason", func(w *world) {
			w.move(2, low, high)
			w.move(8, high, low)
			w.replaced(stop, "unincludable", 30)
			w.Faults = nil
		}},
		{"a wick that cancels a stop during the upgrade", "untrue_reason", func(w *world) { w.wick(8, 20) }},
		{"a wick that cancels a stop after the upgrade", "untrue_reason", func(w *world) { w.wick(8, 9) }},
		{"a stop that is cancelled while its trigger holds", "untrue_reason", func(w *world) { w.wick(15, 20) }},
		{"a call that is shunned from 8 s after its signature", "", func(w *world) { w.shunnedFrom(13, 30) }},
		{"and is given up early", "untrue_reason", func(w *world) { w.shunnedFrom(13, 27) }},
		{"one that is shunned for less than a turn", "untrue_reason", func(w *world) { w.shunnedFrom(26, 30) }},
		{"given up early", "untrue_reason", func(w *world) { w.replaced(plain, "unincludable", 10) }},
		{"ended unsigned by a policy", "untrue_reason", func(w *world) {
			w.Faults = []Fault{{Span: Span{at(0), at(9)}, Forbids: true}}
			w.order(plain, ended("policy", 5))
		}},
		{"signed against the policy", "against_policy", func(w *world) { w.Faults = []Fault{{Span: Span{at(-9), at(9)}, Forbids: true}}; w.run(plain) }},
		{"a try after a lost no-op", "", func(w *world) { w.nonceTaken() }},
		{"a try though no no-op took the nonce", "wrong_rearm", func(w *world) { w.nonceTaken(); w.mined[31] = nil }},
		{"a try past its rearm", "wrong_rearm", func(w *world) { ends := w.rearmed().Ends; ends[0].Try, ends[1].Try = 2, 3 }},
		{"a try before the last is final", "second_nonce", func(w *world) { w.triedAgainAt(31) }},
		{"no second try", "not_tried_again", func(w *world) { w.replaced(plain, "unincludable", 30).Modern = true }},
		{"nor before the upgrade", "not_tried_again", func(w *world) { w.replaced(plain, "unincludable", 30) }},
		{"a call that no miner shunned is blamed before it", "untrue_reason", func(w *world) { w.replaced(plain, "unincludable", 55).Ends[0].Try, w.Faults = 3, nil }},
		{"a false precondition", "false_check", func(w *world) { w.move(2, high, low); w.run(gated) }},
		{"a false trigger", "false_check", func(w *world) { w.run(stop) }},
		{"a call that reverts", "false_check", func(w *world) { w.run(unsound) }},
		{"an old check", "stale_check", func(w *world) {
			w.Journal[w.sign(w.order(plain, ended("", 30)), 0, 20, 21)] = Attempt{"original", shortHash(hashOf(5)), at(20)}
		}},
		{"signed early", "outside_its_time", func(w *world) { late(w, timed, 2, 3) }},
		{"signed late", "outside_its_time", func(w *world) { late(w, timed, 8, 9) }},
		{"a long gap", "long_gap", func(w *world) { late(w, plain, 5, 70) }},
		{"a standstill", "standstill", func(w *world) { w.Trading.To = at(60); late(w, plain, 50, 51) }},
		{"an urgent order behind the flood", "urgent_passed", func(w *world) { late(w, flood, 8, 9); late(w, urgent, 15, 16) }},
		{"a sound order after another", "", func(w *world) { w.follow(8) }},
		{"signed before its prerequisite is final", "false_check", func(w *world) { w.follow(7) }},
		{"as the last release may", "", func(w *world) { w.follow(6); w.Orders[0].Modern = false }},
		{"checked before its prerequisite ran", "false_check", func(w *world) { w.follow(5) }},
		{"mined ahead of its prerequisite", "out_of_turn", func(w *world) {
			o, prerequisite := w.pair("", "")
			w.sign(o, 0, 5, 6)
			w.sign(prerequisite, 1, 5, 6)
			clear(w.Journal)
			w.Lost = Span{at(0), at(9)}
		}},
		{"miners prefer its call to its no-op", "", func(w *world) { w.strand(8, true) }},
		{"and it does not say so", "out_of_turn", func(w *world) { w.strand(8, false) }},
		{"its no-op comes after its prerequisite's", "out_of_turn", func(w *world) { w.strand(10, true) }},
		{"its no-op was refused", "out_of_turn", func(w *world) { w.strand(8, true); w.arrivals[len(w.arrivals)-1].Verdict = history.Refused }},
		{"it says so wrongly", "out_of_turn", func(w *world) { w.follow(8); w.Orders[0].Ends[0].OutOfTurn = true }},
		{"a prerequisite that failed", "", func(w *world) { w.move(2, high, low); w.pair("dependency_failed", "precondition_failed") }},
		{"a prerequisite that did not fail", "untrue_reason", func(w *world) { _, first := w.pair("dependency_failed", ""); w.sign(first, 0, 5, 6) }},
		{"a sound price", "", func(w *world) { w.run(pulled) }},
		{"an old price", "stale_price", func(w *world) { w.run(pulled); w.Served[0] = at(4) }},
		{"a price that was never served", "stale_price", func(w *world) { w.run(pulled); w.Served = nil }},
		{"bytes that were not asked for", "wrong_call", func(w *world) { w.run(pulled).Kind = plain; w.arrivals[0].To = perps.Address }},
		{"a bump with a new price", "two_calls", func(w *world) { w.sign(w.run(pulled), 0, 5, 0) }},
		{"a price that was mined late", "", func(w *world) { w.revert(12) }},
		{"a fresh price that reverted", "untrue_reason", func(w *world) { w.revert(6) }},
		{"a price that grew old", "", func(w *world) { w.replaced(pulled, "simulation_reverted", 12) }},
		{"a fresh price that is given up", "untrue_reason", func(w *world) { w.replaced(pulled, "simulation_reverted", 6) }},
		{"an old price that waits for its tag", "", func(w *world) { w.outwait(30, 30) }},
		{"and is blamed for that", "untrue_reason", func(w *world) {
			w.outwait(30, 30)
			w.Orders[0].Modern, w.Orders[0].Ends[0].Reason = true, "unincludable"
		}},
		{"an old price whose tag has nothing unmined", "", func(w *world) { w.outwait(30, 6) }},
		{"a fresh price that is called delayed", "untrue_reason", func(w *world) { w.outwait(6, 30) }},
		{"a stop whose check has just failed as its time runs out", "", func(w *world) { w.lapse(22, 24, 30) }},
		{"one that could have been mined before", "untrue_reason", func(w *world) { w.lapse(20, 25, 30) }},
		{"one whose check has long failed", "untrue_reason", func(w *world) { w.lapse(20, 20, 30) }},
		{"but that has only just come to stand first", "", func(w *world) { w.lapse(24, 20, 30) }},
		{"one whose check still passes", "untrue_reason", func(w *world) { w.lapse(29, 31, 30) }},
		{"one whose time has not run out", "untrue_reason", func(w *world) { w.lapse(14, 15, 20) }},
		{"an old price that counts against its order", "untrue_reason", func(w *world) { w.replaced(pulled, "simulation_reverted", 12).Modern = true }},
		{"a price that grew old behind a gap", "", func(w *world) { w.outlive(11) }},
		{"a price that grew old because its call was not sent", "untrue_reason", func(w *world) { w.outlive(6) }},
		{"a false check of a call that was never sent", "false_check", func(w *world) {
			w.move(2, high, low)
			w.sign(w.order(gated, ended("precondition_failed", 12)), 0, 5, 0)
			w.keep()
		}},
		{"a second nonce that was never sent", "second_nonce", func(w *world) { w.sign(w.run(plain), 1, 5, 0); w.keep() }},
		{"a call ahead of shunned ones", "untrue_reason", func(w *world) { w.replaced(plain, "unincludable", 30); w.Faults[0].Nonce = 7 }},
		{"a call behind shunned ones, with time to try it", "untrue_reason", func(w *world) { w.behindShunned(30) }},
		{"a call behind shunned ones, late in the 60 s", "untrue_reason", func(w *world) { w.behindShunned(55) }},
		{"given up early under a policy", "untrue_reason", func(w *world) { w.replaced(plain, "policy", 10); w.Faults[0].Forbids = true }},
		{"ended after its time was up", "never_ended", func(w *world) { w.run(plain).Overdue = true }},
		{"a no-op that is not journaled", "not_journaled", func(w *world) { w.sign(nil, 0, 109, 0); clear(w.Journal) }},
		{"a no-op after the journals were read", "", func(w *world) { w.sign(nil, 0, 111, 0); clear(w.Journal) }},
		{"no webhook", "no_webhook", func(w *world) { w.run(plain).Hooked = false }},
		{"a webhook that a restore lost", "", func(w *world) {
			w.run(plain).Hooked, w.Lost, w.HooksLost = false, Span{at(9), at(15)}, []Loss{{0, at(14)}}
		}},
		{"a loss that is not told", "no_webhook", func(w *world) { w.run(plain).Hooked, w.Lost = false, Span{at(9), at(15)} }},
		{"two losses of one shard", "webhooks_lost", func(w *world) { w.Lost, w.HooksLost = Span{at(9), at(15)}, []Loss{{0, at(14)}, {0, at(16)}} }},
		{"a loss of no shard", "webhooks_lost", func(w *world) { w.Lost, w.HooksLost = Span{at(9), at(15)}, []Loss{{0, at(14)}, {1, at(16)}} }},
		{"a loss with no restore", "webhooks_lost", func(w *world) { w.HooksLost = []Loss{{0, at(14)}} }},
		{"a crash", "finding", func(w *world) { w.Findings = []string{"store-1 ended"} }},
	} {
		w := newWorld()
		c.plant(w)
		if got := w.judge(); c.rule == "" && len(got) > 0 || c.rule != "" && !slices.Equal(got, []string{c.rule}) {
			t.Errorf("%s: the judge finds %v, want %q", c.name, got, c.rule)
		}
	}
}
