package chaos

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/drill"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	pollInterval = 100 * time.Millisecond
	askTimeout   = 3 * time.Second
	// openSeconds bounds the seconds of load that are being served at once. Later ones
	// wait, and keep their clocks.
	openSeconds = 16
	// seedsPerRun leaves each second of a run a seed of its own, for twelve days.
	seedsPerRun = 1 << 20
)

// trial is one run. Its steps return no errors, so that a scenario reads as a script: each notes
// what went wrong as a finding, and the script goes on to undo its faults.
type trial struct {
	Options
	ctx     context.Context
	cluster *devnet.Cluster
	network *partition.Network

	configs   []simchain.Config
	info      devnet.Info
	chainIDs  []uint64
	chains    map[uint64]*simchain.Control
	record    *audit.Record
	apiConfig client.Config
	// api gathers orders into batches, and separate sends each in a request of its own.
	api, separate *client.Client
	probes        *load.Exchange
	collected     bool
	drilled       *drill.Result
	sources       map[string]*priceSource
	// doomed holds the keys, and tolerated the reasons, of the failures that the scenario causes.
	doomed, tolerated []string
	// holds are those whose orders only a no-op can clear.
	holds        []heldSlots
	wantsNoNoops bool

	mu       sync.Mutex
	findings []string
	faults   int
	probed   uint64
	// mayExit holds the nodes whose disks are corrupt or full, and lastWords how those ended.
	mayExit   map[string]bool
	lastWords map[string]string
}

func newTrial(ctx context.Context, options Options) *trial {
	if options.Log == nil {
		options.Log = io.Discard
	}
	return &trial{Options: options, ctx: ctx, chains: map[uint64]*simchain.Control{}, mayExit: map[string]bool{}, lastWords: map[string]string{}}
}

func (t *trial) connect(info devnet.Info, setup audit.Setup) (err error) {
	t.info = info
	for _, chain := range info.Chains {
		if chain.Control == "" {
			return fmt.Errorf("chain %d has no control URL: the audit needs simulated chains", chain.ChainID)
		}
		if t.chains[chain.ChainID], err = simchain.NewControl(chain.Control); err != nil {
			return err
		}
		t.chainIDs = append(t.chainIDs, chain.ChainID)
		config := simchain.Default(chain.ChainID)
		if t.Model != "" {
			config = t.configs[0]
		}
		known := audit.ChainOf(config, chain.DataDir)
		known.Endpoints = len(chain.RPC)
		setup.Chains = append(setup.Chains, known)
	}
	if t.probes, err = load.NewExchange(load.Config{Seed: t.Seed * seedsPerRun, Chains: t.chainIDs}); err != nil {
		return err
	}
	t.record = audit.NewRecord(setup)
	t.apiConfig = load.BoundSockets(client.Config{URLs: info.API, Token: info.Token, OnTry: t.record.Observe})
	t.apiConfig.Transport = pool{t.apiConfig.Transport}
	if t.api, err = client.New(t.apiConfig); err != nil {
		return err
	}
	config := t.apiConfig
	config.Separate = true
	t.separate, err = client.New(config)
	return err
}

// startLoad sends one second of load after another, so that stopping abandons no request.
func (t *trial) startLoad(scenario Scenario) (stop func()) {
	going, end := context.WithCancel(t.ctx)
	var loads sync.WaitGroup
	room := make(chan struct{}, openSeconds)
	var mix load.Mix
	if scenario.everything {
		mix = load.Everything()
		swings := load.Config{Stages: []load.Stage{{Duration: seedsPerRun * time.Second}}, Mine: t.mine}
		loads.Go(func() { t.send(going, swings, time.Now()) })
		for _, chainID := range t.chainIDs {
			loads.Go(func() { t.sendLimits(going, chainID) })
		}
	}
	loads.Go(func() {
		for n, start := uint64(1), time.Now(); load.Sleep(going, time.Until(start)) == nil; n++ {
			config := load.Config{Seed: t.Seed*seedsPerRun + n, Mix: mix, Stages: []load.Stage{{Rate: t.Rate, Duration: time.Second}}}
			from := start
			room <- struct{}{}
			loads.Go(func() {
				defer func() { <-room }()
				t.send(t.ctx, config, from)
			})
			start = start.Add(time.Second)
		}
	})
	return func() {
		end()
		loads.Wait()
	}
}

func (t *trial) send(ctx context.Context, config load.Config, start time.Time) {
	config.Chains = t.chainIDs
	api := t.api
	if config.Seed%2 == 0 {
		api = t.separate
	}
	if generator, err := load.New(config, api, t.record); t.check(err) {
		_ = generator.Run(ctx, start) // It fails only when ctx ends.
	}
}

// burst submits more orders at one instant. A run has one at most.
func (t *trial) burst(orders int) {
	stages := []load.Stage{{Duration: time.Millisecond}}
	t.send(t.ctx, load.Config{Seed: (t.Seed+1)*seedsPerRun - 1, Stages: stages, Bursts: []load.Burst{{Orders: orders}}}, time.Now())
}

// mine moves a price. On a model chain it waits for the next block, since blocks of its own would outnumber the chain's.
func (t *trial) mine(ctx context.Context, chainID uint64, data []byte) error {
	_, err := t.chains[chainID].MineOutside(ctx, simchain.Outside{To: perps.Address, Data: data, InSlot: t.Model != ""})
	return err
}

func (t *trial) logf(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, _ = fmt.Fprintf(t.Log, "%s %s\n", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// expect notes a finding unless ok, and returns ok.
func (t *trial) expect(ok bool, format string, args ...any) bool {
	if !ok && t.ctx.Err() == nil {
		t.logf("FINDING: "+format, args...)
		t.locked(func() { t.findings = append(t.findings, fmt.Sprintf(format, args...)) })
	}
	return ok
}

func (t *trial) check(err error) bool { return t.expect(err == nil, "%v", err) }

func (t *trial) locked(do func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	do()
}

func (t *trial) failed() (failed bool) {
	t.locked(func() { failed = len(t.findings) > 0 })
	return failed || t.ctx.Err() != nil
}

func (t *trial) exited(name string, err error) {
	var allowed bool
	if t.locked(func() { allowed, t.lastWords[name] = t.mayExit[name], err.Error() }); allowed {
		t.logf("%s stopped, as it may", name)
	} else {
		t.check(err)
	}
}

// fault runs one that do causes and undoes, and tells the audit.
func (t *trial) fault(f audit.Fault, do func()) {
	t.logf("%s", f.Name)
	f.Start = time.Now()
	do()
	f.End = time.Now()
	t.logf("  undone: %s", f.Name)
	t.record.NoteFault(f)
	t.locked(func() { t.faults++ })
}

// blocking describes a fault under which any lane may stand still, and survivable one under which none may.
func blocking(format string, args ...any) audit.Fault {
	return audit.Fault{Name: fmt.Sprintf(format, args...), Blocking: true}
}

func survivable(format string, args ...any) audit.Fault {
	return audit.Fault{Name: fmt.Sprintf(format, args...)}
}

func (t *trial) sleep(d time.Duration) { _ = load.Sleep(t.ctx, d) } // An interrupted script runs through to its end.

// size picks between the stated size and the one for small machines.
func size[T any](t *trial, full, short T) T {
	if t.Short {
		return short
	}
	return full
}

// await polls until a condition holds, for as long as a gap may last. The condition says what is amiss.
func (t *trial) await(what string, condition func(context.Context) error) bool {
	limit := audit.GapLimit
	if t.failed() {
		limit = askTimeout // What follows a failure seldom says more, so the script hurries to its audit.
	}
	for deadline := time.Now().Add(limit); ; t.sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(t.ctx, askTimeout)
		err := condition(ctx)
		cancel()
		if err == nil || t.ctx.Err() != nil || time.Now().After(deadline) {
			return t.expect(err == nil, "waited %s until %s: %v", limit, what, err)
		}
	}
}

// unless returns what is amiss, or nil if ok.
func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}
