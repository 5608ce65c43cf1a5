package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"github.com/kestrel-perps/kestrel/internal/lab/bench"
	"github.com/kestrel-perps/kestrel/internal/lab/bothways"
	"github.com/kestrel-perps/kestrel/internal/lab/chaos"
)

type demoCmd struct {
	Seed *uint64 `placeholder:"N" help:"Decides the keys, orders and arrival times (default: a new one)."`
}

func (c *demoCmd) Run(ctx context.Context) error {
	ctx, stop := untilHangup(ctx)
	defer stop()
	fmt.Print("Kestrel will start 3 stores, 2 signers, 3 executors and 3 simulated chains on this machine, send\n",
		"them a cascade of orders, kill and pause nodes meanwhile, and then audit the chains.\n\n")
	result, err := bench.Demo(ctx, bench.Options{Seed: c.Seed, Progress: os.Stdout})
	if err != nil {
		return err
	}
	fmt.Print("\n", result.Summary())
	if err := result.Err(); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "kestrel-demo-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }() // The system clears what is left.
	if err := c.fullChain(ctx, filepath.Join(dir, "full")); err != nil {
		return err
	}
	fmt.Printf("\nA chain's room is its gas. Last, one cascade of %d stops runs both ways: as plain orders, and through a guard.\n\n", bothways.Stops)
	return bothways.Run(ctx, dir, os.Stdout)
}

// fullChain is the demo's second part.
func (c *demoCmd) fullChain(ctx context.Context, dir string) error {
	fmt.Print("\nThose chains had room for everything. A real one does not, so now a model of Base.\n\n")
	const coresForFullSize = 4
	result, err := chaos.Run(ctx, chaos.Options{
		Dir: dir, Scenario: chaos.Liquidation, Seed: *cmp.Or(c.Seed, new(uint64(rand.Uint32()))),
		Short: runtime.GOMAXPROCS(0) < coresForFullSize, Log: os.Stdout,
	})
	if err != nil {
		return err
	}
	fmt.Print("\n", result)
	if !result.OK() {
		return errors.New("the run on a full chain failed")
	}
	return nil
}
