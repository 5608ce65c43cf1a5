package soak

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func memberOf(o *Order) contracts.Member {
	return contracts.Member{Ticket: contracts.Ticket{Series: 1, Number: uint32(o.N)}, Call: contracts.Call{To: o.to(), Data: o.call()}}
}

// carry journals and sends a carrier of one member at the next nonce. It is mined in the next block.
func (w *world) carry(m contracts.Member, second int, outcome carried.Outcome) {
	w.carryBehind(0, m, second, outcome)
}

// carryBehind is carry, with so many members ahead that are none of the run's orders.
func (w *world) carryBehind(ahead int, m contracts.Member, second int, outcome carried.Outcome) {
	data := must.Get((&contracts.Carrier{Members: append(make([]contracts.Member, ahead), m)}).Encode())
	tx := history.Tx{Hash: hashOf(len(w.arrivals)), From: sender, Nonce: uint64(len(w.arrivals)), To: common.Address{0x9d}, Raw: data, DataLen: len(data)}
	w.arrivals = append(w.arrivals, history.Arrival{Tx: tx, At: at(second)})
	w.Journal[shortHash(tx.Hash)] = Attempt{"original", shortHash(hashOf(second)), at(second)}
	record := history.Log{Address: tx.To, Data: (&carried.Record{Outcome: outcome}).AppendTo(nil)}
	w.mined[second+1] = append(w.mined[second+1], history.Receipt{Tx: tx, Succeeded: true, Logs: slices.Repeat([]history.Log{record}, ahead+1)})
}

func TestMembersOfCarriers(t *testing.T) {
	retry := func(w *world, first carried.Outcome, series uint64) {
		m := memberOf(w.order(plain, End{Reason: "precondition_failed", Rearmed: true, Seen: at(6)}, End{Try: 1, Seen: at(12)}))
		w.carry(m, 5, first)
		m.Ticket.Series = series
		w.carry(m, 6, carried.Succeeded)
	}
	for broken, play := range map[string]func(*world){
		"":              func(w *world) { retry(w, carried.ConditionFalse, 1) },
		"second_nonce":  func(w *world) { retry(w, carried.ConditionFalse, 2) },
		"double_effect": func(w *world) { retry(w, carried.Succeeded, 1) },
		"confirmed_without_effect": func(w *world) {
			w.carry(memberOf(w.order(plain, ended("", 12))), 5, carried.TimePassed)
		},
		"shared_ticket": func(w *world) {
			a, b := memberOf(w.order(plain, ended("", 12))), memberOf(w.order(plain, ended("", 12)))
			b.Ticket = a.Ticket
			w.carry(a, 5, carried.Succeeded)
			w.carry(b, 5, carried.Succeeded)
		},
		"false_condition": func(w *world) {
			w.move(6, high, low)
			w.carry(memberOf(w.order(gated, ended("", 12))), 5, carried.Succeeded)
		},
		"ended_before_final": func(w *world) {
			w.move(6, high, low)
			w.carry(memberOf(w.order(gated, End{Try: 1, Reason: "precondition_failed", Seen: at(7)})), 5, carried.ConditionFalse)
		},
	} {
		w := newWorld()
		play(w)
		if got := w.judge(); !slices.Equal(got, slices.DeleteFunc([]string{broken}, func(rule string) bool { return rule == "" })) {
			t.Errorf("the broken rules are %q, and should be %q", got, broken)
		}
	}
}
