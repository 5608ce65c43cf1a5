package api

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const patchChain = "PATCH /v1/chains/9001"

// operated is two shards whose settings are kept by real ledgers. The second has the lane.
type operated struct {
	*rig
	mu      sync.Mutex
	ledgers [2]*ledger.Ledger
	// meanwhile runs once, before a shard's next write. If it returns false, the write is applied and its reply lost.
	meanwhile [2]func() bool
}

func newOperated(t *testing.T) *operated {
	o := &operated{rig: newRig(t, 2)}
	for shard, signer := range []common.Address{{1}, signerAddress} {
		o.ledgers[shard] = must.Get(ledger.Open(new(memdisk.Disk), shard, 2))
		o.apply(shard, ledger.Op{AddLanes: []order.LaneID{{ChainID: 9001, Signer: signer}}})
	}
	o.play(func(shard int, request *wire.Request) *wire.Reply {
		if request.Configure != nil {
			o.mu.Lock()
			meanwhile := o.meanwhile[shard]
			o.meanwhile[shard] = nil
			o.mu.Unlock()
			answer := meanwhile == nil || meanwhile()
			if o.apply(shard, ledger.Op{Configure: request.Configure}); !answer {
				return nil
			}
		}
		return &wire.Reply{Overview: o.overview(shard)}
	})
	return o
}

func (o *operated) apply(shard int, op ledger.Op) {
	o.mu.Lock()
	defer o.mu.Unlock()
	command := must.Get(ledger.Decode(ledger.Encode(&ledger.Command{Time: order.TimeOf(time.Now()), Ops: []ledger.Op{op}})))
	o.ledgers[shard].Apply(o.ledgers[shard].Applied()+1, command)
}

func (o *operated) overview(shard int) *wire.Overview {
	o.mu.Lock()
	defer o.mu.Unlock()
	l := o.ledgers[shard]
	return &wire.Overview{
		Shard: shard, Now: order.TimeOf(time.Now()),
		Chains: []wire.ChainView{{Chain: *l.Chain(9001), Health: wire.Healthy}},
		Lanes:  []wire.LaneView{{Lane: *l.Lanes()[0], Health: wire.Healthy}},
	}
}

func (o *operated) beforeNextWrite(shard int, do func() bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.meanwhile[shard] = do
}

func (o *operated) expectModes(first, second order.Mode) {
	o.t.Helper()
	if a, b := o.overview(0).Chains[0].Chain.Mode, o.overview(1).Chains[0].Chain.Mode; a != first || b != second {
		o.t.Errorf("the shards are %s and %s, not %s and %s", a, b, first, second)
	}
}

func (o *operated) version() string {
	return as[client.Chain](o.t, o.expect("GET /v1/chains/9001", "", 200, "")).Version
}

func withVersion(mode, version string) string {
	return `{"mode":"` + mode + `","settings_version":"` + version + `"}`
}

func TestSettingsCarryTheTokensName(t *testing.T) {
	o := newOperated(t)
	path := "PATCH /v1/lanes/9001/" + signerAddress.Hex()
	o.expect(path, `{"fee_ceiling":5,"noop_fee_ceiling":7,"settings_version":"0"}`, 200, "")
	lane := as[client.Lane](t, o.expect(path, `{"mode":"draining","fee_ceiling":"0","settings_version":"1"}`, 200, ""))
	if lane.Changed.By != "admin-token" || lane.Signer != signerAddress || lane.Settings != (client.Settings{Mode: client.Draining, NoopFeeCeiling: "7", Version: "2"}) {
		t.Errorf("got %+v", lane)
	}
	// To the store, the zero address means the whole chain.
	o.expect("PATCH /v1/lanes/9001/"+common.Address{}.Hex(), `{"mode":"paused"}`, 404, client.CodeNotFound)
	o.expect(patchChain, `{}`, 400, client.CodeMissingField)
	o.expect(patchChain, `{"mode":"stopped"}`, 400, client.CodeInvalidField)
	if chain := as[client.Chain](t, o.expect(patchChain, `{"fee_ceiling":9}`, 200, "")); chain.FeeCeiling != "9" || chain.Version != "1.1" {
		t.Errorf("got %+v", chain)
	}
	o.stopShard[0]()
	eventually(t, "the leader to be gone", func() bool { return !o.deps.Store.Shards[0].HasLeader() })
	o.expect(patchChain, withVersion("paused", o.version()), 504, client.CodeOutcomeUnknown)
	o.expectModes(order.Active, order.Paused)
}

func TestACeilingAboveTheConfiguredOneIsRefused(t *testing.T) {
	o := newOperated(t)
	for field, body := range map[string]string{"fee_ceiling": `{"mode":"paused","fee_ceiling":101}`, "noop_fee_ceiling": `{"noop_fee_ceiling":201}`} {
		for _, path := range []string{patchChain, "PATCH /v1/lanes/9001/" + signerAddress.Hex()} {
			if got := o.expect(path, body, 422, client.CodePolicy); got.problem.Field != field {
				t.Errorf("got %+v", got.problem)
			}
		}
	}
	o.expectModes(order.Active, order.Active)
	o.expect(patchChain, `{"fee_ceiling":100,"noop_fee_ceiling":200}`, 200, "")
}

func TestAnOldVersionChangesNoShard(t *testing.T) {
	o := newOperated(t)
	o.expect(patchChain, withVersion("paused", "0.0"), 200, "")
	o.expect(patchChain, withVersion("active", "0.0"), 409, client.CodeStaleSettings)
	o.expect(patchChain, withVersion("active", "1.0"), 409, client.CodeStaleSettings)
	o.expect(patchChain, withVersion("active", "1"), 400, client.CodeInvalidField)
	o.expect(patchChain, withVersion("active", "new"), 400, client.CodeInvalidField)
	o.expectModes(order.Paused, order.Paused)

	// A pause of what is paused already is a later change too.
	o.expect(patchChain, withVersion("paused", "0.0"), 200, "")
	o.expect(patchChain, withVersion("active", "1.1"), 409, client.CodeStaleSettings)
	o.expect(patchChain, withVersion("active", o.version()), 200, "")
	o.expectModes(order.Active, order.Active)
}

func TestOnlyAHaltThatWasSeenIsCleared(t *testing.T) {
	o := newOperated(t)
	before := o.version()
	o.apply(1, ledger.Op{HaltAll: "first"})
	o.expect(patchChain, `{"mode":"active"}`, 409, client.CodeVersionRequired)
	o.expect(patchChain, withVersion("draining", "0.x"), 409, client.CodeVersionRequired)
	o.expect(patchChain, withVersion("active", before), 409, client.CodeStaleSettings)
	if _, err := o.client().SetChain(t.Context(), 9001, client.Settings{Mode: client.Active}); !errors.Is(err, client.ErrConflict) {
		t.Errorf("the client cleared a halt that its caller had not seen: %v", err)
	}
	seen := must.Get(o.client().SetChain(t.Context(), 9001, client.Settings{Mode: client.Paused}))
	if seen.Halt != "first" {
		t.Errorf("got %+v", seen)
	}

	o.beforeNextWrite(1, func() bool { o.apply(1, ledger.Op{HaltAll: "second"}); return true })
	o.expect(patchChain, withVersion("active", seen.Version), 504, client.CodeOutcomeUnknown)
	o.expect(patchChain, withVersion("active", seen.Version), 409, client.CodeStaleSettings)
	if seen = must.Get(o.client().Chain(t.Context(), 9001)); seen.Halt != "second" {
		t.Errorf("got %+v", seen)
	}
	if after := must.Get(o.client().SetChain(t.Context(), 9001, client.Settings{Mode: client.Active, Version: seen.Version})); after.Halt != "" {
		t.Errorf("got %+v", after)
	}
}

func TestAWriteWhoseReplyIsLostSucceedsWhenRepeated(t *testing.T) {
	o := newOperated(t)
	o.beforeNextWrite(0, func() bool { return false })
	must.Get(o.client().SetChain(t.Context(), 9001, client.Settings{Mode: client.Paused}))
	o.expectModes(order.Paused, order.Paused)
}

func TestAWriteWithoutAVersionCannotPassALaterOne(t *testing.T) {
	o := newOperated(t)
	pause := ledger.Op{Configure: &wire.Configure{Lane: order.LaneID{ChainID: 9001}, Mode: order.Paused, Version: new(uint64)}}
	for shard := range 2 {
		o.beforeNextWrite(shard, func() bool { o.apply(shard, pause); return true })
	}
	o.expect(patchChain, `{"mode":"active"}`, 504, client.CodeOutcomeUnknown)
	o.expectModes(order.Paused, order.Paused)
}

func TestABacklogOutlastsItsPauseByASecondOfRunning(t *testing.T) {
	var p pauses
	start := time.Unix(1000, 0)
	run := func(from, to time.Duration) (since time.Time, paused bool) {
		for at := from; at <= to; at += pulsePeriod {
			since, paused = p.backlog(start.Add(at))
		}
		return since, paused
	}
	if _, paused := run(0, time.Second); paused {
		t.Error("a steady process has a backlog")
	}
	run(5*time.Second, 5*time.Second)
	if since, paused := run(9*time.Second, 9*time.Second); !paused || !since.Equal(start.Add(time.Second)) {
		t.Errorf("after two pauses: %v, %t", since, paused)
	}
	if _, paused := run(9*time.Second, 11*time.Second); paused {
		t.Error("the backlog never ends")
	}
}

func TestStatusIsNotHealthyWhileAWarningStands(t *testing.T) {
	r := newRig(t, 2)
	status := func(warnings ...wire.Warning) client.Status {
		r.play(func(int, *wire.Request) *wire.Reply {
			overview := overviewOf(0)
			overview.Executors, overview.Warnings = []string{"executor-1", "executor-2"}, warnings
			return &wire.Reply{Overview: overview}
		})
		return as[client.Status](t, r.expect("GET /v1/status", "", 200, ""))
	}
	if quiet := status(); quiet.Health != client.Healthy {
		t.Errorf("got %+v", quiet)
	}
	got := status(wire.Warning{Kind: wire.ClockWrong, Node: "store-2", Detail: "2h ahead"}, wire.Warning{Kind: "from_the_future", ChainID: 9001})
	if got.Health != client.Degraded || len(got.Warnings) != 2 {
		t.Fatalf("got %+v", got)
	}
	if w := got.Warnings[0]; w.Node != "store-2" || w.Detail != "2h ahead" || w.Advice == "" || w.Urgent || !got.Warnings[1].Urgent {
		t.Errorf("got %+v", got.Warnings)
	}
}

func TestALateChangeWithoutAVersionLoosensNothing(t *testing.T) {
	o := newOperated(t)
	o.expect(patchChain, `{"mode":"paused","fee_ceiling":9,"noop_fee_ceiling":20}`, 200, "")
	for _, late := range []string{`{"mode":"active"}`, `{"mode":"draining"}`, `{"fee_ceiling":10}`, `{"fee_ceiling":"0"}`, `{"noop_fee_ceiling":21}`, withVersion("active", "1.x")} {
		o.expect(patchChain, late, 409, client.CodeVersionRequired)
	}
	o.expectModes(order.Paused, order.Paused)
	o.expect(patchChain, withVersion("active", o.version()), 200, "")
}

func TestAPauseWithoutAVersionAlwaysWorks(t *testing.T) {
	o := newOperated(t)
	o.expect(patchChain, `{"mode":"paused"}`, 200, "")
	o.expect(patchChain, withVersion("active", o.version()), 200, "")
	o.expect(patchChain, `{"mode":"paused"}`, 200, "")
	o.expectModes(order.Paused, order.Paused)
}

func TestOneShardsSettingsAreNotShownAsTheChains(t *testing.T) {
	type view = wire.ChainView
	paused := view{Chain: order.Chain{Mode: order.Paused}, Health: wire.Paused}
	active := view{Chain: order.Chain{Mode: order.Active}, Health: wire.Healthy}
	capped, lanesPaused, halted := active, active, active
	capped.Chain.Ceilings.Call, lanesPaused.Health = 9, wire.Paused
	halted.Chain.Halt, halted.Health = "why", wire.Halted
	for want, views := range map[string][]view{
		"paused [] paused  paused":                                 {paused, paused},
		"active [paused active] shards_differ  shards_differ!":     {paused, active},
		"active [active paused] shards_differ  shards_differ!":     {active, paused},
		"active [paused unknown] unknown ":                         {paused},
		"active [active unknown] unknown ":                         {capped},
		"active [] healthy 9":                                      {capped, capped},
		"active [] shards_differ  shards_differ!":                  {capped, active},
		"active [] partly_paused  Only 1 of 2 shards report this":  {lanesPaused, active},
		"active [] halted  halted! Only 1 of 2 shards report this": {halted, active},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 2)
			r.play(func(shard int, _ *wire.Request) *wire.Reply {
				overview := overviewOf(shard)
				overview.Chains[0], overview.Lanes = views[shard], nil
				overview.Chains[0].Chain.ID = 9001
				return &wire.Reply{Overview: overview}
			})
			if len(views) == 1 {
				r.stopShard[1]()
			}
			status := as[client.Status](t, r.expect("GET /v1/status", "", 200, ""))
			c := status.Chains[0]
			got := fmt.Sprintf("%s %v %s %s", c.Mode, c.ShardModes, c.Health, c.FeeCeiling)
			for _, trouble := range status.Troubles {
				if trouble.ChainID == c.ChainID {
					got += " " + trouble.Kind + map[bool]string{true: "!"}[trouble.Urgent]
				}
			}
			if _, rest, found := strings.Cut(c.Why, " Only"); found {
				got += " Only" + strings.Split(rest, ",")[0]
			}
			if got != want {
				t.Errorf("got %s", got)
			}
		})
	}
}
