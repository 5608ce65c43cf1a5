package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// full fills every block but those listed with gas at one price. A call of the test's world offers 110.
func full(price uint64, but ...uint64) func(*history.Block) {
	return func(b *history.Block) {
		if len(but) == 0 || b.Number != but[0] {
			b.GasUsed, b.Txs = b.GasLimit, []history.Receipt{{Outside: true, Price: price}}
		}
	}
}

func baseFee(wei uint64) func(*history.Block) { return func(b *history.Block) { b.BaseFee = wei } }

func TestACallIsGivenUpOnlyForACause(t *testing.T) {
	for _, c := range []struct {
		name           string
		blocks         func(*history.Block)
		feeCap, maxFee uint64 // for each gas
		noopIn         uint64
		reason         string
		excused        bool
	}{
		{"blocks with room shun it", nil, 200, 0, 100, "unincludable", true},
		{"full blocks take cheaper gas", full(105), 200, 0, 100, "unincludable", true},
		{"its own max_fee prices it out", baseFee(300), 200, 200, 100, "fee_limit", true},
		{"it is outbid with its cap at the ceiling", full(150), defaultCeiling, 0, 100, "fee_limit", true},

		{"the minute is not at stake", nil, 200, 0, 40, "unincludable", false},
		{"its own max_fee prices it out for a moment", baseFee(300), 200, 200, 14, "fee_limit", false},
		{"it is outbid, and never bumped", full(150), 200, 0, 100, "unincludable", false},
		{"it is outbid, and one block skips it", full(150, 50), 200, 0, 100, "fee_limit", false},
		{"the fee passes its cap, and it is never bumped", baseFee(300), 200, 0, 100, "fee_limit", false},
		{"the ceiling prices out every call", baseFee(2 * defaultCeiling), defaultCeiling, 0, 100, "fee_limit", false},
		{"no policy forbids it", nil, 200, 0, 100, "policy", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := &world{change: c.blocks}
			o := w.accept("k", 2, func(q *client.Request) { q.MaxFee = client.Int(int64(c.maxFee * perps.OrderGas)) })
			w.sign(o, original, 2).FeeCap = c.feeCap
			w.sign(o, noop, c.noopIn)
			o.mine(c.noopIn+1, client.Failed, c.reason)
			if report := must.Get(Check(w.record(t))); report.OK() != c.excused || report.Violations != report.ByRule[falseReason.name] {
				t.Errorf("excused should be %t:\n%s", c.excused, report)
			}
		})
	}
}

func TestALineBehindAStuckNonceMayGoWithIt(t *testing.T) {
	w := new(world)
	first, second := w.accept("first", 2), w.accept("second", 90)
	w.sign(first, original, 2)
	w.sign(second, original, 90)
	for _, o := range []*fakeOrder{first, second} {
		w.sign(o, noop, 100)
		o.mine(101, client.Failed, "unincludable")
	}
	if report := must.Get(Check(w.record(t))); !report.OK() {
		t.Error(report)
	}
}
