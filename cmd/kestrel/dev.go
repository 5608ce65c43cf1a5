package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

type devCmd struct {
	Dir   string `type:"path" default:".kestrel" env:"KESTREL_DIR" placeholder:"DIR" help:"Where the cluster lives (default: ${default}). It resumes if it exists."`
	Shape string `placeholder:"small|brief" help:"small (the default): 3 stores, 2 signers, 3 executors, 4 keys. brief: 5, 3, 24 and 16."`
	countFlags
	Models   []string         `name:"chain-model" placeholder:"NAME" help:"Run this model of a real chain, with its room and its other users, in place of the default three: ethereum, base, arbitrum, arbitrum-async, nitro, bsc or 9001-cut. Repeatable."`
	RPC      []string         `name:"rpc" sep:"none" placeholder:"URL[,URL…]" help:"Use this chain in place of the simulated ones, and fund the keys yourself. Repeat it for each chain. Write env:NAME or file:PATH to keep a URL's secret out of the process list."`
	KeyURI   []string         `name:"key-uri" sep:"none" placeholder:"URI" help:"A key in a KMS or an HSM, as for 'kestrel init'. Give any file in it by its absolute path."`
	Allow    []config.Address `placeholder:"ADDRESS" help:"Let orders call this address, with any data and any value. Repeatable."`
	Guard    bool             `help:"Send every allowed contract's orders through a guard, and batch the toy exchange's. With --rpc the guard is deployed once guard_owner in cluster.json has funds."`
	Treasury bool             `help:"Add a treasury key, which tops up every other key to 5 coins once it has under 2, up to 100 a day."`
	Private  bool             `help:"Give each simulated chain two private relays, and send calls only to those."`
	Watch    bool             `help:"Give each simulated chain a toy venue that keeps its stop orders on chain, and watch it on the first."`
	policyFlags
}

func (c *devCmd) Run(ctx context.Context) error {
	options := devnet.Options{
		Dir: c.Dir, Layout: c.layout(c.Shape, c.RPC),
		OnExit: func(name string, err error) {
			fmt.Fprintf(os.Stderr, "%v\nTo start %s again, run its argv from cluster.json.\n", err, name)
		},
		OnGuard: func(news string) { fmt.Println(news) },
	}
	options.Models, options.Confirmations, options.KeyURIs, options.Guard = c.Models, c.Confirmations, c.KeyURI, c.Guard
	options.Treasury = c.Treasury
	options.Private, options.Stops = c.Private, c.Watch
	for _, address := range c.Allow {
		options.Allow = append(options.Allow, common.Address(address))
	}
	cluster, err := devnet.Start(ctx, options)
	if err == nil && c.Watch {
		if err = cluster.WatchStops(ctx); err != nil {
			_ = cluster.Stop() // The first error is the cause.
		}
	}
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
	if c.Watch {
		fmt.Printf("The watch %q keeps the stops of %s on chain %s.\n\n", devnet.StopsWatch, stops.Venue, chains[0])
	}
	if len(cluster.Names(devnet.RoleChain)) == 0 {
		fmt.Println("Fund these addresses on each chain:")
		for _, address := range info.Addresses {
			fmt.Println(" ", address)
		}
		if info.GuardOwner != (common.Address{}) {
			fmt.Println(" ", info.GuardOwner, "(the guard's owner, which deploys it)")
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
