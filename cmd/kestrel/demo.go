package main

import (
	"context"
	"fmt"
	"os"

	"github.com/kestrel-perps/kestrel/internal/lab/bench"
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
	return result.Err()
}
