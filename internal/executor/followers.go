package executor

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/executor/sources"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// lookTimeout is how long a look at the nonces is of use.
	lookTimeout = 2 * time.Second
	// warnAfter is how long a follower's reads may fail before it says so, and then says so again.
	warnAfter = 5 * time.Second
)

type followerID struct {
	shard   int
	chainID uint64
}

// follower runs one lease on following a chain. It has one observation in flight at a time.
type follower struct {
	// core is only for its LastReading.
	core        atomic.Pointer[follow.Follower]
	epoch       order.Epoch
	chain       *chainLink
	source      source
	stop        context.CancelFunc
	told        chan *wire.ChainState
	headChanged chan struct{}
	watcher     *watcher
	announced   chan struct{}
	// noFinal times an unreadable final block.
	noFinal trouble
}

// source is a chain as its follower reads it, for as long as the lease lasts.
type source struct {
	*ethrpc.Client
	executor *executor
	followerID
	lease context.Context
	// shared means that the last block had outsiders' transactions.
	shared *atomic.Bool
	feeds  *sources.Watch
}

func (s source) Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	if current := s.executor.node.Current().Chain(s.chainID); current != nil {
		follow.AddUpdates(queries, &current.Policy)
	}
	return s.feeds.Read(queries, func(whole []chain.Query) []chain.Answer { return s.Client.Read(ctx, at, whole) })
}

func (s source) BlocksSoFar(ctx context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, int, error) {
	blocks, agreed, err := s.Client.BlocksSoFar(ctx, from, count, signers, s.shards())
	if err == nil {
		s.shared.Store(len(blocks[len(blocks)-1].Load.Bids) > 0)
	}
	return blocks, agreed, err
}

func (s source) ConfirmBlocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, error) {
	shards := s.shards()
	for signer := range signers {
		if shards == nil {
			break
		}
		if _, another := shards.Of[signer]; another {
			shards = nil // This shard's journal knows nothing of another's address.
		}
	}
	return s.Client.ConfirmBlocks(ctx, from, count, signers, shards)
}

// Headers gives none where there are other shards, since their gas shows only in receipts.
func (s source) Headers(from uint64, last order.BlockRef) []chain.Head {
	if len(s.executor.store.Shards) > 1 {
		return nil
	}
	return s.Client.Headers(from, last)
}

func (s source) shards() *ethrpc.Shards {
	if len(s.executor.store.Shards) == 1 {
		return nil
	}
	shards := &ethrpc.Shards{Of: map[common.Address]int{}}
	for _, key := range s.executor.node.Current().Keys {
		if key.Shard != s.shard {
			shards.Of[key.Address] = key.Shard
		}
	}
	if !s.shared.Load() { // Outsiders' tips are in their receipts, so such a block is read whole.
		shards.Journal = s.attempts
	}
	return shards
}

func (s source) Go(work func(context.Context, follow.Source)) {
	s.executor.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(s.lease, s.executor.chains[s.chainID].config.AgreementTimeout())
		defer cancel()
		work(ctx, s)
	})
}

func (s source) Together(reads ...func(follow.Source)) {
	var others sync.WaitGroup
	defer others.Wait()
	for _, read := range reads[1:] {
		others.Go(func() { read(s) })
	}
	reads[0](s)
}

func (s source) attempts(ctx context.Context, below []order.Slot) ([]common.Hash, error) {
	reply, _, err := s.executor.store.Shards[s.shard].Do(ctx, wire.Request{Attempts: below})
	if err != nil {
		return nil, err
	}
	return reply.Hashes, nil
}

func (s source) Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	answers := make(chan []chain.Answer, 1)
	s.executor.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(quota.With(s.lease, quota.Sweep), follow.ProbesTimeout)
		defer cancel()
		answers <- s.Read(ctx, at, queries)
	})
	return answers
}

// trouble times a fault that is worth a warning only if it lasts.
type trouble struct{ since time.Duration }

// lasts reports true once for each period in which the fault was always present.
func (t *trouble) lasts(present bool, now, period time.Duration) bool {
	switch {
	case !present:
		t.since = 0
	case t.since == 0:
		t.since = now
	case now-t.since >= period:
		t.since = now
		return true
	}
	return false
}

func newUnreadableGauge(registry prometheus.Registerer) *prometheus.GaugeVec {
	return promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{
		Name: "kestrel_executor_unreadable_triggers", Help: "Distinct trigger calls that gave no value at the last block. Their orders cannot fire.",
	}, []string{"chain", "shard"})
}

func (e *executor) chainState(shard int, m *wire.ChainState) {
	e.mu.Lock()
	defer e.mu.Unlock()
	id := followerID{shard, m.Chain.ID}
	f := e.followers[id]
	if f != nil && f.epoch != m.Chain.Epoch {
		f.stop()
		delete(e.followers, id)
		f = nil
	}
	if f == nil {
		link := e.chains[id.chainID]
		if m.Chain.Follower != e.node.Name || link == nil {
			return
		}
		e.node.Log.Info("following chain", "chain", id.chainID, "shard", shard, "epoch", m.Chain.Epoch)
		ctx, stop := context.WithCancel(quota.With(e.life, quota.Follow))
		f = &follower{
			epoch: m.Chain.Epoch, chain: link, stop: stop, watcher: newWatcher(),
			told: make(chan *wire.ChainState, 1), headChanged: make(chan struct{}, 1), announced: make(chan struct{}, 1),
		}
		f.source = source{link.Client, e, id, ctx, new(atomic.Bool), e.sources.Watch(ctx)}
		e.followers[id] = f
		e.tasks.Go(func() { e.follow(ctx, id, f) })
		e.tasks.Go(func() { e.watch(ctx, id, f) })
	}
	f.watcher.followed.Store(new(m.Chain))
	select {
	case <-f.announced: // This message has those triggers.
	default:
	}
	select {
	case f.told <- m:
	default: // The leader answers each observation once, so there is always room.
	}
}

func (e *executor) newTriggers(shard int, chainID uint64) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	if f := e.followers[followerID{shard, chainID}]; f != nil {
		signal(f.announced)
	}
}

func (e *executor) follow(ctx context.Context, id followerID, f *follower) {
	core := follow.New(f.chain.config.Profile, f.source, follow.PartSize)
	f.core.Store(core)
	unreadable := e.unreadable.WithLabelValues(strconv.FormatUint(id.chainID, 10), strconv.Itoa(id.shard))
	defer unreadable.Set(0)
	for {
		select {
		case state := <-f.told:
			if core.Tell(state) {
				f.pause(ctx, core)
			}
		case <-ctx.Done():
			return
		}
		if seen := e.observe(ctx, f, core); seen != nil {
			e.store.Shards[id.shard].Send(&wire.Message{Observation: seen})
			if f.noFinal.lasts(core.FinalError() != nil, e.now(), warnAfter) {
				e.node.Log.Warn("cannot read the final block, so no signed order ends", "chain", id.chainID, "error", core.FinalError())
			}
			if seen.At != (order.BlockRef{}) {
				unreadable.Set(float64(len(seen.Unreadable) + seen.Book.Unlisted))
			}
		}
	}
}

// observe waits until there is something to report. It returns nil if ctx ends first.
func (e *executor) observe(ctx context.Context, f *follower, core *follow.Follower) *wire.Observation {
	for quietUntil := e.now() + warnAfter; ctx.Err() == nil; f.pause(ctx, core) {
		head, current := f.chain.Current()
		if !current || !core.Due(head, e.now()) {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, f.chain.config.AgreementTimeout())
		seen, err := core.Observe(limited, head, e.now())
		cancel()
		if err == nil && ctx.Err() == nil {
			return seen
		}
		if err != nil && e.now() > quietUntil {
			quietUntil = e.now() + warnAfter
			e.node.Log.Warn("cannot follow the chain", "chain", f.chain.config.ID, "error", err)
		}
	}
	return nil
}

// look answers only from a current head. The leader soon asks again.
// Looks can cost more than the blocks that they stand in for, so they must not take the follower's budget.
func (e *executor) look(shard int, ask *wire.Look) {
	link := e.chains[ask.ChainID]
	if link == nil {
		return
	}
	e.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(quota.With(e.life, quota.Sweep), lookTimeout)
		defer cancel()
		if head, current := link.Current(); current {
			head = head.ToFollow()
			if answer := follow.Looked(ask, head, link.Read(ctx, head.BlockRef, follow.LookQueries(ask))); answer != nil {
				e.store.Shards[shard].Send(&wire.Message{Look: answer})
			}
		}
	})
}

func (f *follower) pause(ctx context.Context, core *follow.Follower) {
	select {
	case <-f.headChanged:
	case <-f.announced:
		core.Announce()
	case <-time.After(core.Pause()):
	case <-ctx.Done():
	}
}
