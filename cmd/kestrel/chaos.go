package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/chaos"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

type chaosCommand struct {
	Scenario string  `default:"mixed" help:"What to play: see --list."`
	List     bool    `help:"List the scenarios."`
	Seed     *uint32 `help:"Fixes the load and the choice of faults. Random by default."`
	Minutes  float64 `default:"2" help:"How long mixed faults, or an attached load, go on."`
	Rate     uint16  `help:"Orders a second, instead of the scenario's."`
	Shape    string  `default:"small" enum:"small,brief" help:"The cluster's shape: small or brief."`
	Model    string  `name:"chain-model" placeholder:"NAME" help:"Play it on this model chain: ethereum, base, arbitrum, arbitrum-async, bsc or 9001-cut."`
	Shards   uint8   `default:"1" help:"How many shards."`
	Guard    bool    `help:"Send the orders through a guard."`
	Private  bool    `help:"Send the calls only to private relays."`
	Short    bool    `help:"Shrink pauses, backlogs and the rate, for a small machine."`
	Dir      string  `type:"path" help:"A new directory for the cluster and the record, which is kept. By default a temporary one is kept only on failure."`
	JSON     bool    `help:"Print the result as one JSON object."`

	Attach     string        `type:"existingfile" placeholder:"CLUSTER.JSON" help:"Cause no faults: load, record and audit a running cluster while something else harms it."`
	ClockError time.Duration `default:"50ms" help:"With --attach, the most by which the machines' clocks differ."`
}

func (c *chaosCommand) Run(ctx context.Context) (err error) {
	if c.List {
		for _, scenario := range chaos.Scenarios {
			fmt.Printf("%-23s%s\n", scenario.Name, scenario.About)
		}
		return nil
	}
	if c.Minutes <= 0 {
		return errors.New("--minutes must be above 0")
	}
	if c.Seed == nil {
		c.Seed = new(rand.Uint32())
	}
	dir := c.Dir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "kestrel-chaos-"); err != nil {
			return err
		}
	}
	fmt.Fprintf(os.Stderr, "seed %d, in %s\n", *c.Seed, dir)
	result, err := c.play(ctx, dir)
	if err != nil {
		_ = os.Remove(dir) // It goes only if the run never began.
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		_, err = fmt.Print(result)
	}
	fmt.Fprintln(os.Stderr, "replay:", c.replay())
	if !result.OK() {
		return fmt.Errorf("the run failed; its logs are in %s, and `kestrel audit %s` repeats its audit", dir, filepath.Join(dir, "record"))
	}
	if c.Dir == "" {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}

func (c *chaosCommand) play(ctx context.Context, dir string) (*chaos.Result, error) {
	options := chaos.Options{
		Dir: dir, Scenario: c.Scenario, Seed: uint64(*c.Seed), Duration: time.Duration(c.Minutes * float64(time.Minute)), Rate: int(c.Rate),
		Layout: devnet.Layout{Shape: c.Shape, Shards: int(c.Shards), Guard: c.Guard, Private: c.Private}, Model: c.Model, Short: c.Short, Failpoints: failpoint.Enabled, Log: os.Stderr,
	}
	if c.Attach == "" {
		return chaos.Run(ctx, options)
	}
	info, err := devnet.ReadInfoFile(c.Attach)
	if err != nil {
		return nil, err
	}
	return chaos.Attach(ctx, options, info, c.ClockError)
}

func (c *chaosCommand) replay() string {
	command := "go run ./cmd/kestrel"
	if failpoint.Enabled {
		command = "go run -tags faults ./cmd/kestrel"
	}
	command += fmt.Sprintf(" chaos --seed %d --minutes %g", *c.Seed, c.Minutes)
	if c.Rate != 0 {
		command += fmt.Sprint(" --rate ", c.Rate)
	}
	if c.Attach != "" {
		return command + " --attach CLUSTER.JSON (of a new cluster: this one has the seed's keys)"
	}
	if c.Model != "" {
		command += " --chain-model " + c.Model
	}
	if c.Private {
		command += " --private"
	}
	if c.Guard {
		command += " --guard"
	}
	if c.Short {
		command += " --short"
	}
	return command + fmt.Sprintf(" --shape %s --shards %d --scenario %s", c.Shape, c.Shards, c.Scenario)
}
