package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/lab/bench"
)

type benchCmd struct {
	Case    string   `default:"T1" placeholder:"NAME" help:"What to measure (default: ${default})."`
	List    bool     `help:"List the cases and their parts."`
	Only    []string `placeholder:"PART" help:"Run only the parts whose names contain this, such as store-leader or paused."`
	Seconds *int     `placeholder:"N" help:"How long the load lasts."`
	Seed    *uint64  `placeholder:"N" help:"Decides the keys, orders and arrival times (default: a new one)."`
	JSON    bool     `help:"Print one JSON object."`
	Plot    string   `type:"path" placeholder:"FILE.svg" help:"Draw the wait against time, with the faults marked."`
	Profile string   `type:"path" placeholder:"DIR" help:"Save a CPU profile of each node. It needs a build with -tags faults."`
	Trace   bool     `help:"Show where the time of a cascade goes. It needs a build with -tags faults."`
	Dir     string   `type:"existingdir" placeholder:"DIR" help:"Make the cluster on this disk (default: the temporary directory)."`
	Keep    bool     `help:"Keep the logs, chains and record. A failed run keeps them anyway."`

	Rate       *int   `group:"Load" placeholder:"N" help:"Orders a second."`
	Requests   string `group:"Load" enum:",separate,gathered" default:"" placeholder:"separate|gathered" help:"One HTTP request for each order, or for each millisecond's orders (the default from 30,000/s)."`
	Batch      int    `group:"Load" placeholder:"N" help:"Orders arrive N at a time, in one request."`
	Orders     *int   `group:"Load" placeholder:"N" help:"The size of the burst in T2, T6 and triggers, and of each chain's cascade in the C and R cases."`
	Resting    *int   `group:"Load" placeholder:"N" help:"Resting orders in triggers, and beside a cascade."`
	StoredKeys *int   `group:"Load" placeholder:"N" help:"Ended orders that the stores start with."`
	Bare       bool   `group:"Load" help:"Send orders without preconditions or simulation."`
	GasLimits  bool   `group:"Load" help:"Give each order of an R case a gas_limit, which by default none has."`
	Declared   bool   `group:"Load" help:"Set reverts_without_gas for a guarded R case's venue, which by default lacks it."`
	Quotas     bool   `group:"Load" help:"State the providers' quotas in an R case, which by default Kestrel must learn."`

	Shape      string `group:"Cluster" placeholder:"small|brief" help:"brief, unless the case says otherwise."`
	countFlags `group:"Cluster"`
	Guard      bool              `group:"Cluster" help:"Send the orders through a guard."`
	CPUs       map[string]int    `group:"Cluster" name:"cpus" placeholder:"ROLE=N" help:"Threads for each node of a role. Repeatable."`
	Set        map[string]string `group:"Cluster" placeholder:"NAME=VALUE" help:"Change a setting, such as tuning.lease=300ms or chain.fee_headroom=2. Repeatable."`
	Nodes      string            `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"Run the stores, signers and executors from another build."`
	RPC        []string          `group:"Cluster" name:"rpc" sep:"none" placeholder:"URL" help:"A fresh anvil node for --case anvil. Repeat it for each chain."`

	ChainModel []string `group:"Full chains" placeholder:"NAME" help:"Run only on this model chain: ethereum, base, arbitrum, arbitrum-async or nitro. Repeatable."`
	Elasticity float64  `group:"Full chains" placeholder:"E" help:"How readily others leave as fees rise, such as 0.03 or 1.5 (default: drawn from the seed)."`
	Market     string   `group:"Full chains" placeholder:"SHAPE" help:"The shape of outside demand, such as steady or surge (default: drawn from the seed)."`
	Room       int      `group:"Full chains" placeholder:"N" help:"Blocks have N times the gas."`
	Providers  int      `group:"Full chains" placeholder:"N" help:"An R case's providers give N times the calls and gas."`
	Burn       bool     `group:"Full chains" help:"An R case's trades burn their gas, so that a simulated chain can fill larger blocks."`
	Hot        string   `group:"Full chains" enum:",tag,market" default:"" placeholder:"tag|market" help:"All of a cascade's stops have one tag, or one market."`

	Cluster string   `group:"Separate machines" type:"existingfile" placeholder:"FILE" help:"Use the running cluster of this cluster.toml or cluster.json."`
	Witness []string `group:"Separate machines" placeholder:"HOST:PORT" help:"Sidecars on the chains' machines."`
	Loader  []string `group:"Separate machines" placeholder:"HOST:PORT" help:"Sidecars that share the load. This process then sends none of it."`
	Sidecar string   `group:"Separate machines" placeholder:"HOST:PORT" help:"Be a sidecar for --cluster: listen here until Ctrl-C."`
}

// Validate implements kong's hook.
func (c *benchCmd) Validate() error {
	if c.Sidecar != "" && c.Cluster == "" {
		return errors.New("--sidecar needs --cluster")
	}
	if c.Plot != "" && !strings.HasSuffix(strings.ToLower(c.Plot), ".svg") {
		return errors.New("--plot writes SVG, so its file must end in .svg")
	}
	counts := map[string]*int{"seconds": c.Seconds, "rate": c.Rate, "orders": c.Orders, "resting": c.Resting, "stored-keys": c.StoredKeys}
	return cmp.Or(atLeastOne(counts), c.countFlags.Validate())
}

func (c *benchCmd) options() bench.Options {
	layout := c.layout(c.Shape, c.RPC)
	layout.Guard = c.Guard
	return bench.Options{
		Case: c.Case, Only: c.Only, Seed: c.Seed, Seconds: countOr(c.Seconds, 0), Rate: countOr(c.Rate, 0), Batch: c.Batch, Requests: c.Requests,
		Orders: countOr(c.Orders, 0), Resting: countOr(c.Resting, 0), StoredKeys: countOr(c.StoredKeys, 0), Bare: c.Bare, GasLimits: c.GasLimits, Declared: c.Declared, Quotas: c.Quotas,
		Layout: layout, CPUs: c.CPUs, Set: c.Set, Dir: c.Dir, Keep: c.Keep, Profile: c.Profile,
		Models: c.ChainModel, Elasticity: c.Elasticity, Market: c.Market, Room: c.Room, Providers: c.Providers, Burn: c.Burn, Hot: c.Hot, Trace: c.Trace, Nodes: c.Nodes,
		Cluster: c.Cluster, Witnesses: c.Witness, Loaders: c.Loader, Progress: os.Stderr,
	}
}

// benchSlackMiB keeps the load's garbage collector from making it late.
const benchSlackMiB = 1024

func (c *benchCmd) Run(ctx context.Context) error {
	ctx, stop := untilHangup(ctx)
	defer stop()
	return new(cli.ProcessFlags).Serve(benchSlackMiB, func() error { return c.run(ctx) })
}

func (c *benchCmd) run(ctx context.Context) error {
	switch {
	case c.List:
		_, err := fmt.Print(bench.List())
		return err
	case c.Sidecar != "":
		return bench.Sidecar(ctx, c.Sidecar, c.Cluster, os.Stderr)
	}
	result, err := bench.Run(ctx, c.options())
	if err != nil {
		return err
	}
	text := []byte(result.String())
	if c.JSON {
		if text, err = result.JSON(); err != nil {
			return err
		}
	}
	_, err = os.Stdout.Write(text)
	if c.Plot != "" {
		err = errors.Join(err, os.WriteFile(c.Plot, result.SVG(), 0o644))
	}
	return errors.Join(err, result.Err())
}
