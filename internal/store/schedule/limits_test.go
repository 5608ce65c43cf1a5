package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAFloodLiftsTheFeeToJustUnderTheCeiling(t *testing.T) {
	for _, first := range []string{"liquidation!", "stop"} {
		r, peak := newRig(16), 0.0
		r.queue.Ceiling = 2 * baseFee
		r.submit(specs(first)[0])
		r.flood("f", 3000, order.Spec{})
		for range 15 {
			gas := min(uint64(len(r.sign()))*orderGas, blockGas)
			r.block(wire.Load{BaseFee: r.queue.market.BaseFee, OurGas: gas, GasUsed: min(gas+blockGas/4, blockGas)})
			peak = max(peak, float64(r.queue.market.BaseFee)/float64(r.queue.Ceiling))
		}
		if peak < 0.95 || peak > 0.97 {
			t.Errorf("after %s, the base fee has reached %.2f of the ceiling", first, peak)
		}
	}
}

func TestAFloodMayLiftABaseFeeThatIsFarUnderTheTipUntilThePriceHasRisenAsMuch(t *testing.T) {
	const tip = 100 * baseFee
	r := newRig(16)
	r.profile.MinTip = tip
	r.flood("f", 20_000, order.Spec{})
	for range 70 {
		gas := min(uint64(len(r.sign()))*orderGas, blockGas)
		r.block(wire.Load{BaseFee: r.queue.market.BaseFee, OurGas: gas, GasUsed: gas})
	}
	if rise := float64(r.queue.market.BaseFee+tip) / (baseFee + tip) / r.profile.MaxFeeLift; rise < 0.8 || rise > 1.25 {
		t.Errorf("the price has risen %.2f times as much as max_fee_lift allows", rise)
	}
}

func TestWhatABacklogIsForeseenToCost(t *testing.T) {
	for orders, want := range map[int]float64{150: 0, 300: 1.125, 3000: 1.125 * 1.125} {
		r := newRig(16)
		r.flood("f", orders, order.Spec{})
		r.sign()
		prices := r.queue.Prices()
		if want != 0 {
			want = want*baseFee + 2*float64(prices.Tip[order.Normal])
		}
		if prices.Foreseen != uint64(want) {
			t.Errorf("with %d orders it is %d, want %.0f", orders, prices.Foreseen, want)
		}
	}
}

func TestOrdersThatWaitForAPriceDoNotPriceThemselvesOut(t *testing.T) {
	const needs = baseFee * 9 / 10
	r := newRig(16)
	r.verdict = func(*order.Spec) *wire.Verdict {
		if r.queue.price() > needs {
			return &wire.Verdict{Needs: needs}
		}
		return nil
	}
	r.flood("f", 300, order.Spec{})
	r.sign()
	r.block(wire.Load{BaseFee: baseFee * 8 / 10, GasUsed: blockGas / 2, Bids: []wire.Bid{{Tip: baseFee, Gas: blockGas / 2}}})
	if keys := keysOf(r.sign()); len(keys) < 40 || !slices.Contains(keys, "{f}0") {
		t.Errorf("beside room for 100, it signed %v", keys)
	}
}

func TestABacklogSignsNoOrderThatExpiresBeforeTheNextBlock(t *testing.T) {
	for _, c := range []struct {
		flood  int
		life   time.Duration
		signed bool
	}{{1000, 5 * time.Second, false}, {1000, 13 * time.Second, true}, {0, 5 * time.Second, true}} {
		r := newRig(16)
		id := r.submit(order.Spec{Key: "short", ExpiresAt: r.clock.Wall.Add(c.life)})
		r.flood("f", c.flood, order.Spec{})
		if r.sign(); r.orders[id].HasSlot() != c.signed {
			t.Errorf("%+v: it is %s", c, r.orders[id].State)
		}
	}
}

func TestALaneIsKeptWhenPlacesRunOutBeforeGas(t *testing.T) {
	r := newRig(4)
	r.flood("f", 4*laneRoom, order.Spec{GasLimit: 100_000})
	r.sign()
	r.submit(specs("liquidation!")[0])
	if later := r.sign(); len(later) != 1 || later[0].Nonce != 0 {
		t.Fatalf("%v were signed, and not first in their lanes", keysOf(later))
	}
}

func TestOtherTagsPassAFloodInALaneOfTheirOwn(t *testing.T) {
	r := newRig(16)
	r.flood("f", 1000, order.Spec{})
	r.sign()
	r.submit(order.Spec{Key: "{a}stop"})
	r.pass(r.limits.BatchInterval)
	r.HandOut(r.queue, r.clock)
	if len(r.handed) != 1 || r.queue.lane(r.handed[0].Lane.Signer).state.Unmined() != 0 || !r.handed[0].Items[0].Ahead {
		t.Fatalf("the lanes were handed %+v", r.handed)
	}
}

func TestNoOrderWaitsForThatLaneWhileItHasNoRoom(t *testing.T) {
	r := newRig(16)
	r.flood("f", 1000, order.Spec{})
	r.sign()
	r.Ready(r.queue.express, &wire.Ready{Health: wire.Healthy}, r.clock)
	stop := r.submit(order.Spec{Key: "{a}stop"})
	if r.sign(); !r.orders[stop].HasSlot() {
		t.Errorf("it is %s", r.orders[stop].State)
	}
}

func TestAnUrgentOrderDoesNotJoinOneThatABlockLeftOut(t *testing.T) {
	r := newRig(8)
	r.flood("f", 1000, order.Spec{})
	r.sign()
	r.shunned = r.queue.reserved.state.ID.Signer
	r.submit(order.Spec{Key: "shunned", Priority: order.Urgent, Signer: &r.shunned})
	r.sign()
	r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas, OurGas: blockGas})
	r.sign()
	next := r.submit(specs("sound!")[0])
	if r.sign(); !r.orders[next].HasSlot() || r.orders[next].Signer == r.shunned {
		t.Errorf("it is %s, with %s", r.orders[next].State, r.orders[next].Signer)
	}
}
