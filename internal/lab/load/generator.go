package load

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// Recorder is told when each key was meant to be submitted. An *audit.Record is one.
type Recorder interface {
	Intend(key string, at time.Time)
}

// Counts says how submits have ended so far. A story may submit one key several times.
type Counts struct {
	// Offered counts submits begun. Each later adds to one of the rest.
	Offered int `json:"offered"`
	// Saved and Repeated were answered 202 and 200.
	Saved     int `json:"saved"`
	Repeated  int `json:"repeated"`
	Conflicts int `json:"conflicts"`
	// Refused saved nothing, and Unknown may have, when the client gave up.
	Refused int `json:"refused"`
	Unknown int `json:"unknown"`
}

// Generator sends one load.
type Generator struct {
	exchange *Exchange
	config   Config
	client   *client.Client
	record   Recorder
	finished atomic.Bool
	// resting makes the nth of the rested stops that it has submitted.
	resting func(n int) *client.Request
	rested  int

	mu       sync.Mutex
	counts   Counts
	lateness []time.Duration
	refusal  error
}

// New returns a generator. The client's OnTry should write to the same record, which then holds every request and reply.
func New(config Config, c *client.Client, record Recorder) (*Generator, error) {
	exchange, err := NewExchange(config)
	if err != nil {
		return nil, err
	}
	return &Generator{exchange: exchange, config: exchange.config, client: c, record: record}, nil
}

// Run sends the load, with its clock starting at start, and returns once every request is answered or given up.
// Ending ctx abandons them, and is the only error. Orders that wait for a time are due within seconds of the
// return. Those with a trigger may rest for ever.
func (g *Generator) Run(ctx context.Context, start time.Time) error {
	var oracles, arrivals sync.WaitGroup
	swinging, settle := context.WithCancel(ctx)
	if g.config.Mine != nil {
		for _, chainID := range g.config.Chains {
			oracles.Go(func() { g.swing(swinging, chainID) })
		}
	}
	room := make(chan struct{}, maxInFlight)
	launch := func(meant time.Time, serve func(context.Context)) {
		room <- struct{}{}
		arrivals.Go(func() {
			defer func() { <-room }()
			patient, giveUp := context.WithDeadline(ctx, meant.Add(g.config.Patience))
			defer giveUp()
			g.update(func() { g.lateness = append(g.lateness, time.Since(meant)) })
			serve(patient)
		})
	}
	for b := range schedule(g.config) {
		meant := start.Add(b.at)
		if Sleep(ctx, time.Until(meant)) != nil || g.finished.Load() {
			break
		}
		if b.burst || g.config.Batch > 1 {
			launch(meant, func(ctx context.Context) { _ = g.submitBatch(ctx, meant, g.ordersOf(b)) }) // Counted.
			continue
		}
		for n := range b.count {
			launch(meant, func(ctx context.Context) { g.play(ctx, meant, g.exchange.draw(b.first+n)) })
		}
	}
	if !g.finished.Load() {
		_ = Sleep(ctx, time.Until(start.Add(g.config.Duration()))) // The return reports it.
	}
	arrivals.Wait()
	settle()
	oracles.Wait()
	return ctx.Err()
}

// Finish ends the schedule early. Requests that have begun are seen through.
func (g *Generator) Finish() { g.finished.Store(true) }

func (g *Generator) ordersOf(b bunch) []client.Request {
	orders := make([]client.Request, b.count)
	for i := range b.count {
		t := g.exchange.draw(b.first + i)
		if b.burst && (t.kind == Plain || t.kind == Estimated) {
			t.kind = InBurst
		}
		orders[i] = *t.order()
	}
	return orders
}

func (g *Generator) submitBatch(ctx context.Context, meant time.Time, orders []client.Request) error {
	for i := range orders {
		g.record.Intend(orders[i].Key, meant)
	}
	g.update(func() { g.counts.Offered += len(orders) })
	results, err := g.client.SubmitBatch(ctx, orders)
	g.count(results...)
	return err
}

func (g *Generator) submit(ctx context.Context, order *client.Request) {
	g.update(func() { g.counts.Offered++ })
	result, _ := g.client.Submit(ctx, order) // The result carries the error.
	g.count(result)
}

func (g *Generator) count(results ...client.Result) {
	g.update(func() {
		for _, result := range results {
			switch {
			case result.Err == nil && result.Status == http.StatusAccepted:
				g.counts.Saved++
			case result.Err == nil:
				g.counts.Repeated++
			case errors.Is(result.Err, client.ErrConflict):
				g.counts.Conflicts++
			case errors.Is(result.Err, client.ErrNotSaved):
				g.counts.Refused, g.refusal = g.counts.Refused+1, result.Err
			default:
				g.counts.Unknown++
			}
		}
	})
}

func (g *Generator) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
}

// Counts may be called while the load runs.
func (g *Generator) Counts() (counts Counts) {
	g.update(func() { counts = g.counts })
	return counts
}

// Arrived returns the key of each order that Run has offered, in a load whose arrivals are single submits.
func (g *Generator) Arrived() (keys []string) {
	for n := range uint64(g.Counts().Offered) {
		keys = append(keys, g.exchange.draw(n).key())
	}
	return keys
}

// LastRefusal returns why the latest refused submit saved nothing, or nil.
func (g *Generator) LastRefusal() (err error) {
	g.update(func() { err = g.refusal })
	return err
}

// Lateness returns how long after its time the generator began each request.
func (g *Generator) Lateness() (lateness []time.Duration) {
	g.update(func() { lateness = slices.Clone(g.lateness) })
	return lateness
}

// Sleep waits for d, or returns ctx's error as soon as it has one.
func Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err()
}
