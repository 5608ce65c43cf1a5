package executor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/executor/api"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxNews is how many of the leader's messages may wait for a watcher. The leader repeats whatever a dropped one held.
const maxNews = 64

var resolverLens = resolver.LensCode()

// watcher works a chain's watches for as long as its follower's lease lasts.
type watcher struct {
	news        chan *wire.Watching
	headChanged chan struct{}
	// followed is the chain as the leader last gave it to the follower.
	followed atomic.Pointer[order.Chain]
}

func newWatcher() *watcher {
	return &watcher{news: make(chan *wire.Watching, maxNews), headChanged: make(chan struct{}, 1)}
}

func (e *executor) watching(shard int, m *wire.Watching) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	if f := e.followers[followerID{shard, m.ChainID}]; f != nil && f.epoch == m.Epoch {
		select {
		case f.watcher.news <- m:
		default:
		}
	}
}

func (e *executor) watch(ctx context.Context, id followerID, f *follower) {
	core, results := watch.New(id.shard, len(e.store.Shards)), make(chan func())
	for {
		var poll <-chan time.Time
		if !core.Idle() {
			poll = time.After(watch.Poll)
		}
		select {
		case m := <-f.watcher.news:
			core.Tell(m)
		case take := <-results:
			take()
		case <-f.watcher.headChanged:
			if core.Idle() {
				continue
			}
		case <-poll:
		case <-ctx.Done():
			return
		}
		view, followed := f.chain.view(), f.watcher.followed.Load()
		view.Final, view.Followed = followed.Final, followed.Cursor.Hash != common.Hash{}
		asks, reports := core.Step(view, e.now())
		for _, ask := range asks {
			e.tasks.Go(func() {
				result := f.chain.serve(ctx, ask)
				select {
				case results <- func() { core.Take(ask, result, e.now()) }:
				case <-ctx.Done():
				}
			})
		}
		for _, report := range reports {
			api.VetAnswers(e.node.Current(), core.Definition(report), report.Answers)
			e.store.Shards[id.shard].Send(&wire.Message{Resolved: report})
		}
	}
}

func (l *chainLink) view() (view watch.View) {
	view.Head, _ = l.Current()
	view.Informants, view.Quorum = l.Informants()
	view.Headers = l.Headers
	return view
}

func (l *chainLink) serve(ctx context.Context, ask *watch.Ask) (result watch.Result) {
	ctx, cancel := context.WithTimeout(quota.With(ctx, ask.Kind()), ask.Timeout)
	defer cancel()
	switch {
	case ask.Filter != nil:
		result.Logs, result.Err = l.LogsOn(ctx, ask.Of, ask.Filter)
	case ask.Question != nil:
		var reply []byte
		if reply, result.Err = l.LensOn(ctx, ask.Of, ask.At, resolverLens, ask.Question.Encode()); result.Err == nil {
			result.Replies, result.Err = ask.Question.Decode(reply)
		}
	default:
		result.Block, result.Err = l.BlockOn(ctx, ask.Of, ask.At.Number)
	}
	return result
}

// preview reads what a definition would make of real subjects.
func (e *executor) preview(ctx context.Context, w *order.Watch, known []order.Subject, most int) (watch.Sample, error) {
	link := e.chains[w.ChainID]
	if link == nil {
		return watch.Sample{}, fmt.Errorf("chain %d is not configured", w.ChainID)
	}
	sample, err := watch.Preview(previewSource{ctx, e, link}, w, known, most)
	if errors.Is(err, watch.ErrMisdeclared) || errors.Is(err, watch.ErrNoCode) {
		err = fmt.Errorf("%w: %w", api.ErrUnfitWatch, err)
	}
	return sample, err
}

type previewSource struct {
	ctx      context.Context
	executor *executor
	link     *chainLink
}

func (s previewSource) View() watch.View   { return s.link.view() }
func (s previewSource) Now() time.Duration { return s.executor.now() }

func (s previewSource) LacksCode(at order.BlockRef, address common.Address) bool {
	answer := s.link.Read(s.ctx, at, []chain.Query{{Kind: chain.Codeless, Call: order.Call{To: address}}})[0]
	return answer.Status == chain.Answered && !answer.Number.IsZero()
}

func (s previewSource) Serve(asks []*watch.Ask) ([]watch.Result, error) {
	results := make([]watch.Result, len(asks))
	var calls sync.WaitGroup
	for i, ask := range asks {
		calls.Go(func() { results[i] = s.link.serve(s.ctx, ask) })
	}
	if calls.Wait(); len(asks) == 0 {
		time.Sleep(watch.Poll)
	}
	return results, s.ctx.Err()
}
