package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/config"
	"github.com/kestrel-perps/kestrel/internal/devnet"
)

func init() {
	register("dev", groupTry, "Run a whole cluster on this machine until Ctrl-C.", &devCmd{})
}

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
	names := []string{"stores", "signers", "executors", "keys", "shards"}
	for i, count := range []*int{f.Stores, f.Signers, f.Executors, f.Keys, f.Shards} {
		if count != nil && *count < 1 {
			return fmt.Errorf("--%s must be at least 1", names[i])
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
	Confirmations *uint64          `placeholder:"N" help:"Count a block as final once N blocks stand on it, in place of the chain's 'finalized' tag."`
	Allow         []config.Address `placeholder:"ADDRESS" help:"Let orders call this address, with any data and value. Repeatable."`
}

func (f *policyFlags) allowed() (addresses []common.Address) {
	for _, address := range f.Allow {
		addresses = append(addresses, common.Address(address))
	}
	return addresses
}

// endpoints splits one chain's list of RPC endpoints.
func endpoints(list string) []string {
	return strings.Fields(strings.ReplaceAll(list, ",", " "))
}

type devCmd struct {
	Dir   string `type:"path" default:".kestrel" env:"KESTREL_DIR" placeholder:"DIR" help:"Where the cluster lives (default: ${default}). It resumes if it exists."`
	Shape string `placeholder:"small|brief" help:"small (the default): 3 stores, 2 signers, 3 executors, 4 keys. brief: 5, 3, 24 and 16."`
	countFlags
	RPC []string `name:"rpc" sep:"none" placeholder:"URL[,URL…]" help:"Use this chain in place of the simulated ones, and fund the keys yourself. Repeat it for each chain. Write env:NAME or file:PATH to keep a URL's secret out of the process list."`
	policyFlags
}

func (c *devCmd) Run(ctx context.Context) error {
	options := devnet.Options{
		Dir: c.Dir,
		Layout: devnet.Layout{
			Shape: c.Shape, Stores: countOr(c.Stores, 0), Signers: countOr(c.Signers, 0), Executors: countOr(c.Executors, 0),
			Keys: countOr(c.Keys, 0), Shards: countOr(c.Shards, 0), Confirmations: c.Confirmations, Allow: c.allowed(),
		},
		OnExit: func(name string, err error) {
			fmt.Fprintf(os.Stderr, "%v\nTo start %s again, run its argv from cluster.json.\n", err, name)
		},
	}
	for _, list := range c.RPC {
		options.RPC = append(options.RPC, endpoints(list))
	}
	cluster, err := devnet.Start(ctx, options)
	if errors.Is(err, context.Canceled) {
		return nil // Asked to stop, and did.
	}
	if err != nil {
		return err
	}
	c.welcome(cluster)
	<-ctx.Done()
	if err := cluster.Stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	fmt.Printf("Stopped. `kestrel dev --dir %s` resumes it.\n", c.Dir)
	return nil
}

func (c *devCmd) welcome(cluster *devnet.Cluster) {
	info := cluster.Info()
	verb := "Started"
	if cluster.Resumed {
		verb = "Resumed"
	}
	var chains []string
	for _, chain := range info.Chains {
		chains = append(chains, fmt.Sprint(chain.ChainID))
	}
	fmt.Printf("%s a cluster. Stores: %d. Signers: %d. Executors: %d. Keys: %d. Chains: %s.\n\n", verb, len(cluster.Names(devnet.RoleStore)),
		len(cluster.Names(devnet.RoleSigner)), len(info.API), len(info.Addresses), strings.Join(chains, ", "))
	fmt.Printf("  API       %s\n  Web page  %[1]s/ui/\n  Token     \"token\" in %s\n  Config    %s\n  Logs      %s\n\n",
		info.API[0], filepath.Join(c.Dir, "cluster.json"), info.Config, filepath.Join(c.Dir, "logs"))
	if len(cluster.Names(devnet.RoleChain)) == 0 {
		fmt.Println("Fund these addresses on each chain:")
		for _, address := range info.Addresses {
			fmt.Println(" ", address)
		}
		if !cluster.Resumed && len(c.Allow) == 0 {
			fmt.Println("No --allow was given, so every order will be refused until the configuration allows an address.")
		}
		if !cluster.Resumed && (c.Confirmations == nil || *c.Confirmations > 0) {
			fmt.Println("An order stays \"included\" until later blocks make its own final. A node that mines only when it has a\n" +
				"transaction, as plain anvil does, makes none: for that, use a new directory with --confirmations 0.")
		}
		fmt.Println()
	}
	fmt.Printf("Next, in another terminal: kestrel status --dir %s\nCtrl-C stops the cluster.\n", c.Dir)
}
