package executor

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/executor/lane"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sendTimeout ends a send that hangs. The lane has repeated it long before.
const sendTimeout = 3 * time.Second

// heldLane runs one lane's core, and is its world. Whoever has news takes the lock and steps it.
type heldLane struct {
	executor *executor
	id       order.LaneID
	epoch    order.Epoch
	shard    int
	chain    *chainLink

	mu      sync.Mutex
	core    *lane.Lane
	timer   *time.Timer
	stopped bool
	// heights, unless nil, are for the next Read to collect, in place of an AskServed.
	heights *endpoint.Heights
	budgeting
}

func (e *executor) lane(id order.LaneID, epoch order.Epoch) *heldLane {
	e.mu.RLock()
	defer e.mu.RUnlock()
	if held := e.lanes[id]; held != nil && held.epoch == epoch {
		return held
	}
	return nil
}

func (e *executor) laneState(shard int, m *wire.LaneState) {
	held := e.lane(m.Lane.ID, m.Lane.Epoch)
	if held == nil {
		e.takeLane(shard, m)
		return
	}
	held.chain.Mined(m.Lane.ID.Signer, m.Lane.Mined)
	if len(m.Orders) > 0 {
		failpoint.Reach(failpoint.AfterCommit)
	}
	held.do(func(now time.Duration) { held.core.State(m, now) })
}

// takeLane ends any earlier lease on a lane, and begins the new one if it is ours.
func (e *executor) takeLane(shard int, m *wire.LaneState) {
	e.mu.Lock()
	defer e.mu.Unlock()
	id := m.Lane.ID
	if former := e.lanes[id]; former != nil {
		e.dropLane(former)
	}
	link := e.chains[id.ChainID]
	if m.Lane.Holder != e.node.Name || link == nil {
		return
	}
	e.node.Log.Info("holding lane", "lane", id, "epoch", m.Lane.Epoch, "unmined", m.Lane.Unmined())
	held := &heldLane{executor: e, id: id, epoch: m.Lane.Epoch, shard: shard, chain: link}
	held.core = lane.New(lane.Config{Profile: link.config.Profile, Policy: &e.node.Current().Chain(id.ChainID).Policy, MaxCheckAge: e.node.Cluster.Tuning.MaxCheckAge}, held)
	held.core.Recall(e.learnt[id], e.now())
	held.timer = time.AfterFunc(time.Hour, func() { held.do(func(time.Duration) {}) })
	e.lanes[id] = held
	held.do(func(now time.Duration) { held.core.State(m, now) })
}

func (h *heldLane) do(event func(now time.Duration)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.stopped {
		now := h.executor.now()
		event(now)
		h.timer.Reset(h.sooner(h.core.Step(now)))
	}
}

// dropLane needs the executor's lock.
func (e *executor) dropLane(h *heldLane) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopped, e.learnt[h.id] = true, h.core.Learnt()
	h.timer.Stop()
	delete(e.lanes, h.id)
}

func (e *executor) refused(refusal *wire.Refusal) {
	if held := e.lane(refusal.Lane, refusal.Epoch); held != nil {
		held.do(func(time.Duration) { held.core.Refused(refusal) })
	}
}

func (h *heldLane) Head() (chain.Head, bool) { return h.chain.Current() }

func (h *heldLane) Stamp() (wire.Stamp, bool) {
	heard := h.executor.stamps[h.shard].Load()
	if heard == nil {
		return wire.Stamp{}, false
	}
	return heard.Stamp, h.executor.now()-heard.at < h.executor.node.Cluster.Tuning.Lease/2
}

func (h *heldLane) Ready(ready *wire.Ready) {
	h.executor.store.Shards[h.shard].Send(&wire.Message{Ready: ready})
}

func (h *heldLane) Sign(request *wire.Sign, again bool, except []string) bool {
	failpoint.Reach(failpoint.AfterCheck)
	return h.executor.signers.sign(h.shard, request, again, except)
}

func (h *heldLane) PassOver(signer string) { h.executor.signers.passOver(signer) }

func (h *heldLane) Signers() int { return len(h.executor.node.Current().Signers) }

func (h *heldLane) Addresses() []common.Address { return h.executor.node.Current().SharedAddresses() }

func (h *heldLane) Confirm(id uint64, kind quota.Kind, at order.BlockRef, queries []chain.Query) {
	if h.heights != nil { // They ride only with a Read.
		h.heights = nil
		h.askServedApart(id)
	}
	h.call(kind, h.chain.config.AgreementTimeout(), func(ctx context.Context) {
		answers := h.executor.sources.Read(queries, func(whole []chain.Query) []chain.Answer { return h.chain.Confirm(ctx, at, whole) })
		h.do(func(now time.Duration) { h.core.Answered(id, answers, now) })
	})
}

func (h *heldLane) Read(id uint64, at order.BlockRef, queries []chain.Query) {
	maxAge, heights := h.executor.node.Cluster.Tuning.MaxCheckAge, h.heights
	h.heights = nil
	h.call(h.kindOf(id), maxAge, func(ctx context.Context) {
		if heights != nil {
			ctx = ethrpc.WithHeights(ctx, heights)
		}
		answers := h.executor.sources.Read(queries, func(whole []chain.Query) []chain.Answer { return h.chain.Check(ctx, at, whole, maxAge) })
		if heights == nil {
			h.do(func(now time.Duration) { h.core.Answered(id, answers, now) })
			return
		}
		served, err := h.chain.ServedAfter(ctx, heights, maxAge)
		h.do(func(now time.Duration) {
			h.core.Served(id, served, err == nil, now)
			h.core.Answered(id, answers, now)
		})
	})
}

// AskServed is always followed by its check's Read or Confirm.
func (h *heldLane) AskServed(id uint64) {
	if h.heights = h.chain.Heights(h.executor.node.Cluster.Tuning.MaxCheckAge); h.heights == nil {
		h.askServedApart(id)
	}
}

func (h *heldLane) askServedApart(id uint64) {
	maxAge := h.executor.node.Cluster.Tuning.MaxCheckAge
	h.call(h.kindOf(id), maxAge, func(ctx context.Context) {
		served, err := h.chain.Served(ctx, maxAge)
		h.do(func(now time.Duration) { h.core.Served(id, served, err == nil, now) })
	})
}

func (h *heldLane) RoundTrip() time.Duration { return h.chain.RoundTrip() }

func (h *heldLane) Since(at time.Time) (uint64, bool) { return h.chain.Since(at) }

func (h *heldLane) Missed() { h.chain.Missed(h.id.Signer) }

func (h *heldLane) Send(id uint64, raws [][]byte, again bool) {
	h.call(quota.Send, sendTimeout, func(ctx context.Context) {
		sent := h.chain.Send(ctx, h.id.Signer, raws, again)
		h.do(func(now time.Duration) { h.core.Sent(id, sent, now) })
	})
}

// call lets a request finish even if the lease ends meanwhile: what it sends is journaled.
func (h *heldLane) call(kind quota.Kind, timeout time.Duration, request func(context.Context)) {
	h.executor.tasks.Go(func() {
		threads.GrowStack()
		ctx, cancel := context.WithTimeout(quota.With(h.executor.life, kind), timeout)
		defer cancel()
		request(ctx)
	})
}
