package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// askLimit bounds one question to a cluster that should be up.
const askLimit = 10 * time.Second

// clientName stands for the load in a routed network.
const clientName = "client"

// site is the cluster under test.
type site struct {
	info  devnet.Info
	api   client.Config
	setup audit.Setup
	// controls steer the simulated chains, in the order of info.Chains.
	controls []*simchain.Control

	// local is nil for a cluster that the run did not start, and network unless the plan is routed.
	local   *devnet.Cluster
	network *partition.Network
	// tap stands in front of outside chains.
	tap *tap
	// witnesses holds the sidecar beside each chain that is on another machine.
	witnesses map[uint64]*remote
	// clockError is the most by which a wait may be wrong because it spans two clocks.
	clockError time.Duration
}

var errNotLocal = errors.New("only a cluster that bench started can have its nodes stopped: run T1 with --plot, and fail the machines yourself")

func (r *run) open(ctx context.Context) (err error) {
	r.check = r.checkRecord
	switch {
	case r.Cluster != "":
		err = r.join(ctx)
	case r.outside:
		err = r.startOutside(ctx)
	default:
		err = r.startLocal(ctx, nil)
	}
	if err != nil {
		return err
	}
	for _, chain := range r.info.Chains {
		if chain.Control != "" {
			control, err := simchain.NewControl(chain.Control)
			if err != nil {
				return err
			}
			r.controls = append(r.controls, control)
		}
	}
	if r.probe, err = client.New(r.api); err != nil {
		return err
	}
	r.onClose(r.probe.Close)
	if r.recorder == nil {
		r.record = audit.NewRecord(r.setup)
		r.recorder, r.spool.observe, r.onTry = r.record, r.record.Observe, r.spool.add
	}
	if r.StoredKeys > 0 {
		if err := r.preload(ctx); err != nil {
			return err
		}
	}
	r.settle(ctx)
	return nil
}

// settle lets a new cluster finish spreading its leases, which is no failover.
func (r *run) settle(ctx context.Context) {
	const quiet = 750 * time.Millisecond
	last := sample{at: time.Now()}
	await(ctx, askLimit, func(ctx context.Context) bool {
		now := sample{at: time.Now()}
		if !now.askCluster(ctx, r.probe) || now.epochs != last.epochs {
			last = now
		}
		return now.at.Sub(last.at) >= quiet
	})
}

// startLocal starts a cluster, with rpc in place of the simulated chains if it is given.
func (r *run) startLocal(ctx context.Context, rpc [][]string) (err error) {
	s, chains := &site{}, r.chains()
	options := devnet.Options{
		Dir: filepath.Join(r.dir, "net"), Binary: r.Binary, Layout: r.Layout, Chains: chains, CPUs: r.CPUs, OnExit: r.noteCrash,
		Configure: func(file *config.File) { _ = r.configure(file) }, // makePlan has tried it.
	}
	if r.Nodes != "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		options.Binary, options.ChainBinary = r.Nodes, cmp.Or(r.Binary, self)
	}
	if options.RPC = rpc; r.routed {
		s.network = partition.New()
		options.Route = s.network.Route
		r.onClose(s.network.Close)
	}
	if s.local, err = devnet.Start(ctx, options); err != nil {
		return err
	}
	r.site, s.info = s, s.local.Info()
	r.onClose(func() {
		// Nothing that a clean shutdown would save is needed again.
		_ = s.local.Kill(s.local.Names(roles...)...)
		_ = s.local.Stop()
	})
	for i, chain := range chains {
		s.setup.Chains = append(s.setup.Chains, audit.ChainOf(chain, s.info.Chains[i].DataDir))
	}
	cluster, err := config.Load(s.info.Config)
	if err != nil {
		return err
	}
	s.setup.MaxCheckAge = cluster.Tuning.MaxCheckAge
	s.setup.Prompt = r.hasPromptEndpoints()
	if s.api.URLs, err = s.routesToAPI(); err != nil {
		return err
	}
	s.api.Token = s.info.Token
	return nil
}

// hasPromptEndpoints reports whether no cut and no provider can make an endpoint late with a block. An episode that can says so itself.
func (p *plan) hasPromptEndpoints() bool {
	return !p.routed && (p.contest == nil || p.contest.real == nil && p.contest.quota == 0)
}

// routesToAPI lets a cut separate an executor from its clients too.
func (s *site) routesToAPI() ([]string, error) {
	urls := slices.Clone(s.info.API)
	for i, name := range s.local.Names(devnet.RoleExecutor) {
		if s.network != nil {
			address, err := s.network.Route(clientName, name, strings.TrimPrefix(urls[i], "http://"))
			if err != nil {
				return nil, err
			}
			urls[i] = "http://" + address
		}
	}
	return urls, nil
}

func (r *run) noteCrash(name string, err error) {
	r.say("%v", err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.crashes = append(r.crashes, name)
}

func (s *site) chainIDs() (ids []uint64) {
	for _, chain := range s.info.Chains {
		ids = append(ids, chain.ChainID)
	}
	return ids
}

// everyChain changes all simulated chains.
func (s *site) everyChain(change func(*simchain.Control) error) error {
	for i, control := range s.controls {
		if err := change(control); err != nil {
			return fmt.Errorf("chain %d: %w", s.info.Chains[i].ChainID, err)
		}
	}
	return nil
}

func (s *site) setFaults(ctx context.Context, faults simchain.Faults) error {
	return s.everyChain(func(c *simchain.Control) error { return c.SetFaults(ctx, faults) })
}

func (s *site) heal(ctx context.Context) error {
	return s.everyChain(func(c *simchain.Control) error { return c.Heal(ctx) })
}

// ask puts a time limit on one of the client's calls, which would otherwise retry for ever.
func ask[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	return call(ctx)
}

// transport reaches the nodes' ops addresses.
func (s *site) transport() http.RoundTripper { return cmp.Or(s.api.Transport, http.DefaultTransport) }
