package load

import (
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

var chains = []uint64{9001, 9002, 9003}

func TestScheduleIsBunchedAndExact(t *testing.T) {
	config := Config{
		Seed: 7, Stages: []Stage{{3000, 2 * time.Second}, {100, 1500 * time.Millisecond}},
		Bursts: []Burst{{At: 2200 * time.Millisecond, Orders: 1200}},
	}
	bunches := slices.Collect(schedule(config))
	perSecond, inBursts, largest := map[time.Duration]uint64{}, uint64(0), uint64(0)
	var previous bunch
	for _, b := range bunches {
		if b.at < previous.at || b.first != previous.first+previous.count {
			t.Fatalf("%+v follows %+v", b, previous)
		}
		if previous = b; b.burst {
			inBursts += b.count
		} else {
			perSecond[b.at/time.Second] += b.count
			largest = max(largest, b.count)
		}
	}
	if want := map[time.Duration]uint64{0: 3000, 1: 3000, 2: 100, 3: 50}; !reflect.DeepEqual(perSecond, want) || inBursts != 1200 {
		t.Errorf("the seconds hold %v and the burst %d", perSecond, inBursts)
	}
	if largest < 3*meanBunch {
		t.Errorf("the largest bunch has only %d orders", largest)
	}
	if !slices.Equal(bunches, slices.Collect(schedule(config))) {
		t.Error("one seed gave two schedules")
	}
}

func TestStandardOrders(t *testing.T) {
	const total = 60_000
	exchange, err := NewExchange(Config{Seed: 1, Chains: chains, Mix: Standard()})
	if err != nil {
		t.Fatal(err)
	}
	other, _ := NewExchange(Config{Seed: 2, Chains: chains, Mix: Standard()})
	keys, kinds, perChain, traders := map[string]bool{}, map[Kind]int{}, map[uint64]int{}, map[uint64]int{}
	for n := range uint64(total) {
		order := exchange.Order(n)
		kind := KindOf(order.Key)
		keys[order.Key], keys[other.Order(n).Key] = true, true
		kinds[kind]++
		perChain[order.ChainID]++
		traders[exchange.draw(n).trader]++
		hash, _ := perps.KeyHashOf(order.Data)
		price := order.Preconditions[0]
		holds := price.Op == client.Gte && price.Value.Big().Uint64() <= perps.InitialPrice(exchange.draw(n).market)
		if hash != perps.KeyHash(order.Key) || len(order.Preconditions) != 2 || order.Simulate != nil || holds == (kind == Doomed) ||
			(order.GasLimit == 0) != (kind == Estimated) || order.Exclusive != (kind == Exclusive) {
			t.Fatalf("order %d is not what its key says: %+v", n, order)
		}
	}
	if len(keys) != 2*total || perChain[9001] != total/3 || perChain[9003] != total/3 {
		t.Errorf("%d distinct keys, and by chain %v", len(keys), perChain)
	}
	for kind, share := range Standard() {
		if got := float64(kinds[kind]) / total; math.Abs(got-share) > share/5 {
			t.Errorf("%s is %.4f of the orders, not %.4f", kind, got, share)
		}
	}
	if traders[0] < total/20 || len(traders) < 10_000 {
		t.Errorf("the busiest of %d traders has %d orders", len(traders), traders[0])
	}
	if !reflect.DeepEqual(exchange.Order(5), exchange.Order(5)) {
		t.Error("one number gave two orders")
	}
}

func TestBadLoadsAreRefused(t *testing.T) {
	for name, config := range map[string]Config{
		"no chain":         {},
		"negative rate":    {Chains: chains, Stages: []Stage{{-1, time.Second}}},
		"shares above one": {Chains: chains, Mix: Mix{Doomed: 0.6, Estimated: 0.6}},
		"unknown kind":     {Chains: chains, Mix: Mix{"odd": 0.1}},
		"batched stories":  {Chains: chains, Mix: Everything(), Batch: 10},
	} {
		if _, err := NewExchange(config); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// exchangeServer accepts every order once gate is closed, and is also the record.
type exchangeServer struct {
	gate chan struct{}

	mu        sync.Mutex
	meant     map[string]time.Time
	submitted map[string]int
	others    int
}

func (s *exchangeServer) Intend(key string, at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.meant[key] = at
}

func (s *exchangeServer) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	var order client.Order
	s.mu.Lock()
	if request.URL.Path == "/v1/orders" && json.Unmarshal(body, &order.Request) == nil {
		s.submitted[order.Key]++
	} else {
		s.others++
	}
	s.mu.Unlock()
	<-s.gate
	order.State = client.Confirmed
	w.WriteHeader(http.StatusAccepted)
	_ = json.MarshalWrite(w, &order)
}

func start(t *testing.T, config Config) (*exchangeServer, *Generator) {
	s := &exchangeServer{gate: make(chan struct{}), meant: map[string]time.Time{}, submitted: map[string]int{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{URLs: []string{server.URL}, HedgeAfter: time.Hour, Separate: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	config.Chains = chains
	g, err := New(config, c, s)
	if err != nil {
		t.Fatal(err)
	}
	return s, g
}

func TestAStalledServerThinsNothingAndMovesNoClock(t *testing.T) {
	config := Config{Seed: 3, Stages: []Stage{{200, 500 * time.Millisecond}}}
	s, g := start(t, config)
	// The generator starts late, too.
	began := time.Now().Add(-time.Second)
	done := make(chan error)
	go func() { done <- g.Run(t.Context(), began) }()
	for deadline := time.Now().Add(time.Minute); g.Counts().Offered < 100 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	stalled := g.Counts()
	close(s.gate)
	if err := <-done; err != nil || stalled != (Counts{Offered: 100}) || g.Counts() != (Counts{Offered: 100, Saved: 100}) {
		t.Fatalf("%v; while stalled %+v, and then %+v", err, stalled, g.Counts())
	}
	for b := range schedule(config) {
		if key := g.exchange.Order(b.first).Key; !s.meant[key].Equal(began.Add(b.at)) {
			t.Fatalf("%s was due %s in, and its clock starts %s in", key, b.at, s.meant[key].Sub(began))
		}
	}
	if late := slices.Min(g.Lateness()); late < 500*time.Millisecond {
		t.Errorf("it owns up to being only %s late", late)
	}
}

func TestEveryStoryIsToldAndRecorded(t *testing.T) {
	var moves sync.Map
	mix := Mix{}
	for kind := range stories {
		mix[kind] = 0.95 / float64(len(stories))
	}
	s, g := start(t, Config{Seed: 4, Stages: []Stage{{200, time.Second}}, Mix: mix, Mine: func(_ context.Context, chainID uint64, _ []byte) error {
		moves.Store(chainID, true)
		return nil
	}})
	close(s.gate)
	if err := g.Run(t.Context(), time.Now()); err != nil {
		t.Fatal(err)
	}
	submitsPerKey := map[Kind]int{Duplicated: 3, Conflicting: 4, Trailing: 4}
	for key, count := range s.submitted {
		if _, known := s.meant[key]; !known || count != max(1, submitsPerKey[KindOf(key)]) || strings.Contains(key, "/") {
			t.Errorf("%s was submitted %d times, and recorded: %t", key, count, known)
		}
		delete(mix, KindOf(key))
	}
	if _, moved := moves.Load(uint64(9003)); len(mix) > 0 || s.others == 0 || !moved {
		t.Errorf("never told: %v; %d cancels and reads; prices moved: %t", mix, s.others, moved)
	}
}
