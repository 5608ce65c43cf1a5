package load

import (
	"maps"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// book is some resting stops, on a chain with the venue and no cluster.
type book struct {
	*testing.T
	*Generator
	control *simchain.Control
	eth     *ethclient.Client
}

func newBook(t *testing.T, config Config) *book {
	chain := must.Get(simchain.Start(simchain.Default(9001), t.TempDir()))
	t.Cleanup(func() { must.Do(t, chain.Close()) })
	config.Chains, config.Venue = []uint64{9001}, true
	b := &book{t, must.Get(New(config, nil, nil)), chain.Control(), must.Get(ethclient.Dial(chain.URLs()[0]))}
	t.Cleanup(b.eth.Close)
	return b
}

func (b *book) mine(calls ...[]byte) {
	for _, call := range calls {
		must.Get(b.control.MineOutside(b.Context(), simchain.Outside{To: perps.Address, Data: call}))
	}
}

func (b *book) holds(c client.Condition) bool {
	word := must.Get(b.eth.CallContract(b.Context(), ethereum.CallMsg{To: &c.To, Data: c.Data}, nil))
	order := big.NewInt(new(big.Int).SetBytes(word[24:]).Int64()).Cmp(c.Value.Big())
	return map[client.Op]bool{client.Lt: order < 0, client.Lte: order <= 0, client.Gte: order >= 0}[c.Op]
}

// want counts the stops by their kind and by the first thing that keeps each from trading.
func (b *book) want(when string, want map[string]int) {
	got := map[string]int{}
	for n := range b.rested {
		order, state := b.resting(n), "runs"
		if !b.holds(*order.Trigger) {
			state = "rests"
		} else if !b.holds(order.Preconditions[0]) || !b.holds(order.Preconditions[1]) {
			state = "false"
		} else if _, err := b.eth.CallContract(b.Context(), ethereum.CallMsg{To: &order.To, Data: order.Data}, nil); err != nil {
			state = "reverts"
		}
		got[string(KindOf(order.Key))+" "+state]++
	}
	if !maps.Equal(got, want) {
		b.Errorf("%s: got %v, want %v", when, got, want)
	}
}

func TestStaleStopsFireAndRunOnlyOnceTheirPriceIsBack(t *testing.T) {
	b := newBook(t, Config{})
	b.rested, b.resting = 400, b.staleStop
	b.mine(Boom())
	b.want("at first", map[string]int{"closed rests": 200, "gapped rests": 196, "bounded rests": 2, "limited rests": 2})
	for _, fall := range [][]byte{Rebound(), Crash()} {
		b.mine(fall)
		b.want("after a fall", map[string]int{"closed false": 200, "gapped false": 98, "gapped reverts": 98, "bounded false": 2, "limited reverts": 2})
	}
	b.mine(Comeback(Bounded))
	b.want("for the bounded", map[string]int{"closed false": 200, "gapped false": 98, "gapped reverts": 98, "bounded runs": 2, "limited reverts": 2})
	b.mine(Comeback(Limited))
	b.want("for the limited", map[string]int{"closed false": 200, "gapped false": 98, "gapped reverts": 98, "bounded runs": 2, "limited runs": 2})
}

func TestTheRivalSpoilsOnlyTheContestedStops(t *testing.T) {
	b := newBook(t, Config{Churned: true})
	b.rested, b.resting = 200, func(n int) *client.Request { return b.stop(n, 200) }
	b.mine(Crash())
	b.want("after the crash", map[string]int{"near runs": 163, "contested runs": 25, "withdrawn runs": 2, "revised runs": 10})
	trades := b.RivalTrades()
	first := must.Get(b.control.MineOutside(t.Context(), simchain.Outside{To: perps.Address, Data: trades[0]}))
	if used := must.Get(b.eth.TransactionReceipt(t.Context(), first)).GasUsed; used < RivalGas || used > RivalGas+RivalGas/20 {
		t.Errorf("the rival's call used %d gas", used)
	}
	b.mine(append(trades[1:], Rebound())...)
	b.want("in a rebound", map[string]int{"near rests": 163, "contested rests": 25, "withdrawn rests": 2, "revised rests": 10})
	b.mine(Crash())
	b.want("after the rival", map[string]int{"near runs": 163, "contested false": 25, "withdrawn runs": 2, "revised runs": 10})
}
