// Package bench measures a cluster under the loads and faults of its targets.
//
// A case is data: one or more scenarios, each a load, some episodes that disturb it, and goals that name
// figures of the result. Every scenario runs on a fresh cluster unless one is given, and every one is audited.
// Waits come from the audit, so they start when the load meant to submit and end in the chain's own log.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// stagger keeps runs that share the machine from all starting at once.
const stagger = 5 * time.Second

// How orders that arrive one by one become HTTP requests.
const (
	// Separate gives each its own.
	Separate = "separate"
	// Gathered lets the Go client join those of one millisecond, as it does by default.
	Gathered = "gathered"
)

// What all the stops of a cascade may have in common.
const (
	HotTag    = "tag"
	HotMarket = "market"
)

// Options choose a case and say how to depart from it. A zero field keeps the case's value.
type Options struct {
	Case string
	// Only keeps the parts whose names contain one of these.
	Only []string
	// Seed is drawn at random if it is nil.
	Seed *uint64

	Seconds, Rate, Batch int
	// Orders is the size of the case's burst, and Resting that of its book of stops.
	Orders, Resting int
	// StoredKeys is how many ended orders the stores start with.
	StoredKeys int
	// Requests is Separate or Gathered.
	Requests string
	// Bare sends orders without preconditions or simulation.
	Bare bool
	// GasLimits gives each order of an R case a gas limit.
	GasLimits bool
	// Declared sets reverts_without_gas for the venue of a guarded R case.
	Declared bool
	// Quotas states the providers' quotas in an R case's cluster.toml.
	Quotas bool
	Layout devnet.Layout
	// CPUs is the threads of each node, by role.
	CPUs map[string]int
	// Set changes cluster.toml. Its keys are "tuning.NAME" and "chain.NAME".
	Set map[string]string

	// Models are the model chains of a case on full chains, and Elasticity how readily others leave them as fees rise.
	Models     []string
	Elasticity float64
	// Market is the shape of their outside demand.
	Market string
	// Room multiplies the gas of their blocks, and Providers the quotas and the gas of an R case's providers.
	Room, Providers int
	// Burn has an R case's trades burn their gas, which costs a simulated chain less than the venue's work.
	Burn bool
	// Hot gives all of a cascade's stops one HotTag or one HotMarket.
	Hot string

	// Binary is the kestrel executable. The default is the running one.
	Binary string
	// Nodes, if it is set, is another build for the stores, signers and executors.
	Nodes string
	// Dir is where clusters are made. The default is the system's temporary directory.
	Dir string
	// Keep leaves each cluster's logs, chains and record. A run that fails keeps them anyway.
	Keep bool
	// Profile is a directory for each process's CPU profile.
	Profile string
	// Trace follows each order of a cascade through the nodes.
	Trace bool

	// Cluster is the cluster.json or cluster.toml of a running cluster to use.
	Cluster string
	// Witnesses and Loaders are the URLs of sidecars: beside the chains, and sharing the load.
	Witnesses, Loaders []string

	// Progress is written a line a second.
	Progress io.Writer
}

// Run runs a case. The error means that there is no result; missed goals and violations are in the result.
func Run(ctx context.Context, o Options) (*Result, error) {
	at := slices.IndexFunc(cases, func(c benchCase) bool { return strings.EqualFold(c.name, strings.TrimSpace(o.Case)) })
	if at < 0 {
		return nil, fmt.Errorf("there is no case %q; there are:\n%s", o.Case, List())
	}
	return cases[at].run(ctx, o)
}

// List describes the cases, with the names of their parts.
func List() string {
	var b strings.Builder
	for _, c := range cases {
		fmt.Fprintf(&b, "%-14s %s\n", c.name, c.title)
		if parts := c.partNames(); len(parts) > 1 {
			for _, part := range parts {
				fmt.Fprintf(&b, "%-14s   %s\n", "", part)
			}
		}
	}
	return b.String()
}

// benchCase is one row of the table of cases.
type benchCase struct {
	name, title string
	scenarios   []scenario
	// compare adds the figures that need several scenarios, which goals then judge.
	compare func(*Result)
	goals   []goal
	// together runs the scenarios side by side.
	together bool
}

// scenario is one load on one cluster.
type scenario struct {
	name string
	// plan departs from the standard plan. Options apply after it.
	plan func(*plan)
	// prepare runs before the load, and may return what to measure after it.
	prepare func(context.Context, *run) (measure, error)
	// episodes take turns while the load runs.
	episodes []episode
	goals    []goal
	// contest, if it is set, fills the chains, and holds the result against the ideal sender's.
	contest *contest
}

// measure adds figures once the audit is done.
type measure func(*run, Figures)

func (c benchCase) partNames() (names []string) {
	for _, s := range c.scenarios {
		if len(s.episodes) == 0 || s.contest != nil {
			names = append(names, s.name)
			continue
		}
		for _, e := range s.episodes {
			names = append(names, e.name)
		}
	}
	return names
}

func (c benchCase) run(ctx context.Context, o Options) (*Result, error) {
	if o.Seed == nil {
		o.Seed = new(uint64(rand.Uint32()))
	}
	if o.Progress == nil {
		o.Progress = io.Discard
	}
	for _, name := range o.Models {
		if !slices.Contains(simchain.Models, name) {
			return nil, fmt.Errorf("--chain-model %s: the models are %s", name, strings.Join(simchain.Models, ", "))
		}
	}
	scenarios := c.selected(o.Only, o.Models)
	if len(scenarios) == 0 {
		return nil, fmt.Errorf("the choice of --only and --chain-model matches no part of %s; it has: %s", c.name, strings.Join(c.partNames(), ", "))
	}
	if len(scenarios) > 1 && o.Cluster != "" {
		return nil, fmt.Errorf("the runs of %s need different clusters, so choose with --only among: %s", c.name, strings.Join(c.partNames(), ", "))
	}
	runs, err := c.execute(ctx, scenarios, o)
	if err != nil {
		return nil, err
	}
	holdAgainstR2(runs)
	top := combine(runs)
	if c.compare != nil && len(runs) == len(c.scenarios) {
		c.compare(top)
		top.Goals = append(top.Goals, judge("", top, c.goals)...)
	}
	top.conclude()
	return top, nil
}

func (c benchCase) execute(ctx context.Context, scenarios []scenario, o Options) ([]*Result, error) {
	plans, runs := make([]*plan, len(scenarios)), make([]*Result, len(scenarios))
	for i, s := range scenarios {
		var err error
		if plans[i], err = makePlan(c.name, s, o); err != nil {
			return nil, err
		}
	}
	work, working := errgroup.WithContext(ctx)
	if !c.together {
		work.SetLimit(1)
	}
	for i, p := range plans {
		if p.company = c.together && len(plans) > 1; p.company && i > 0 {
			_ = load.Sleep(working, stagger) // The run reports it.
		}
		work.Go(func() (err error) {
			if runs[i], err = execute(working, p); err != nil {
				return fmt.Errorf("%s: %w", p.label(), err)
			}
			runs[i].Title = c.title
			return nil
		})
	}
	err := work.Wait()
	if ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	return runs, err
}

func (c benchCase) selected(only, models []string) (kept []scenario) {
	wanted := func(name string) bool {
		return len(only) == 0 || slices.ContainsFunc(only, func(part string) bool {
			return strings.Contains(name, strings.ToLower(strings.TrimSpace(part)))
		})
	}
	for _, s := range c.scenarios {
		if s.contest != nil && len(s.contest.chosen(models)) == 0 {
			continue
		}
		whole := (len(s.episodes) == 0 || s.contest != nil) && wanted(s.name)
		s.episodes = slices.DeleteFunc(slices.Clone(s.episodes), func(e episode) bool { return !whole && !wanted(e.name) })
		if whole || len(s.episodes) > 0 {
			kept = append(kept, s.byCluster(models)...)
		}
	}
	return kept
}

// byCluster returns the scenario once for each cluster that it needs.
func (s scenario) byCluster(models []string) (each []scenario) {
	if s.contest == nil || !s.contest.apart {
		return one(s)
	}
	for _, name := range s.contest.chosen(models) {
		alone := s
		alone.contest = s.contest.with(func(c *contest) { c.models = []string{name} })
		each = append(each, alone)
	}
	return each
}
