package dst

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var errRationed = errors.New("rate limited")

// watcher stands in for the shell around a production watcher. It lasts as long as its follower.
type watcher struct {
	*follower
	core *watch.Watcher
	poll alarm
}

func (e *executor) watching(m *wire.Watching) {
	f := e.followers[e.w.chain(m.ChainID).index]
	if f == nil || f.epoch != m.Epoch {
		return
	}
	x := e.w.venue.watchers[f]
	if x == nil {
		x = &watcher{follower: f, core: watch.New(e.w.shard, len(e.w.shards))}
		x.poll, e.w.venue.watchers[f] = alarm{owner: e.process, ring: x.step}, x
	}
	x.core.Tell(m)
	x.step()
}

func (x *watcher) step() {
	if x.executor.followers[x.chain.index] != x.follower || x.core.Idle() {
		return
	}
	view := watch.View{Headers: x.set.Headers, Final: x.told.Chain.Final, Followed: x.told.Chain.Cursor.Hash != common.Hash{}}
	view.Head, _ = x.Head()
	view.Informants, view.Quorum = x.set.Informants(x.clock())
	asks, reports := x.core.Step(view, x.monotonic())
	for _, ask := range asks {
		x.serve(ask)
	}
	for _, report := range reports {
		for i := range report.Answers {
			a := &report.Answers[i]
			x.w.logf("%s reports stop %d at block %d: kind %d %s", x.Name, stopID(a.Subject), report.At.Number, a.Kind, a.Detail)
			if a.Kind == wire.OwesOrder {
				a.Spec = x.core.Definition(report).RunSpec(a.Subject, a.Version, a.Spec)
			}
		}
		x.executor.store.send(&wire.Message{Resolved: report})
	}
	x.poll.set(watch.Poll)
}

func (x *watcher) serve(ask *watch.Ask) {
	l, result := x.links[ask.Of.Place], watch.Result{}
	take := func(result watch.Result) {
		x.core.Take(ask, result, x.monotonic())
		x.step()
	}
	x.metered(l, ask.Kind(), 1, nil, nil, func() { take(watch.Result{Err: errRationed}) }, func() {
		began := x.w.now
		x.call(l.node, ask.Timeout, x.w.rates.hungRead, func() { result = x.w.venue.serve(l.node, ask) }, func(answered bool) {
			switch {
			case answered && ask.Question != nil && x.w.venue.resolverTakes > 0:
				x.executor.after(x.w.venue.resolverTakes, func() { take(result) })
			case answered:
				take(result)
			case x.w.now-began >= ask.Timeout-time.Millisecond:
				take(watch.Result{Err: chain.ErrRefused})
			default:
				take(watch.Result{Err: errNoAnswer})
			}
		})
	})
}
