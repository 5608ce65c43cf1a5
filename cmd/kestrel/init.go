package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

type initCmd struct {
	Dir string `type:"path" required:"" placeholder:"DIR" help:"A new or empty directory."`
	countFlags
	StoreHosts     []string `placeholder:"HOST" help:"Hosts for the stores, which are dealt to them in turn. Each role runs on loopback unless it is given hosts, and by default has one node on each."`
	SignerHosts    []string `placeholder:"HOST" help:"Hosts for the signers."`
	ExecutorHosts  []string `placeholder:"HOST" help:"Hosts for the executors."`
	ChainHosts     []string `placeholder:"HOST" help:"Hosts for three simulated chains. A cluster on loopback gets them if it has no --chain."`
	FirstPort      uint16   `default:"7400" help:"Ports count up from this one."`
	BehindTLSProxy bool     `name:"behind-tls-proxy" help:"Serve the API over plain HTTP, for a proxy that adds TLS. Otherwise, off loopback, it gets a self-signed certificate."`
	Chain          []string `sep:"none" placeholder:"ID=RPC[,RPC…]" help:"A real chain. An RPC endpoint is a URL, env:NAME or file:PATH. List three. Repeat it for each chain."`
	KeyURI         []string `name:"key-uri" sep:"none" placeholder:"URI" help:"A key in a KMS or an HSM, as for 'kestrel key add --shared --uri'. Repeat it for each. No other key is made, unless --keys asks for more."`
	Allow          []string `sep:"none" placeholder:"ADDRESS=FUNCTION" help:"Let orders call this function of this address, on every chain. A function is a selector, a signature, or * for any data. Repeat it for each."`
	policyFlags
}

func (c *initCmd) Run(ctx context.Context) error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	if plan.RemoteKeys, err = setup.RemoteKeys(ctx, config.Paths(c.Dir), c.KeyURI); err != nil {
		return err
	}
	cluster, err := setup.Create(c.Dir, plan)
	if err != nil {
		return err
	}
	local := len(c.StoreHosts) == 0
	if local {
		if err := cli.BootstrapStores(config.Paths(c.Dir).Config(), cluster); err != nil {
			return err
		}
	}
	return c.explain(cluster, plan, local)
}

func (c *initCmd) plan() (setup.Plan, error) {
	port := int(c.FirstPort) - 1
	plan := setup.Plan{
		StoreHosts: hostNames(c.StoreHosts), SignerHosts: hostNames(c.SignerHosts),
		ExecutorHosts: hostNames(c.ExecutorHosts), ChainHosts: hostNames(c.ChainHosts),
		Shards: countOr(c.Shards, 1), Port: func() (int, error) { port++; return port, nil },
		BehindTLSProxy: c.BehindTLSProxy, Confirmations: c.Confirmations, Strength: keys.Standard,
	}
	plan.Stores = countOr(c.Stores, cmp.Or(len(plan.StoreHosts)/plan.Shards, 3))
	plan.Signers = countOr(c.Signers, cmp.Or(len(plan.SignerHosts), 2))
	plan.Executors = countOr(c.Executors, cmp.Or(len(plan.ExecutorHosts), 3))
	plan.Keys = countOr(c.Keys, cmp.Or(len(c.KeyURI), max(4, plan.Shards)))
	for i, flag := range c.Allow {
		allow, err := parseAllow(flag)
		if err != nil {
			return plan, fmt.Errorf("--allow number %d: %w", i+1, err)
		}
		plan.Allow = append(plan.Allow, allow)
	}
	for i, flag := range c.Chain {
		id, list, _ := strings.Cut(flag, "=")
		chainID, err := strconv.ParseUint(strings.TrimSpace(id), 10, 64)
		if err != nil {
			return plan, fmt.Errorf("--chain number %d: expected a chain ID, \"=\" and its endpoints, such as 8453=env:BASE_RPC", i+1)
		}
		plan.Chains = append(plan.Chains, config.ChainFile{ID: chainID, RPC: endpoints(list)})
	}
	if len(plan.Chains) == 0 || len(plan.ChainHosts) > 0 {
		plan.Simulated = devnet.Simulators(simchain.Defaults())
	}
	remote := func(hosts []string) bool {
		return slices.ContainsFunc(hosts, func(host string) bool { return !config.IsLoopback(host) })
	}
	switch {
	case remote(slices.Concat(plan.SignerHosts, plan.ExecutorHosts)) && !remote(plan.StoreHosts):
		return plan, errors.New("other hosts could not reach stores on loopback: add --store-hosts")
	case remote(plan.ExecutorHosts) && !remote(plan.SignerHosts):
		return plan, errors.New("other hosts could not reach signers on loopback: add --signer-hosts")
	case remote(plan.ExecutorHosts) && len(plan.Simulated) > 0 && !remote(plan.ChainHosts):
		return plan, errors.New("the executors need a chain: add --chain, or --chain-hosts for simulated ones")
	}
	return plan, nil
}

// parseAllow has no default function, since any data would let a token use all of the signers' rights at that address.
func parseAllow(flag string) (allow config.AllowFile, err error) {
	address, function, named := strings.Cut(flag, "=")
	if !named {
		return allow, errors.New("name the function too, as in 'ADDRESS=transfer(address,uint256)', or write 'ADDRESS=*' to allow any data")
	}
	var selector config.Selector
	err = cmp.Or(allow.To.UnmarshalText([]byte(strings.TrimSpace(address))), selector.UnmarshalText([]byte(function)))
	allow.Selectors = &[]config.Selector{selector}
	return allow, err
}

func hostNames(flag []string) []string { return endpoints(strings.Join(flag, ",")) }

func (c *initCmd) explain(cluster *config.Cluster, plan setup.Plan, founded bool) error {
	paths := config.Paths(c.Dir)
	fmt.Printf("Wrote %s. In that directory, or a copy with the files listed, run:\n\n", paths.Config())
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	row := func(columns ...string) { _, _ = fmt.Fprintln(table, "  "+strings.Join(columns, "\t")) } // Flush reports a failure.
	node := func(role pki.Role, at config.Endpoint, more string) {
		host, _, _ := net.SplitHostPort(at.Address) // The configuration is checked.
		program := "kestreld"                       // A deployed host has no other.
		if config.IsLoopback(host) {
			program = "kestrel"
		}
		credential := config.Paths(".").Credential(pki.Identity{Name: at.Name, Role: role})
		row(host, fmt.Sprintf("%s %s --name %s", program, role, at.Name), credential+more)
	}
	row("HOST", "COMMAND", "FILES BESIDES cluster.toml AND ca.crt")
	for i, simulated := range plan.Simulated {
		name := setup.ChainName(simulated.ChainID())
		row(setup.HostOf(plan.ChainHosts, i), "kestrel chain --name "+name, config.Paths(".").Simulator(name))
	}
	for _, store := range cluster.Stores {
		node(pki.Store, store.Endpoint, "")
	}
	keystore := ""
	if len(cluster.KeyURIs) < len(cluster.Keys) {
		keystore = " signer/keystore secrets/passphrase"
	}
	for _, signer := range cluster.Signers {
		node(pki.Signer, signer.Endpoint, keystore)
	}
	scheme, files := "http", " executor/tokens"
	if cluster.Executors[0].TLSCert != "" {
		scheme, files = "https", files+" executor/api.crt executor/api.key"
	}
	for _, executor := range cluster.Executors {
		node(pki.Executor, executor.Endpoint, files)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if !founded {
		fmt.Println("\nBefore a store's first start, and never again, run `kestreld store bootstrap --name NAME` on its host.")
	}
	fmt.Printf("\nThe API will be at %s://%s, and its admin token is in %s.\n", scheme, cluster.Executors[0].Address, paths.AdminToken())
	fmt.Printf("Back up %s, and keep %s off the nodes' hosts.\n", filepath.Dir(paths.Keystore()), filepath.Dir(paths.AuthorityKey()))
	if keystore != "" {
		fmt.Printf("The keys are useless without %s. Keep a copy of it in a secret manager, never with that backup.\n", paths.Passphrase())
	}
	if len(plan.Allow) > 0 {
		fmt.Println("Orders may send no coin to the allowed addresses. To permit it, raise max_value in the configuration.")
	}
	for _, chain := range plan.Chains {
		if ethrpc.Votes(chain.RPC) < 3 {
			fmt.Printf("Give chain %d three RPC endpoints, of different operators. A sole one is believed, and with two, orders wait while either is down.\n", chain.ID)
		}
	}
	if len(plan.Chains) > 0 {
		fmt.Println("State each provider's quota in a [[chain.quota]] table, as docs/chains.md shows. Otherwise a first burst finds it by refusals.")
		fmt.Println("Fund the addresses that `kestrel key list` shows, and review each chain's allow list.")
	}
	return nil
}
