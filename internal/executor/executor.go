// Package executor is the executor process. It serves the API, and connects the lanes and chains
// that it is leased to sockets and clocks. Packages lane and follow make the decisions. It keeps
// nothing: all that it knows comes from the store's leaders and from the chains.
package executor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/api"
	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/executor/lane"
	"github.com/kestrel-perps/kestrel/internal/executor/sources"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/ops"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// handoverTimeout is how long a shutdown waits for its leases to move.
	handoverTimeout = 2 * time.Second
	handoverPoll    = 5 * time.Millisecond
)

type executor struct {
	node *config.Node
	// life outlasts the signal to stop, until the leases are handed over. tasks ends with it.
	life  context.Context
	tasks sync.WaitGroup
	began time.Time

	store   *storeclient.Client
	signers *signers
	sources *sources.Client
	chains  map[uint64]*chainLink
	// stamps holds each shard's latest.
	stamps  []atomic.Pointer[heardStamp]
	leaving atomic.Bool
	sharer  sharer
	// changed asks for heartbeats ahead of time.
	changed    chan struct{}
	unreadable *prometheus.GaugeVec

	mu        sync.RWMutex
	lanes     map[order.LaneID]*heldLane
	followers map[followerID]*follower
	// learnt is from the last lease that has ended here on each lane.
	learnt map[order.LaneID]*lane.Learnt
}

type chainLink struct {
	*ethrpc.Client
	// config is as it was at the start. Its endpoints and policy may since have been reloaded.
	config  *config.Chain
	current atomic.Bool
}

type heardStamp struct {
	wire.Stamp
	at time.Duration
}

// Run serves until ctx ends, then hands its leases over.
func Run(ctx context.Context, node *config.Node) error {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	e := &executor{
		node: node, life: life, began: time.Now().Add(-time.Second), changed: make(chan struct{}, 1),
		chains: map[uint64]*chainLink{}, stamps: make([]atomic.Pointer[heardStamp], node.Cluster.Shards),
		lanes: map[order.LaneID]*heldLane{}, followers: map[followerID]*follower{}, learnt: map[order.LaneID]*lane.Learnt{},
	}
	registry := ops.NewRegistry()
	e.unreadable = newUnreadableGauge(registry)
	e.store = storeclient.New(node, e.fromLeader)
	e.signers = newSigners(node, registry, e.refused, e.beatNow)
	e.sources = sources.New(life, &e.tasks, node.SourceURL, node.Cluster.Tuning.MaxCheckAge/2)
	for i := range node.Cluster.Chains {
		link := &chainLink{config: &node.Cluster.Chains[i]}
		link.Client = ethrpc.New(link.config.Profile, link.config.RPC, node.Log, registry, func() { e.headChanged(link) })
		link.WarnOn(node.Warnings)
		link.SetRelays(len(link.config.RPC), link.config.Relays)
		link.SetPlans(link.config.Quotas)
		e.chains[link.config.ID] = link
	}
	for _, link := range e.chains {
		e.tasks.Go(func() { link.Run(life) })
	}
	node.TokensDigest.Store(tokens.DigestOf(node.TokensFile)) // The answer to the first report must judge the tokens too.
	// Losing each leader drops its leases, so no lane is left to start a task when this returns.
	e.tasks.Go(func() { e.store.Run(life) })
	e.tasks.Go(func() { e.signers.run(life) })
	e.tasks.Go(e.beat)
	e.tasks.Go(func() { node.KeepReloading(life, nil) })
	e.tasks.Go(func() { node.Watch(life, e.reconfigure) })

	defer context.AfterFunc(ctx, e.leave)()
	err := api.Serve(ctx, api.Deps{Node: node, Store: e.store, Registry: registry, Ready: e.ready, FindTx: e.findTx, Logs: e.logs, Preview: e.preview})
	e.leave()
	for deadline := time.Now().Add(handoverTimeout); e.leases() > 0 && time.Now().Before(deadline); {
		time.Sleep(handoverPoll)
	}
	end()
	e.tasks.Wait()
	return err
}

// now reads the monotonic clock. It is never zero.
func (e *executor) now() time.Duration { return time.Since(e.began) }

func (e *executor) leave() {
	e.leaving.Store(true)
	e.beatNow()
}

func (e *executor) leases() int {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return len(e.lanes) + len(e.followers)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (e *executor) beatNow() { signal(e.changed) }

func (e *executor) beat() {
	ticker := time.NewTicker(e.node.Cluster.Tuning.Lease / wire.HeartbeatsPerLease)
	defer ticker.Stop()
	ids := slices.Sorted(maps.Keys(e.chains))
	for {
		select {
		case <-ticker.C:
		case <-e.changed:
		case <-e.life.Done():
			return
		}
		var chains, heads, short []uint64
		var uses []wire.Use
		for _, id := range ids {
			uses = append(uses, e.chains[id].Uses()...)
			if _, current := e.chains[id].Current(); current && !e.chains[id].CutOff() {
				chains, heads = append(chains, id), append(heads, e.chains[id].Attested())
				if !e.chains[id].ReachesQuorum() {
					short = append(short, id)
				}
			}
		}
		for _, shard := range e.store.Shards {
			shard.Beat(wire.Heartbeat{Chains: chains, Heads: heads, Short: short, Uses: uses, CanSign: e.signers.reach(shard.Number), Leaving: e.leaving.Load() || e.node.Misplaced() != nil})
		}
	}
}

func (e *executor) fromLeader(shard int, m *wire.Message) {
	switch {
	case m.Leader != nil:
		// The next leader streams afresh whatever is still ours.
		e.dropLeases(shard)
		e.stamps[shard].Store(nil)
		e.beatNow()
	case m.Ask:
		e.beatNow()
	case m.Standing != nil:
		e.node.Heard(shard, m.Standing)
	case m.Stamp != nil:
		for _, link := range e.chains {
			link.TimeIs(m.Stamp.Wall)
		}
		e.stamps[shard].Store(&heardStamp{*m.Stamp, e.now()})
	case m.Shares != nil:
		e.shared(shard, m.Shares)
	case m.LaneState != nil:
		e.laneState(shard, m.LaneState)
	case m.Work != nil:
		if len(m.Work.Carriers) == 0 { // A carrier is one call, however many it holds.
			threads.Expect(len(m.Work.Items))
		}
		if held := e.lane(m.Work.Lane, m.Work.Epoch); held != nil {
			held.do(func(now time.Duration) { held.core.Work(m.Work, now) })
		}
	case m.ChainState != nil:
		e.chainState(shard, m.ChainState)
	case m.Watching != nil:
		e.watching(shard, m.Watching)
	case m.NewTriggers != 0:
		e.newTriggers(shard, m.NewTriggers)
	case m.Look != nil:
		e.look(shard, m.Look)
	case m.Sift != nil:
		e.sift(shard, m.Sift)
	case m.Recall != nil:
		e.recall(shard, m.Recall)
	}
}

func (e *executor) dropLeases(shard int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, held := range e.lanes {
		if held.shard == shard {
			e.dropLane(held)
		}
	}
	for id, f := range e.followers {
		if id.shard == shard {
			f.stop()
			delete(e.followers, id)
		}
	}
}

func (e *executor) headChanged(link *chainLink) {
	if _, current := link.Current(); link.current.Swap(current) != current {
		e.beatNow()
	}
	e.mu.RLock()
	defer e.mu.RUnlock()
	for _, f := range e.followers {
		if f.chain == link {
			signal(f.headChanged)
			signal(f.watcher.headChanged)
		}
	}
	for _, held := range e.lanes {
		if held.chain == link {
			held.do(func(time.Duration) {})
		}
	}
}

// findTx asks the chains for a transaction's slot, which spares the store an index of every hash. It returns
// chain.ErrNotFound only if every chain has said so.
func (e *executor) findTx(ctx context.Context, hash common.Hash) (order.Slot, error) {
	failure := chain.ErrNotFound
	for id, link := range e.chains {
		if _, current := link.Current(); !current {
			failure = fmt.Errorf("chain %d has no current endpoint", id)
		} else if from, tx, err := link.Transaction(ctx, hash); err == nil {
			return order.Slot{Lane: order.LaneID{ChainID: id, Signer: from}, Nonce: tx.Nonce}, nil
		} else if !errors.Is(err, chain.ErrNotFound) {
			failure = fmt.Errorf("chain %d did not answer", id)
		}
	}
	return order.Slot{}, failure
}

// logs keeps an endpoint's own words from the client, as findTx does.
func (e *executor) logs(ctx context.Context, chainID uint64, mined *order.Inclusion) ([]chain.Log, error) {
	if link := e.chains[chainID]; link != nil {
		if logs, err := link.Logs(ctx, mined); err == nil {
			return logs, nil
		}
	}
	return nil, fmt.Errorf("the endpoints of chain %d gave no agreed receipt from block %d", chainID, mined.Block.Number)
}
