package lane

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestFirstFees(t *testing.T) {
	market := prices{base: 100, tip: 10, headroom: 200}
	for name, c := range map[string]struct {
		ceiling uint64
		want    order.Fees
		ok      bool
	}{
		"generous":                    {1_000_000, order.Fees{Tip: 15, Cap: 20_015}, true},
		"leaves room for replacement": {10_000, order.Fees{Tip: 15, Cap: 5_000}, true},
		"next blocks come first":      {300, order.Fees{Tip: 15, Cap: 215}, true},
		"just enough":                 {110, order.Fees{Tip: 15, Cap: 110}, true},
		"waits":                       {109, order.Fees{}, false},
	} {
		if got, ok := market.first(0, c.ceiling); ok != c.ok || ok && got != c.want {
			t.Errorf("%s: got %+v, %v", name, got, ok)
		}
	}
}

func TestReplacementsAlwaysReplace(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	price := func() uint64 { return random.Uint64() >> (20 + random.IntN(45)) }
	allowed := 0
	for range 100_000 {
		last := order.Fees{Tip: price()}
		last.Cap = last.Tip + price()
		market, ceiling := prices{base: price(), tip: price(), headroom: 200}, price()
		fees, ok := market.replace(last, 21_000, ceiling, random.IntN(2) == 0)
		if !ok {
			continue
		}
		allowed++
		outbids := fees.Tip > last.Tip && fees.Tip*10 >= last.Tip*11 && fees.Cap > last.Cap && fees.Cap*10 >= last.Cap*11
		if !outbids || fees.Cap > ceiling || fees.Tip > fees.Cap || fees.Tip < market.tip || fees.Cap < market.base+market.tip {
			t.Fatalf("%+v after %+v at %+v under %d", fees, last, market, ceiling)
		}
	}
	if allowed < 10_000 {
		t.Fatalf("only %d replacements were allowed", allowed)
	}
}

func TestAbsurdPricesDoNotWrap(t *testing.T) {
	if fees, ok := (prices{base: math.MaxUint64 - 1, tip: 5, headroom: 200}).first(21_000, 1e12); ok {
		t.Fatalf("offered %+v", fees)
	}
}
