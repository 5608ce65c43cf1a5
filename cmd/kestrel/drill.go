package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/drill"
)

type drillCommand struct {
	Cluster string `arg:"" type:"existingfile" name:"cluster.json" help:"The cluster. Its chains must be simulated, and it must have no other clients."`
	Rate    uint16 `default:"1000" help:"Orders a second."`
	Manual  bool   `help:"Replay as clients do, but leave the steps of 'kestrel recover' to you."`
	JSON    bool   `help:"Print the result as one JSON object."`
}

func (c *drillCommand) Run(ctx context.Context) error {
	info, err := devnet.ReadInfoFile(c.Cluster)
	if err != nil {
		return err
	}
	result, err := drill.Run(ctx, drill.Options{Cluster: info, Seed: uint64(rand.Uint32()), Rate: int(c.Rate), Manual: c.Manual, Log: os.Stderr})
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		_, err = fmt.Print(result)
	}
	if len(result.Findings) > 0 {
		return errors.New("the drill failed")
	}
	return err
}
