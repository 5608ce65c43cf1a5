package load

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

const (
	maxSize = 10
	// positionLimit is beyond any position that a run can build.
	positionLimit = 1 << 40
)

// popularity draws ranks by Zipf's law: the nth is 1/n as busy as the first. It holds cumulative weights.
type popularity []float64

func newPopularity(n int) popularity {
	p := make(popularity, n)
	var sum float64
	for i := range p {
		sum += 1 / float64(i+1)
		p[i] = sum
	}
	return p
}

func (p popularity) draw(random *rand.Rand) uint64 {
	return uint64(sort.SearchFloat64s(p, random.Float64()*p[len(p)-1]))
}

// Exchange makes up orders. An order depends only on the seed and its number.
type Exchange struct {
	config           Config
	kinds            []Kind
	traders, markets popularity
}

// NewExchange returns the source of a load's orders.
func NewExchange(config Config) (*Exchange, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	markets := Markets
	if config.Pools {
		markets = perps.Pools
	}
	if config.OneMarket {
		markets = 1
	}
	return &Exchange{
		config: config, kinds: slices.Sorted(maps.Keys(config.Mix)),
		traders: newPopularity(config.Traders), markets: newPopularity(markets),
	}, nil
}

// Order returns the order of the nth arrival, before any story changes it.
func (e *Exchange) Order(n uint64) *client.Request { return e.draw(n).order() }

// ticket is one arrival: who trades what, where and how.
type ticket struct {
	*rand.Rand
	config                  *Config
	kind                    Kind
	estimated               bool
	seed, number            uint64
	chainID, trader, market uint64
}

func (e *Exchange) draw(n uint64) *ticket {
	// PCG's first outputs for consecutive seeds are alike unless the seeds are spread first.
	const spread = 0x9e3779b97f4a7c15
	t := &ticket{Rand: rand.New(rand.NewPCG(e.config.Seed, n*spread)), kind: Plain, seed: e.config.Seed, number: n, config: &e.config}
	t.chainID = e.config.Chains[n%uint64(len(e.config.Chains))]
	t.trader, t.market = e.traders.draw(t.Rand), e.markets.draw(t.Rand)
	if e.config.Venue || e.config.Pools {
		t.trader = t.Uint64()
	}
	roll := t.Float64()
	for _, kind := range e.kinds {
		if roll -= e.config.Mix[kind]; roll < 0 {
			t.kind = kind
			break
		}
	}
	if t.estimated = t.kind == Estimated; t.kind == Exclusive {
		// The busiest position would get them faster than one a block, and queue without end.
		t.market = t.Uint64N(Markets)
	}
	return t
}

// key is tagged with the position, as in "{acct-17:9001:m4}plain-2a-1093".
func (t *ticket) key() string {
	if t.config.Tag != "" {
		return fmt.Sprintf("{%s}%s-%x-%d", t.config.Tag, t.kind, t.seed, t.number)
	}
	return fmt.Sprintf("{acct-%d:%d:m%d}%s-%x-%d", t.trader, t.chainID, t.market, t.kind, t.seed, t.number)
}

// KindOf returns the kind that a generated key names.
func KindOf(key string) Kind {
	_, name, _ := strings.Cut(key, "}")
	kind, _, _ := strings.Cut(name, "-")
	return Kind(kind)
}

func (t *ticket) address() common.Address {
	address := common.Address{0x7d}
	binary.BigEndian.PutUint64(address[common.AddressLength-8:], t.trader)
	return address
}

func (t *ticket) order() *client.Request { return t.orderNamed(t.key()) }

// orderNamed returns a trade whose preconditions hold, unless it is Doomed, at any price above half the initial one.
func (t *ticket) orderNamed(key string) *client.Request {
	order := &client.Request{
		Key: key, ChainID: t.chainID, To: perps.Address, Data: t.trade(key, t.size(), 0), GasLimit: perps.OrderGas,
		Exclusive: t.kind == Exclusive,
		Preconditions: []client.Condition{
			t.price(client.Gte, t.between(0.3, 0.5)),
			{To: perps.Address, Data: perps.Position(t.address(), t.market), Op: client.Gte, Signed: true, Value: client.Int(-positionLimit)},
		},
	}
	switch gas := t.config.Gas; {
	case t.config.Venue:
		t.onVenue(order)
		t.asUsersDo(order, perps.VenueGas)
	case t.config.Pools: // A swap checks no position.
		order.To, order.Preconditions = perps.PoolsAddress, order.Preconditions[:1]
		t.asUsersDo(order, perps.PoolsGas)
	case gas != 0:
		order.Data, order.GasLimit = perps.Heavy(order.Data, gas), gas+gas/25
	}
	if t.estimated {
		order.GasLimit = 0
	}
	if t.kind == Doomed {
		order.Preconditions[0].Op = client.Lt
	}
	if t.config.Bare {
		order.Preconditions, order.Simulate = nil, new(false)
	}
	return order
}

func (t *ticket) size() int64 { return (1 + t.Int64N(maxSize)) * (2*t.Int64N(2) - 1) }

func (t *ticket) trade(key string, size int64, limitPrice uint64) []byte {
	return perps.Execute(perps.KeyHash(key), t.address(), t.market, size, limitPrice)
}

// between draws a price between two multiples of the market's initial one.
func (t *ticket) between(low, high float64) uint64 {
	return scaledPrice(t.market, low+t.Float64()*(high-low))
}

func (t *ticket) price(op client.Op, value uint64) client.Condition {
	price := client.Condition{To: perps.Address, Data: perps.Price(t.market), Op: op, Value: client.Int(int64(value))}
	if t.config.Venue {
		price.To = perps.VenueAddress
	}
	return price
}

func scaledPrice(market uint64, factor float64) uint64 {
	return uint64(float64(perps.InitialPrice(market)) * factor)
}

// setPrices is the call that puts count markets at a multiple of their initial prices.
func setPrices(first, count uint64, factor float64) []byte {
	prices := make([]uint64, count)
	for i := range count {
		prices[i] = scaledPrice(first+i, factor)
	}
	return perps.SetPrices(first, prices)
}
