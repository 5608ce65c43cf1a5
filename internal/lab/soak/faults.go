package soak

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// dice makes one goroutine's choices, so that no timing changes another's.
type dice struct{ *rand.Rand }

func (r *run) dice(stream uint64) dice { return dice{rand.New(rand.NewPCG(r.Seed, stream))} }

func (d dice) span(most time.Duration) time.Duration {
	return (most/10 + time.Duration(d.Int64N(int64(most-most/10)))).Round(10 * time.Millisecond)
}

func pick[T any](d dice, options ...T) T { return options[d.IntN(len(options))] }

// card causes one fault, calls last, and undoes the fault.
type card func(d dice, last func())

// deal plays the cards one at a time, each once before any is played again. One fault in eight lasts for up to a
// twentieth of the run.
func (r *run) deal(ctx context.Context, d dice, deck []card) {
	for {
		for _, i := range d.Perm(len(deck)) {
			if r.sleep(d.span(3 * time.Second)); ctx.Err() != nil {
				return
			}
			span := d.span(6 * time.Second)
			if d.IntN(8) == 0 {
				span = d.span(r.Duration / 20)
			}
			deck[i](d, func() { r.linger(ctx, span) })
		}
	}
}

func (r *run) linger(ctx context.Context, span time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(span):
	}
}

func (r *run) fault(f Fault, do func()) {
	r.logf("%s", f.Name)
	f.From = now()
	do()
	f.To = now()
	r.logf("  undone: %s", f.Name)
	r.locked(func() { r.record.Faults = append(r.record.Faults, f) })
}

func named(format string, args ...any) Fault { return Fault{Name: fmt.Sprintf(format, args...)} }

func onChain(id uint64, blocking bool, format string, args ...any) Fault {
	return Fault{Name: fmt.Sprintf("chain %d: ", id) + fmt.Sprintf(format, args...), ChainID: id, Blocking: blocking}
}

const leader = "leader"

// skewing begins the name of a fault that sets a clock wrong. The role follows.
const skewing = "skew the clock of "

// some picks the leader, or any node of a role.
func (r *run) some(d dice, role string) (name string) {
	if role != leader {
		return pick(d, r.cluster.Names(role)...)
	}
	name = r.cluster.Names(devnet.RoleStore)[0]
	shard := 0
	if r.Mixed { // A draw of one from one would change what the other soaks' seeds mean.
		shard = d.IntN(r.layout().Shards)
	}
	r.await("a leader", func(ctx context.Context) error {
		status, err := r.api.Status(ctx)
		if err != nil || status.Shards[shard].Leader == "" {
			return errors.Join(errors.New("there is none"), err)
		}
		name = status.Shards[shard].Leader
		return nil
	})
	return name
}

// wrongParts is dealt by one goroutine, since the fault model has one wrong part at a time.
func (r *run) wrongParts() (deck []card) {
	for _, role := range []string{leader, devnet.RoleStore, devnet.RoleExecutor, devnet.RoleSigner} {
		deck = append(deck, func(d dice, last func()) {
			name := r.some(d, role)
			r.fault(named("kill %s %s", role, name), func() { r.check(r.cluster.Kill(name)); last(); r.restart(name) })
		}, func(d dice, last func()) {
			name := r.some(d, role)
			r.fault(named("pause %s %s", role, name), func() { r.check(r.cluster.Pause(name)); last(); r.check(r.cluster.Resume(name)) })
		}, func(d dice, last func()) {
			name, by := r.some(d, role), d.span(pick(d, 10*time.Second, 3*time.Hour, 240*time.Hour))
			by = pick(d, by, -by)
			r.fault(named(skewing+"%s %s by %s", role, name, by), func() {
				r.ask(http.MethodPost, name, "/debug/skew/"+by.String())
				last()
				r.ask(http.MethodPost, name, "/debug/skew/0s")
			})
		})
	}
	stores, signers, executors := r.cluster.Names(devnet.RoleStore), r.cluster.Names(devnet.RoleSigner), r.cluster.Names(devnet.RoleExecutor)
	anyone, endpoints := []string{partition.Anyone}, []string{devnet.Endpoint(roomyChains[0], 0), devnet.Endpoint(roomyChains[0], 1)}
	for _, side := range [][]string{anyone, stores, stores[:3], executors, executors[:4], signers} {
		deck = append(deck, r.cut(leader, side))
	}
	for _, side := range [][]string{anyone, stores, stores[:3], signers, endpoints} {
		deck = append(deck, r.cut(devnet.RoleExecutor, side))
	}
	deck = append(deck, r.cut(devnet.RoleSigner, stores), r.cut(devnet.RoleSigner, executors), r.cut(devnet.RoleStore, stores), r.forbid)
	deck = append(deck, r.outage("source", r.source), r.outage("receiver", r.receiver))
	for _, c := range r.record.Chains {
		deck = append(deck, r.poorEndpoint(c.ID), r.poorEndpoint(c.ID), r.lyingEndpoint(c.ID), r.lyingEndpoint(c.ID))
	}
	for _, c := range r.configs() {
		for _, relay := range c.Relays() {
			deck = append(deck, r.poorRelay(c.ChainID, relay))
		}
	}
	return deck
}

// cut parts one node from others, one way or both.
func (r *run) cut(role string, others []string) card {
	return func(d dice, last func()) {
		name, way := r.some(d, role), pick(d, "->", "<-", "<->")
		f := named("cut %s %s %s %v", role, name, way, others)
		f.Hides = role == devnet.RoleExecutor && (others[0] == partition.Anyone || others[0] == devnet.Endpoint(roomyChains[0], 0))
		r.fault(f, func() {
			for _, other := range others {
				if way != "<-" {
					r.network.Cut(name, other)
				}
				if way != "->" {
					r.network.Cut(other, name)
				}
			}
			last()
			r.network.Heal()
		})
	}
}

// harmEndpoint always harms the same one of a chain. It is not believed again at once, so another would be a second fault.
func (r *run) harmEndpoint(f Fault, faults simchain.EndpointFaults, last func()) {
	endpoint := int((r.Seed + f.ChainID) % 2)
	f.Name += fmt.Sprint(", on endpoint ", endpoint)
	f.Lags, f.Endpoint = faults.MayDelayBlocks(), endpoint
	r.fault(f, func() {
		r.check(r.setEndpoint(f.ChainID, endpoint, faults))
		last()
		r.check(r.setEndpoint(f.ChainID, endpoint, simchain.EndpointFaults{}))
	})
}

func (r *run) poorEndpoint(id uint64) card {
	return func(d dice, last func()) {
		delay := simchain.Duration(d.span(time.Second))
		faults := pick(d, []simchain.EndpointFaults{
			{Delay: delay}, {Delay: delay / 3}, {Down: true}, {Paused: true}, {Lag: 3}, {Lag: 6, LagVaries: true}, {RateLimit: 100},
			{FinalStuck: true}, {Send: simchain.SendFaults{Drop: 1}}, {NullReceipts: 0.5, PartialBatches: 0.3}, {SuggestedTip: 1e12},
		}...)
		r.harmEndpoint(onChain(id, false, "%s", describe(faults)), faults, last)
	}
}

func (r *run) poorRelay(id uint64, relay int) card {
	return func(d dice, last func()) {
		faults := pick(d, []simchain.EndpointFaults{{Down: true}, {Paused: true}, {RateLimit: 20}, {Send: simchain.SendFaults{Drop: 1}}}...)
		r.fault(onChain(id, false, "%s, on relay %d", describe(faults), relay), func() {
			r.check(r.chains[id].SetEndpointFaults(r.ctx, relay, faults))
			last()
			r.check(r.chains[id].SetEndpointFaults(r.ctx, relay, simchain.EndpointFaults{}))
		})
	}
}

func (r *run) lyingEndpoint(id uint64) card {
	return func(d dice, last func()) {
		lie := pick(d, simchain.Lies...)
		r.harmEndpoint(onChain(id, false, "the lie %s", lie), simchain.EndpointFaults{Lie: lie}, last)
	}
}

// forbid takes the full chain's call off every node's allow list.
func (r *run) forbid(_ dice, last func()) {
	allow := func(selector config.Selector) {
		for _, name := range r.nodes() {
			r.check(r.cluster.SetApart(name, func(f *config.File) { f.Chains[len(roomyChains)].Allow[0].Selectors = &[]config.Selector{selector} }))
		}
	}
	f := onChain(fullChain, true, "the policy forbids its orders")
	f.Forbids = true
	r.fault(f, func() {
		allow(config.Selector{Bytes: [4]byte(perps.Price(0))})
		r.sleep(reloadTime + 4*time.Second)
		last()
		allow(config.Selector{Any: true})
	})
	r.sleep(reloadTime)
}

// weather is what an honest chain may do at any time.
func (r *run) weather(id uint64) []card {
	chain := r.chains[id]
	standing := func(blocking bool, faults simchain.Faults) card {
		return func(_ dice, last func()) {
			r.fault(onChain(id, blocking, "%s", describe(faults)), func() {
				r.check(chain.SetFaults(r.ctx, faults))
				if blocking {
					r.sleep(4 * time.Second)
				} else {
					last()
				}
				r.check(chain.SetFaults(r.ctx, simchain.Faults{}))
			})
		}
	}
	calm := func(_ dice, last func()) { last(); r.sleep(10 * time.Second) }
	reorg := func(d dice, last func()) {
		reorg := simchain.Reorg{Depth: 1 + d.Uint64N(4), Orphans: pick(d, simchain.OrphansMixed, simchain.OrphansForgotten), Winner: simchain.WinnerRandom}
		r.fault(onChain(id, false, "reorg %s", describe(reorg)), func() { r.check(second(chain.Reorg(r.ctx, reorg))) })
		last()
	}
	deck := []card{
		calm, calm, reorg, reorg, standing(true, simchain.Faults{Halt: true}),
		standing(false, simchain.Faults{Send: simchain.SendFaults{HangLanded: 0.005, HangLost: 0.005, ErrorLanded: 0.005, Drop: 0.005}}),
		standing(false, simchain.Faults{FeeSpike: simchain.FeeSpike{BaseFeeFactor: 10, TipFloorFactor: 4, Ramp: simchain.Duration(2 * time.Second)}}),
		func(_ dice, last func()) {
			r.fault(onChain(id, false, "empty the pool"), func() { r.check(second(chain.EmptyPool(r.ctx))) })
			last()
		},
	}
	if !simchain.Default(id).Pool.Sequencer { // Nothing displaces what a sequencer keeps.
		deck = append(deck, r.shun(id))
	}
	if id == fullChain {
		deck = append(deck, func(d dice, last func()) {
			spec := market.Spec{Seed: d.Uint64N(1 << 20), Shape: pick(d, market.Shapes...), Spike: d.IntN(4) == 0}
			r.fault(onChain(id, false, "market %s", describe(spec)), func() { r.check(second(chain.SetMarket(r.ctx, spec))) })
			last()
		})
	}
	return deck
}

// shun has miners ignore two calls of one sender for good, or at least for longer than a gap may last.
func (r *run) shun(id uint64) card {
	return func(d dice, _ func()) {
		sender := pick(d, r.cluster.Info().Addresses...)
		f := onChain(id, false, "shun two calls of %s", sender)
		nonce, err := r.chains[id].Hold(r.ctx, simchain.Hold{Sender: sender, Calls: shunnedCalls})
		r.check(err)
		f.Shunned, f.Nonce = sender, nonce
		r.fault(f, func() {
			for end := time.Now().Add(min(2*gapLimit, r.Duration/6)); time.Now().Before(end) && r.ctx.Err() == nil; r.sleep(time.Second) {
				if r.minedNonce(id, sender) >= nonce+shunnedCalls {
					break
				}
			}
			r.check(r.chains[id].Release(r.ctx, sender))
		})
	}
}

// minedNonce is zero while Kestrel does not answer.
func (r *run) minedNonce(id uint64, sender common.Address) uint64 {
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	lanes, _ := r.api.Lanes(ctx)
	for _, lane := range lanes {
		if lane.ChainID == id && lane.Signer == sender {
			return lane.MinedNonce
		}
	}
	return 0
}

func describe(faults any) []byte {
	text, _ := json.Marshal(faults) // They all encode.
	return text
}
