package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

// countFlags size a cluster.
type countFlags struct {
	Stores    *int `placeholder:"N" help:"Store nodes in each shard."`
	Signers   *int `placeholder:"N" help:"Signers."`
	Executors *int `placeholder:"N" help:"Executors."`
	Keys      *int `placeholder:"N" help:"Signer addresses, shared evenly among the shards."`
	Shards    *int `placeholder:"N" help:"Raft groups (default: 1). It cannot be changed later."`
}

// Validate implements kong's hook.
func (f *countFlags) Validate() error {
	return atLeastOne(map[string]*int{"stores": f.Stores, "signers": f.Signers, "executors": f.Executors, "keys": f.Keys, "shards": f.Shards})
}

// layout describes a local cluster of a shape, on the chains of the --rpc flags.
func (f *countFlags) layout(shape string, rpc []string) devnet.Layout {
	layout := devnet.Layout{
		Shape: shape, Stores: countOr(f.Stores, 0), Signers: countOr(f.Signers, 0), Executors: countOr(f.Executors, 0),
		Keys: countOr(f.Keys, 0), Shards: countOr(f.Shards, 0),
	}
	for _, list := range rpc {
		layout.RPC = append(layout.RPC, endpoints(list))
	}
	return layout
}

// atLeastOne checks those of the named flags that were given.
func atLeastOne(counts map[string]*int) error {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if countOr(counts[name], 1) < 1 {
			return fmt.Errorf("--%s must be at least 1", name)
		}
	}
	return nil
}

func countOr(flag *int, otherwise int) int {
	if flag == nil {
		return otherwise
	}
	return *flag
}

// policyFlags apply to every chain of a new cluster.
type policyFlags struct {
	Confirmations *uint64 `placeholder:"N" help:"Count a block as final once N blocks stand on it, in place of the chain's 'finalized' tag."`
}

// endpoints splits a list of URLs or hosts.
func endpoints(list string) []string {
	return strings.Fields(strings.ReplaceAll(list, ",", " "))
}

// withoutPath keeps a secret that was typed in place of its file's name out of the error.
func withoutPath(err error) error {
	if failure, ok := errors.AsType[*os.PathError](err); ok {
		return failure.Err
	}
	return err
}
