package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/node/trace"
)

const (
	// tracePeriod is how often each node is asked for its steps. One that is killed loses those since.
	tracePeriod = 100 * time.Millisecond
	// storesEvery is how many periods pass between readings of a store's metrics, which cost it more.
	storesEvery = 5
)

// traced is what one node has told. Once the tracing has stopped, its times are on this machine's clock.
type traced struct {
	devnet.Node
	steps []trace.Step
	// user and system are its CPU, disk its syncs, and lock a store's time under its lock.
	user, system, disk, lock total
	// ahead is how far its clock is ahead of ours, give or take doubt.
	ahead, doubt int64
}

// total is a count of seconds that a node keeps. It goes on across that node's restarts.
type total struct {
	at     []int64
	sums   []float64
	latest float64
}

func (t *total) add(at time.Time, now float64) {
	sum := 0.0
	if n := len(t.sums); n > 0 && now >= t.latest {
		sum = t.sums[n-1] + now - t.latest
	} else if n > 0 {
		sum = t.sums[n-1] + now
	}
	t.at, t.sums, t.latest = append(t.at, at.UnixNano()), append(t.sums, sum), now
}

// by returns the count at a time, between its two nearest readings.
func (t *total) by(at int64) float64 {
	switch i, _ := slices.BinarySearch(t.at, at); i {
	case 0:
		return 0
	case len(t.at):
		return t.sums[i-1]
	default:
		return t.sums[i-1] + (t.sums[i]-t.sums[i-1])*float64(at-t.at[i-1])/float64(t.at[i]-t.at[i-1])
	}
}

// share returns the part of a span that it counted.
func (t *total) share(from, to int64) float64 {
	return (t.by(to) - t.by(from)) / time.Duration(to-from).Seconds()
}

// startTracing has every node note its steps, until stop is called. They are then in r.traces.
func (r *run) startTracing(ctx context.Context) (stop func(), err error) {
	var nodes []*traced
	for _, node := range r.info.Nodes {
		n := &traced{Node: node, doubt: math.MaxInt64}
		if err := n.read(ctx, r.site); err != nil {
			return nil, fmt.Errorf("--trace needs nodes that are built with -tags faults: %w", err)
		}
		n.steps, nodes = nil, append(nodes, n)
	}
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for _, n := range nodes {
		readers.Go(func() { n.follow(ctx, r.site) })
	}
	return func() { cancel(); readers.Wait(); r.traces = nodes }, nil
}

func (n *traced) follow(ctx context.Context, s *site) {
	for turn, goesOn := 0, true; goesOn; turn++ {
		if w := (storeWork{}); n.Role == devnet.RoleStore && turn%storesEvery == 0 && s.scrape(ctx, n.Node, w.metrics()) == nil {
			n.disk.add(time.Now(), w.syncSeconds)
			n.lock.add(time.Now(), w.busySeconds)
		}
		goesOn = load.Sleep(ctx, tracePeriod) == nil
		_ = n.read(context.WithoutCancel(ctx), s) // A node that is down takes no steps.
	}
	for i := 0; s.local == nil && i < len(n.steps); i++ {
		n.steps[i].At -= n.ahead
	}
}

func (n *traced) read(ctx context.Context, s *site) error {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	var reply trace.Reply
	asked := time.Now()
	if err := fetch(ctx, s.transport(), http.MethodPost, n.Ops+trace.Path, nil, func(body io.Reader) error { return gob.NewDecoder(body).Decode(&reply) }); err != nil {
		return err
	}
	half := time.Since(asked) / 2
	if int64(half) < n.doubt {
		n.ahead, n.doubt = reply.Now-asked.Add(half).UnixNano(), int64(half)
	}
	n.steps = append(n.steps, reply.Steps...)
	n.user.add(asked.Add(half), time.Duration(reply.User).Seconds())
	n.system.add(asked.Add(half), time.Duration(reply.System).Seconds())
	return nil
}

// step is a node's.
type step struct {
	*trace.Step
	node *traced
}

// stepsOf returns all nodes' steps for a chain, and those that name none, in the order of time.
func stepsOf(nodes []*traced, chainID uint64) (steps []step) {
	for _, n := range nodes {
		for i := range n.steps {
			if s := &n.steps[i]; s.Lane.ChainID == chainID || s.Lane.ChainID == 0 {
				steps = append(steps, step{s, n})
			}
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.At, b.At) })
	return steps
}
