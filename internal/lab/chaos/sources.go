package chaos

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const (
	// The scenario breaks one source, and leaves the other alone.
	shakySource, soundSource = "shaky", "sound"
	// pulledMarket is one in which the load does not trade.
	pulledMarket = perps.Markets
	// A stop fires at stopPrice, and the sources begin at calmPrice.
	calmPrice, stopPrice = 2500, 2400
)

// sourceFault is how a price source fails.
type sourceFault string

const (
	hangs    sourceFault = "hangs"
	refuses  sourceFault = "answers 503"
	freezes  sourceFault = "repeats an old price"
	lags     sourceFault = "gives ever new prices that are too old"
	misleads sourceFault = "answers with a web page"
)

// priceSource serves signed prices on loopback. An id is a market's number.
type priceSource struct {
	url   string
	price atomic.Uint64
	fault atomic.Pointer[sourceFault]
}

func (s *priceSource) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	market, _ := strconv.ParseUint(r.URL.Query().Get("id"), 10, 64)
	update := perps.Update{Market: market, Price: s.price.Load(), Time: uint64(time.Now().Unix())}
	switch *s.fault.Load() {
	case hangs:
		<-r.Context().Done()
		return
	case refuses:
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	case misleads:
		_, _ = fmt.Fprint(w, "<html>Sign in</html>") // An executor that has gone asks again.
		return
	case freezes:
		update.Time = 1
	case lags:
		update.Time -= 60
	}
	_, _ = fmt.Fprintf(w, "0x%x\n", update.Signed())
}

func (t *trial) startSources() (stop func()) {
	t.sources = map[string]*priceSource{shakySource: {}, soundSource: {}}
	var servers []*httptest.Server
	for _, s := range t.sources {
		s.price.Store(calmPrice)
		s.fault.Store(new(sourceFault))
		servers = append(servers, httptest.NewServer(s))
		s.url = servers[len(servers)-1].URL
	}
	return func() {
		for _, server := range servers {
			server.Close()
		}
	}
}

func (t *trial) configureSources(f *config.File) {
	update := config.UpdateFile{To: config.Address(perps.PullAddress), Data: hexutil.Encode(perps.Price(pulledMarket))}
	f.Sources = append(f.Sources,
		config.SourceFile{Name: shakySource, URL: t.sources[shakySource].url, Updates: []config.UpdateFile{update}},
		config.SourceFile{Name: soundSource, URL: t.sources[soundSource].url, Updates: []config.UpdateFile{update}})
	onEveryChain(func(c *config.ChainFile) {
		c.Allow = append(c.Allow, config.AllowFile{To: config.Address(perps.PullAddress)})
	})(f)
}

// pull submits a trade on the pull-oracle contract, and returns its key. edit may be nil.
func (t *trial) pull(source string, edit func(*client.Request)) string {
	key := fmt.Sprintf("pulled-%d", t.nextNumber())
	order := &client.Request{
		Key: key, ChainID: t.chainIDs[0], To: perps.PullAddress, Data: perps.Execute(perps.KeyHash(key), common.Address{1}, pulledMarket, 1, 0),
		Append: &client.Feed{Source: source, ID: strconv.Itoa(pulledMarket)},
	}
	if edit != nil {
		edit(order)
	}
	t.await("an order with append is accepted", func(ctx context.Context) error { return second(t.api.Submit(ctx, order)) })
	return key
}

func asStop(o *client.Request) {
	o.Trigger = &client.Condition{To: o.To, Data: perps.Price(pulledMarket), Append: o.Append, Op: client.Lte, Value: client.Int(stopPrice)}
}

func succeeded(o *client.Order) bool { return o.Outcome == "succeeded" }

func failEachSource(t *trial) {
	for _, fault := range []sourceFault{hangs, freezes, lags, refuses, misleads}[:size(t, 5, 3)] {
		t.failSource(fault)
	}
	t.outlastPrice()
	// Where an update call takes its bytes, a call that reverts fails as any other does.
	beyondLimit := t.pull(soundSource, func(o *client.Request) {
		o.Data = perps.Execute(perps.KeyHash(o.Key), common.Address{1}, pulledMarket, 1, 1)
	})
	t.doomed = append(t.doomed, beyondLimit)
	t.awaitOrder(beyondLimit, "fails its simulation", func(o *client.Order) bool { return o.Failure != nil && o.Failure.Reason == "simulation_reverted" })
}

// failSource expects a source's orders to wait, and to say why, while all others flow. The price falls meanwhile.
func (t *trial) failSource(fault sourceFault) {
	shaky := t.sources[shakySource]
	shaky.price.Store(calmPrice)
	t.sleep(time.Second) // The follower's last fetch is then of that price.
	stop := t.pull(shakySource, asStop)
	keys := []string{stop}
	t.fault(survivable("a price source %s", fault), func() {
		shaky.fault.Store(&fault)
		shaky.price.Store(stopPrice)
		for range size(t, 200, 20) {
			keys = append(keys, t.pull(shakySource, nil))
		}
		t.awaitOrder(keys[1], "waits for its source", func(o *client.Order) bool {
			return o.Queue != nil && o.Queue.WaitingFor == "source" && o.LastCheck != nil && strings.Contains(o.LastCheck.Detail, "source")
		})
		t.awaitOrder(stop, "says that its trigger cannot be read", func(o *client.Order) bool { return o.State == client.Waiting && o.LastCheck != nil })
		t.awaitStatus("status warns of the source", func(s *client.Status) error {
			return unless(slices.ContainsFunc(s.Warnings, func(w client.Warning) bool { return w.Kind == "source_failing" }), "its warnings are %v", s.Warnings)
		})
		t.awaitFlow()
		t.awaitOrder(t.pull(soundSource, nil), "is mined", succeeded)
		t.restart(false, 0, t.holder(0), t.leader(0))
		t.awaitRecovery()
		shaky.fault.Store(new(sourceFault))
	})
	for _, key := range keys {
		t.awaitOrder(key, "is mined", succeeded)
	}
}

// outlastPrice holds a signed call until its price is too old. Its holder dies meanwhile, and the next must not fetch another.
// The audit checks that every attempt carried the same bytes.
func (t *trial) outlastPrice() {
	chainID, signer := t.chainIDs[0], t.info.Addresses[0]
	var key string
	t.fault(onChain(chainID, true, "mine nothing until a signed price is too old"), func() {
		t.check(t.chains[chainID].SetFaults(t.ctx, simchain.Faults{HaltInclusion: true}))
		key = t.pull(soundSource, func(o *client.Request) { o.Signer, o.Priority = signer, client.Urgent })
		t.awaitOrder(key, "is signed", func(o *client.Order) bool { return len(o.Appended) > 0 })
		t.sleep(perps.MaxPriceAge + 2*time.Second)
		lanes, _ := t.awaitLanes("the lanes are listed", anyLane)
		if i := slices.IndexFunc(lanes, func(lane client.Lane) bool { return lane.Signer == signer }); i >= 0 {
			t.check(t.cluster.Kill(lanes[i].Holder))
			t.check(second(t.chains[chainID].EmptyPool(t.ctx)))
			t.check(t.cluster.Restart(lanes[i].Holder))
		}
		t.awaitOrder(key, "has a no-op", func(o *client.Order) bool { return o.Stopping != nil })
		t.check(t.chains[chainID].SetFaults(t.ctx, simchain.Faults{}))
	})
	t.awaitOrder(key, "tries again", func(o *client.Order) bool {
		return len(o.Tries) == 1 && o.Tries[0].Failure.Reason == "delayed"
	})
	t.awaitOrder(key, "is mined with a new price", succeeded)
	t.awaitRecovery()
}
