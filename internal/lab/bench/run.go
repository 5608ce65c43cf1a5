package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

const (
	// settleLimit is how long orders may take to end after the load: a gap's limit, and finality.
	settleLimit = audit.GapLimit + 30*time.Second
	// headStart lets every part of the harness be ready before the first order is due.
	headStart = 200 * time.Millisecond
)

// run is one scenario under way.
type run struct {
	*plan
	*site
	// dir holds all that the run writes.
	dir string
	// cleanups run last first.
	cleanups []func()

	record *audit.Record
	spool  spool
	// recorder and onTry feed the audit, and check concludes it. A case without Kestrel's journals or the
	// chains' histories replaces them.
	recorder load.Recorder
	onTry    func(*client.Try)
	check    func(context.Context) (*audit.Report, error)

	// probe asks the cluster about itself, outside the record.
	probe  *client.Client
	watch  *watch
	sender *sender
	// loads are this process's generators, and remote is what the loaders did.
	remote tally
	loads  []*load.Generator

	start, end                time.Time
	storesBefore, storesAfter map[string]storeWork
	// endSampled is when the chains first told their counts after the end.
	endSampled time.Time
	parts      []*Part
	report     *audit.Report
	// races holds a contest's chains, and atFault is told when each episode begins.
	races   []*race
	atFault func()
	// traces are the nodes' steps, if they were asked for.
	traces []*traced

	mu sync.Mutex
	// crashes are the nodes that ended unasked.
	crashes []string
}

func execute(ctx context.Context, p *plan) (result *Result, err error) {
	r := &run{plan: p}
	if r.dir, err = os.MkdirTemp(p.Dir, "kestrel-bench-"); err != nil {
		return nil, err
	}
	defer func() {
		for _, cleanup := range slices.Backward(r.cleanups) {
			cleanup()
		}
		failed := ctx.Err() == nil && (err != nil && r.site != nil || result != nil && result.Err() != nil)
		if !p.Keep && !failed {
			err = errors.Join(err, os.RemoveAll(r.dir))
			return
		}
		if r.record != nil {
			err = errors.Join(err, r.spool.flush(), r.record.Save(filepath.Join(r.dir, "record")))
		}
		r.say("logs, chains and the audit's record are kept in %s", r.dir)
	}()
	r.say("%s, seed %d: starting", p.label(), *p.Seed)
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	return r.perform(ctx)
}

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.company {
		format = fmt.Sprintf("%-18s %s", r.name, format)
	}
	_, _ = fmt.Fprintf(r.Progress, format+"\n", args...) // Progress that nobody reads does not spoil a run.
}

func (r *run) onClose(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

func (r *run) perform(ctx context.Context) (*Result, error) {
	var measured measure
	if r.contest != nil {
		if err := r.enter(ctx); err != nil {
			return nil, err
		}
	}
	if r.prepare != nil {
		var err error
		if measured, err = r.prepare(ctx, r); err != nil {
			return nil, err
		}
	}
	if err := r.drive(ctx); err != nil {
		return nil, err
	}
	r.say("the load has ended; waiting for finality, then auditing")
	var err error
	if r.report, err = r.check(ctx); err != nil {
		return nil, err
	}
	r.watch.stop()
	if err := r.everyRace(ctx, (*race).readStall); err != nil {
		return nil, err
	}
	if err := r.everyRace(ctx, (*race).breakDown); err != nil {
		return nil, err
	}
	return r.result(measured), r.writeBlocks()
}

// drive sends the load while the episodes take their turns.
func (r *run) drive(ctx context.Context) error {
	send, err := r.readyLoad(ctx)
	if err != nil {
		return err
	}
	if r.Trace {
		stop, err := r.startTracing(ctx)
		if err != nil {
			return err
		}
		defer stop()
	}
	r.storesBefore = r.readStores(ctx)
	r.start = time.Now().Add(headStart)
	r.watch = r.startWatch(ctx)
	r.onClose(r.watch.stop)
	sending, finish := context.WithCancel(ctx)
	defer finish()
	work, ctx := errgroup.WithContext(ctx)
	work.Go(func() error { return r.profile(ctx) })
	work.Go(func() error { return send(ctx, sending.Done()) })
	work.Go(func() error {
		var err error
		switch {
		case r.contest != nil:
			err = r.compete(ctx)
		case len(r.episodes) > 0:
			err = r.playEpisodes(ctx)
			finish()
		default:
			err = r.sleepUntil(ctx, r.loadConfig().Duration())
		}
		r.end = time.Now()
		r.endSampled = r.watch.sampleUntil(ctx, counted)
		r.storesAfter = r.readStores(ctx)
		return err
	})
	return work.Wait()
}

func (r *run) loadConfig() load.Config { return r.load(r.chainIDs()) }

// sleepUntil waits until the load has run for d.
func (r *run) sleepUntil(ctx context.Context, d time.Duration) error {
	return load.Sleep(ctx, time.Until(r.start.Add(d)))
}

// since returns the seconds from the load's start to t.
func (r *run) since(t time.Time) float64 { return rounded(t.Sub(r.start).Seconds()) }

// readyLoad returns what sends the load, from here or from the loaders, until its schedule ends or finish closes.
func (r *run) readyLoad(ctx context.Context) (func(ctx context.Context, finish <-chan struct{}) error, error) {
	if err := r.connect(); err != nil {
		return nil, err
	}
	if len(r.Loaders) > 0 {
		return r.readyLoaders(ctx)
	}
	generator, err := r.generator(r.loadConfig())
	return func(ctx context.Context, finish <-chan struct{}) error {
		return runUntil(ctx, generator, r.start, finish)
	}, err
}

func runUntil(ctx context.Context, generator *load.Generator, start time.Time, finish <-chan struct{}) error {
	done := make(chan error)
	go func() { done <- generator.Run(ctx, start) }()
	select {
	case err := <-done:
		return err
	case <-finish:
		generator.Finish()
		return <-done
	}
}

func (r *run) connect() (err error) {
	if r.sender == nil {
		if r.sender, err = newSender(r.api, r.Requests, r.onTry); err == nil {
			r.onClose(r.sender.Close)
		}
	}
	return err
}

// generator adds a load to the run. Each has keys of its own.
func (r *run) generator(config load.Config) (*load.Generator, error) {
	if err := r.connect(); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	config.Seed = subSeed(config.Seed, len(r.loads)+len(r.Loaders))
	generator, err := load.New(config, r.sender.Client, r.recorder)
	if err == nil {
		r.loads = append(r.loads, generator)
	}
	return generator, err
}

// subSeed gives a run's nth load a seed that no other run's small seed shares.
func subSeed(seed uint64, n int) uint64 { return seed ^ uint64(n)<<48 }

// sent sums up what this process's loads have done so far.
func (r *run) sent() (total tally) {
	r.mu.Lock()
	generators := slices.Clone(r.loads)
	r.mu.Unlock()
	for _, g := range generators {
		total.add(tally{Counts: g.Counts()})
	}
	return total
}

// checkRecord is the full audit.
func (r *run) checkRecord(ctx context.Context) (*audit.Report, error) {
	sent := r.sent()
	saved := sent.Saved
	if r.Cluster == "" { // It began empty, so a repeat is a client's second try, which was answered before its first.
		saved += sent.Repeated
	}
	if sent.Offered > 0 && saved == 0 {
		return nil, fmt.Errorf("no order was saved: %w", cmp.Or(r.loads[0].LastRefusal(), errors.New("no answers, or this seed was used before")))
	}
	patience := settleLimit
	if r.finality != nil {
		patience += r.finality(r.duration())
	}
	limited, cancel := context.WithTimeout(ctx, patience+overtime)
	defer cancel()
	defer r.hurryFinality(ctx)()
	if err := r.spool.flush(); err != nil {
		return nil, err
	}
	if err := r.record.Collect(limited, r.api, patience); err != nil {
		return nil, err
	}
	r.watch.stop()
	if err := r.fetchHistories(ctx); err != nil {
		return nil, err
	}
	report, err := audit.Check(r.record)
	if err == nil {
		r.correctClocks(report)
	}
	return report, err
}
