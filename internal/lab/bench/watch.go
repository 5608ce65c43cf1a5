package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	samplePeriod = time.Second
	// sampleLimit keeps a cluster without a leader from delaying the next sample.
	sampleLimit = 800 * time.Millisecond
)

// sample is the cluster at one moment. Every number but memory is a running total.
type sample struct {
	at time.Time
	// answered means that every shard reported counts, terms and epochs.
	answered      bool
	counts        client.Counts
	terms, epochs uint64
	// calls and requests are what the chains' endpoints have served.
	// They are the sample's own if counted is set.
	calls, requests uint64
	counted         bool
	// rechecked is how many orders' calls the chains have simulated on two blocks.
	rechecked int
	usage     map[string]usage
}

// watch samples the cluster once a second, and shows the progress.
type watch struct {
	run   *run
	meter *meter
	stop  func()

	mu      sync.Mutex
	samples []sample
}

func (r *run) startWatch(ctx context.Context) *watch {
	w := &watch{run: r, meter: newMeter(r.site)}
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	w.stop = func() { cancel(); sampler.Wait() }
	sampler.Go(func() {
		for due := time.Duration(0); r.sleepUntil(ctx, due) == nil; due += samplePeriod {
			if s := w.sample(ctx); due > 0 && ctx.Err() == nil {
				r.say("%4.0f s  %s", r.since(s.at), w.describe(s))
			}
		}
	})
	return w
}

func (w *watch) describe(s sample) string {
	if !s.answered {
		return "no answer from a store leader"
	}
	c := s.counts
	line := fmt.Sprintf("queued %-6d sent %-6d included %-7d confirmed %-8d failed %d", c.Queued, c.Sent, c.Included, c.Confirmed, c.Failed)
	if c.Waiting > 0 {
		line += fmt.Sprintf("  resting %d", c.Waiting)
	}
	if sent := w.run.sent(); sent.Offered > 0 {
		line = fmt.Sprintf("offered %-8d %s", sent.Offered, line)
	}
	return line
}

func (w *watch) sample(ctx context.Context) sample {
	w.mu.Lock()
	defer w.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, sampleLimit)
	defer cancel()
	s := sample{at: time.Now()}
	var asking sync.WaitGroup
	asking.Go(func() { s.usage = w.meter.read(ctx) })
	asking.Go(func() { s.answered = s.askCluster(ctx, w.run.probe) })
	if s.counted = s.askChains(ctx, w.run.site) == nil; !s.counted && len(w.samples) > 0 {
		last := w.samples[len(w.samples)-1]
		s.calls, s.requests, s.rechecked = last.calls, last.requests, last.rechecked
	}
	asking.Wait()
	w.samples = append(w.samples, s)
	return s
}

// sampleUntil samples until one is good, and returns its time. On a starved machine any may go unanswered,
// and a figure that rests on such a sample would be zero.
func (w *watch) sampleUntil(ctx context.Context, good func(sample) bool) (at time.Time) {
	await(ctx, askLimit, func(ctx context.Context) bool {
		s := w.sample(ctx)
		at = s.at
		return good(s)
	})
	return at
}

func answered(s sample) bool { return s.answered }
func counted(s sample) bool  { return s.counted }

func (s *sample) askCluster(ctx context.Context, probe *client.Client) bool {
	status, err := probe.Status(ctx)
	if err != nil || slices.ContainsFunc(status.Shards, func(shard client.Shard) bool { return shard.Leader == "" }) {
		return false
	}
	s.counts = status.Counts
	for _, shard := range status.Shards {
		s.terms += shard.Term
	}
	lanes, err := probe.Lanes(ctx)
	for _, lane := range lanes {
		s.epochs += lane.Epoch
	}
	return err == nil
}

func (s *sample) askChains(ctx context.Context, at *site) error {
	if at.tap != nil {
		s.calls, s.requests = at.tap.calls.Load(), at.tap.requests.Load()
	}
	return at.everyChain(func(c *simchain.Control) error {
		status, err := c.Status(ctx)
		s.rechecked += status.Rechecked
		for _, calls := range status.Calls {
			s.calls += calls
		}
		for _, endpoint := range status.Endpoints {
			s.requests += endpoint.Requests
		}
		return err
	})
}

// between returns the samples from one time to another, each end taken to the nearest.
func (w *watch) between(from, to time.Time) []sample {
	w.mu.Lock()
	defer w.mu.Unlock()
	nearest := func(t time.Time) (best int) {
		for i, s := range w.samples {
			if s.at.Sub(t).Abs() < w.samples[best].at.Sub(t).Abs() {
				best = i
			}
		}
		return best
	}
	return slices.Clone(w.samples[nearest(from) : nearest(to)+1])
}

// churn returns how many Raft terms and lease epochs began from the first sample to the last.
func churn(samples []sample) (elections, leaseMoves int) {
	samples = slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return !s.answered })
	if len(samples) == 0 {
		return 0, 0
	}
	first, last := samples[0], samples[len(samples)-1]
	return int(last.terms - first.terms), int(last.epochs - first.epochs)
}

const pollPeriod = 25 * time.Millisecond

// await polls until a condition holds, and reports whether it did within the limit.
func await(ctx context.Context, limit time.Duration, condition func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for !condition(ctx) {
		if load.Sleep(ctx, pollPeriod) != nil {
			return false
		}
	}
	return true
}
