package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const (
	standardRate    = 3000
	standardSeconds = 60
	// chainSlack is how many times its share of the load a default chain fits.
	chainSlack = 5
	// overtime is how much longer than planned the load goes on while an episode is still recovering.
	overtime = 30 * time.Minute
)

var roles = []string{devnet.RoleExecutor, devnet.RoleSigner, devnet.RoleStore, devnet.RoleChain}

// plan is a scenario with every number settled.
type plan struct {
	scenario
	Options
	caseName string
	traders  int
	// randomKeys gives the stored orders keys that do not compress.
	randomKeys bool
	mix        load.Mix
	patience   time.Duration
	// stages replaces the steady load.
	stages func(*plan) []load.Stage
	// peak is the highest rate that the chains must fit, as a multiple of Rate.
	peak float64
	// finality makes blocks take this long to be final, given how long the load lasts.
	finality func(time.Duration) time.Duration
	// leastTurn is the shortest time that an episode is given.
	leastTurn time.Duration
	// routed sends all traffic through proxies that can be cut.
	routed bool
	// spare gives each chain a third endpoint, since an episode takes one out.
	spare bool
	// replyLoss is the chance that a send to an outside chain gets no reply.
	replyLoss float64
	outside   bool
	// models are the chains of a contest.
	models []model
	// company means that other runs share the machine.
	company bool
	// changed lists every departure from the standard load and the default settings.
	changed []string
}

func standardPlan() plan {
	return plan{
		Options: Options{Seconds: standardSeconds, Rate: standardRate, Layout: devnet.Layout{Shape: "brief"}, Set: map[string]string{}},
		traders: load.DefaultTraders, mix: load.Standard(), peak: 1,
	}
}

func makePlan(caseName string, s scenario, o Options) (*plan, error) {
	if min(o.Seconds, o.Rate, o.Batch, o.Orders, o.Resting, o.StoredKeys, o.Room, o.Providers) < 0 {
		return nil, errors.New("--seconds, --rate, --batch, --orders, --resting, --stored-keys, --room and --providers must not be negative")
	}
	p := standardPlan()
	p.caseName, p.scenario = caseName, s
	if s.contest != nil {
		p.contest = s.contest.under(o)
		s.contest.plan(&p)
	}
	if s.plan != nil {
		s.plan(&p)
	}
	if err := p.accepts(o); err != nil {
		return nil, err
	}
	p.override(o)
	if err := p.chooseModels(); err != nil {
		return nil, err
	}
	p.listChanges()
	return &p, p.configure(&config.File{Chains: []config.ChainFile{{}}})
}

// accepts refuses an option that the case could only ignore.
func (p *plan) accepts(o Options) error {
	for role, threads := range o.CPUs {
		if !slices.Contains(roles, role) || threads < 1 {
			return fmt.Errorf("--cpus %s=%d is not a role (%s) and a number from 1", role, threads, strings.Join(roles, ", "))
		}
	}
	l := o.Layout
	shaped := l.Shape != "" || l.Guard || l.Stores+l.Signers+l.Executors+l.Keys+l.Shards+len(o.CPUs)+len(o.Set)+o.StoredKeys != 0
	cascades := p.contest != nil && p.contest.cascades > 0
	switch {
	case !cascades && (o.Orders > 0 && p.Orders == 0 || o.Resting > 0 && p.Resting == 0):
		return fmt.Errorf("%s has no burst for --orders, or no book for --resting", p.caseName)
	case !cascades && (o.Trace || o.Room > 0 || o.Hot != ""):
		return errors.New("--trace, --room and --hot go with a cascade on full chains, such as R2")
	case p.contest == nil && (len(o.Models) > 0 || o.Elasticity != 0 || o.Market != ""):
		return errors.New("--chain-model, --elasticity and --market go with the cases on full chains, C1 to C7 and the R cases")
	case o.GasLimits && (p.contest == nil || p.contest.real == nil):
		return errors.New("--gas-limits goes with the R cases, since the others' orders have limits anyway")
	case o.Declared && (p.contest == nil || p.contest.real == nil || !p.contest.real.guarded || o.Burn || o.Cluster != ""):
		return fmt.Errorf("--declared goes with the guarded parts of the R cases, on their own venue and cluster, and not with %s: choose parts with --only", p.label())
	case (o.Quotas || o.Providers > 0 || o.Burn) && (p.contest == nil || p.contest.real == nil):
		return errors.New("--quotas, --providers and --burn go with the R cases, which have providers and a venue")
	case o.Burn && (p.contest.real.pools || p.contest.real.enforced):
		return fmt.Errorf("%s needs its own venue, so it cannot use --burn: choose another part with --only", p.label())
	case p.outside != (len(l.RPC) > 0):
		return errors.New("--rpc goes with --case anvil, which needs it")
	case o.Cluster == "" && len(o.Witnesses)+len(o.Loaders) > 0:
		return errors.New("--witness and --loader need --cluster")
	case o.Cluster != "" && shaped:
		return errors.New("--cluster is used as it is, so its shape, settings and stored keys cannot be given")
	case o.Cluster != "" && (p.routed || p.outside || o.Nodes != "" || p.finality != nil || p.StoredKeys > 0 || len(p.Set) > 0 && p.contest == nil):
		return fmt.Errorf("%s needs a cluster of its own, so it cannot use --cluster", p.label())
	case len(o.Witnesses)+len(o.Loaders) > 0 && p.contest != nil:
		return fmt.Errorf("%s takes no --witness or --loader: run it on the chains' machine", p.label())
	}
	return nil
}

func (p *plan) override(o Options) {
	own := p.Options
	p.Options = o
	p.Seconds, p.Rate = cmp.Or(o.Seconds, own.Seconds), cmp.Or(o.Rate, own.Rate)
	p.Seconds = max(p.Seconds, len(p.episodes)*int(p.leastTurn.Seconds()))
	p.Orders, p.Resting = cmp.Or(o.Orders, own.Orders), cmp.Or(o.Resting, own.Resting)
	p.StoredKeys, p.Requests = cmp.Or(o.StoredKeys, own.StoredKeys), cmp.Or(o.Requests, own.Requests)
	l := &p.Layout
	l.Shape, l.Keys, l.Shards = cmp.Or(l.Shape, own.Layout.Shape), cmp.Or(l.Keys, own.Layout.Keys), cmp.Or(l.Shards, own.Layout.Shards)
	l.Confirmations, l.Guard = cmp.Or(l.Confirmations, own.Layout.Confirmations), l.Guard || own.Layout.Guard
	p.Bare, p.Set = o.Bare || own.Bare, own.Set
	maps.Copy(p.Set, o.Set)
}

func (p *plan) listChanges() {
	note := func(when bool, format string, args ...any) {
		if when {
			p.changed = append(p.changed, fmt.Sprintf(format, args...))
		}
	}
	note(p.Rate != standardRate && (p.Rate > 0 || p.contest == nil), "%d orders/s", p.Rate)
	note(p.Seconds != standardSeconds && p.Seconds > 0, "%d s", p.Seconds)
	note(p.traders != load.DefaultTraders, "%d traders", p.traders)
	note(p.Batch > 1, "orders arrive and are submitted in batches of %d", p.Batch)
	note(p.Requests == Gathered, "the client gathers each millisecond's orders into one request")
	note(p.Bare, "no preconditions or simulation")
	note(p.GasLimits, "every order gives a gas limit")
	note(p.Declared, "the venue's allow entry has reverts_without_gas")
	note(p.Quotas, "the providers' quotas are stated")
	note(p.mix[load.Doomed] == 0, "no doomed or exclusive orders")
	note(p.mix[load.Lapsing] > 0, "a fifth of the orders lapse within a second")
	note(p.patience > 0, "clients give up after %s", p.patience)
	note(p.Orders > 0, "a burst of %d orders", p.Orders)
	note(p.Resting > 0, "%d resting orders", p.Resting)
	note(p.Room > 1, "blocks have %d times the gas", p.Room)
	note(p.Providers > 1, "providers give %d times as much", p.Providers)
	note(p.Burn, "trades burn their gas")
	note(p.Hot != "", "all stops have one %s", p.Hot)
	note(p.Trace, "the nodes note their steps")
	if note(p.Cluster != "", "an existing cluster, as it was configured"); p.Cluster != "" {
		note(len(p.Loaders) > 0, "the load comes from %d processes", len(p.Loaders))
		return
	}
	l := p.Layout
	note(l.Shape != "brief", "shape %s", l.Shape)
	names := []string{"stores", "signers", "executors", "keys", "shards"}
	for i, count := range []int{l.Stores, l.Signers, l.Executors, l.Keys, l.Shards} {
		note(count != 0, "%s: %d", names[i], count)
	}
	note(l.Guard, "orders go through a guard")
	note(p.StoredKeys > 0, "%d keys already stored", p.StoredKeys)
	note(p.Nodes != "", "the nodes run %s", p.Nodes)
	note(p.contest != nil, "full chains, hurried to finality once the orders have landed")
	note(p.contest != nil && p.contest.hasty, "ethereum has blocks of 6 s")
	note(p.routed, "every link passes through a proxy in the load's process")
	note(p.spare && !p.outside, "three endpoints a chain")
	note(p.outside, "outside chains, behind a recording proxy")
	note(!p.outside && p.contest == nil && p.chainRate() > simchain.DefaultOrderRate, "each chain's blocks and pool fit %d orders/s", p.chainRate())
	note(p.finality != nil, "blocks are final only after the load ends")
	note(len(p.CPUs) > 0, "threads per node: %v", p.CPUs)
	for _, name := range slices.Sorted(maps.Keys(p.Set)) {
		note(true, "%s = %s", name, p.Set[name])
	}
}

func (p *plan) label() string { return strings.TrimSpace(p.caseName + " " + p.name) }

func (p *plan) duration() time.Duration { return time.Duration(p.Seconds) * time.Second }

func (p *plan) chainRate() int {
	return int(float64(p.Rate)*p.peak) * chainSlack / len(simchain.Defaults())
}

// chains returns the simulated chains.
func (p *plan) chains() []simchain.Config {
	if p.outside {
		return nil
	}
	list := p.defaultChains
	if p.contest != nil {
		list = p.modelChains
	}
	chains := list()
	for i := 0; p.spare && i < len(chains); i++ {
		chains[i] = chains[i].WithSpareEndpoint()
	}
	return chains
}

func (p *plan) defaultChains() []simchain.Config {
	chains := simchain.Defaults()
	for i := range chains {
		c := &chains[i]
		*c = c.SizedFor(p.chainRate())
		c.Seed += *p.Seed
		if p.finality != nil {
			c.FinalityDepth = uint64(p.finality(p.duration()) / time.Duration(c.BlockTime))
			c.StateBlocks += c.FinalityDepth
		}
	}
	return chains
}

func (p *plan) load(chains []uint64) load.Config {
	c := load.Config{Seed: *p.Seed, Chains: chains, Traders: p.traders, Mix: p.mix, Batch: p.Batch, Bare: p.Bare, Patience: p.patience}
	if i := slices.IndexFunc(p.models, func(m model) bool { return m.config.ChainID == chains[0] }); i >= 0 {
		c.Gas = p.models[i].rules.OrderGas - p.models[i].config.ExtraGas
	}
	switch {
	case p.stages != nil:
		c.Stages = p.stages(p)
	case len(p.episodes) > 0 && p.contest == nil:
		c.Stages = []load.Stage{{Rate: p.Rate, Duration: p.duration() + overtime}}
	default:
		c.Stages = []load.Stage{{Rate: p.Rate, Duration: p.duration()}}
	}
	return c
}

// configure applies Set, as if each were a line of cluster.toml.
func (p *plan) configure(file *config.File) error {
	for i := 0; p.contest != nil && p.contest.real != nil && i < len(file.Chains); i++ {
		if !p.Burn { // The perps contract is allowed already.
			file.Chains[i].Allow = append(file.Chains[i].Allow, config.AllowFile{To: config.Address(p.contest.real.venue()), RevertsWithoutGas: p.Declared})
		}
		if p.Quotas {
			file.Chains[i].Quota = quotasOf(p.contest.real.providers)
		}
	}
	for name, value := range p.Set {
		table, key, _ := strings.Cut(name, ".")
		var targets []any
		if table == "tuning" {
			targets = append(targets, &file.Tuning)
		}
		for i := 0; table == "chain" && i < len(file.Chains); i++ {
			targets = append(targets, &file.Chains[i])
		}
		if len(targets) == 0 {
			return fmt.Errorf("--set %s: the name must start with tuning. or chain", name)
		}
		if _, err := strconv.Atoi(value); err != nil && value != "true" && value != "false" {
			value = strconv.Quote(value)
		}
		for _, target := range targets {
			if err := toml.NewDecoder(strings.NewReader(key + " = " + value)).DisallowUnknownFields().Decode(target); err != nil {
				return fmt.Errorf("--set %s: no such setting, or not a value for it: %w", name, err)
			}
		}
	}
	return nil
}
