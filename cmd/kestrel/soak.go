package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/soak"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

type soakCommand struct {
	Dir       string  `arg:"" type:"path" help:"A new directory for the cluster and the records, which is kept."`
	Seed      *uint32 `help:"Fixes the load and the choice of faults. Random by default."`
	Minutes   float64 `default:"30" help:"How long the load goes on."`
	Rate      uint16  `default:"3000" help:"Orders a second."`
	Released  string  `type:"existingfile" help:"The last release's kestrel, to start on and upgrade from. Its guards are then replaced."`
	Guard     bool    `xor:"route" help:"Send the orders through a guard."`
	Mixed     bool    `xor:"route" help:"Mix plain and guarded orders, on two shards, with relays and a treasury."`
	Quota     uint32  `placeholder:"UNITS" help:"Reach each chain through three distant providers, which each give so many units a second. A call is 26."`
	GasLimits bool    `help:"Give the orders gas limits, which spare plain ones a third of their calls."`
	Judge     bool    `help:"Run nothing: judge the directory's record again."`
}

func (c *soakCommand) Run(ctx context.Context) error {
	switch {
	case c.Judge:
		return soak.Judge(c.Dir, os.Stdout)
	case c.Minutes < 1 || c.Rate == 0:
		return errors.New("--minutes and --rate must be at least 1")
	case !failpoint.Enabled:
		return errors.New("a soak skews clocks: build kestrel with -tags faults")
	case c.Seed == nil:
		c.Seed = new(rand.Uint32())
	}
	fmt.Println("seed", *c.Seed)
	return soak.Run(ctx, soak.Options{
		Dir: c.Dir, Seed: uint64(*c.Seed), Duration: time.Duration(c.Minutes * float64(time.Minute)), Rate: int(c.Rate),
		Released: c.Released, Guard: c.Guard, Mixed: c.Mixed, Quota: int(c.Quota), GasLimits: c.GasLimits, Log: os.Stdout,
	})
}
