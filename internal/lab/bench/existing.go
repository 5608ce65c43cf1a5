package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// describeCluster reads a cluster.toml that `kestrel init` made, or a cluster.json.
func describeCluster(path string) (s *site, err error) {
	s = &site{}
	if filepath.Ext(path) == ".toml" {
		err = s.readTOML(path)
	} else {
		err = s.readJSON(path)
	}
	if err != nil {
		return nil, err
	}
	uncontrolled := slices.ContainsFunc(s.info.Chains, func(c devnet.Chain) bool { return c.Control == "" })
	if len(s.info.API) == 0 || s.info.Token == "" || len(s.info.Chains) == 0 || uncontrolled {
		return nil, fmt.Errorf("%s must give the API's URLs, a token, and simulated chains with their control URLs", path)
	}
	s.api.URLs, s.api.Token = s.info.API, s.info.Token
	return s, nil
}

// readJSON takes the chains to be the default ones of their IDs.
func (s *site) readJSON(path string) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &s.info); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, chain := range s.info.Chains {
		s.setup.Chains = append(s.setup.Chains, audit.ChainOf(simchain.Default(chain.ChainID), chain.DataDir))
	}
	return nil
}

func (s *site) readTOML(path string) error {
	cluster, err := config.Load(path)
	if err != nil {
		return err
	}
	paths := config.PathsOf(path)
	token, err := textfile.Read(paths.AdminToken())
	if err != nil {
		return err
	}
	s.info.Token, s.setup.MaxCheckAge = strings.TrimSpace(string(token)), cluster.Tuning.MaxCheckAge
	addNode := func(role, name, ops string) {
		s.info.Nodes = append(s.info.Nodes, devnet.Node{Name: name, Role: role, Ops: ops})
	}
	for _, store := range cluster.Stores {
		addNode(devnet.RoleStore, store.Name, reach(store.Address, store.Ops))
	}
	for _, signer := range cluster.Signers {
		addNode(devnet.RoleSigner, signer.Name, reach(signer.Address, signer.Ops))
	}
	trusted := x509.NewCertPool()
	for _, executor := range cluster.Executors {
		api := "http://" + executor.Address
		if executor.TLSCert != "" {
			certificate, err := os.ReadFile(paths.Resolve(executor.TLSCert))
			if err != nil {
				return err
			}
			api = "https://" + executor.Address
			trusted.AppendCertsFromPEM(certificate)
		}
		s.info.API = append(s.info.API, api)
		addNode(devnet.RoleExecutor, executor.Name, api)
	}
	s.api.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}}
	for _, chain := range cluster.Chains {
		var simulated simchain.Config
		name := setup.ChainName(chain.ID)
		endpoint, err := url.Parse(chain.RPC[0])
		if err != nil || config.ReadTOML(paths.Simulator(name), &simulated) != nil {
			return fmt.Errorf("chain %d is not a simulated one that %s describes", chain.ID, paths.Simulator(name))
		}
		s.info.Chains = append(s.info.Chains, devnet.Chain{
			ChainID: chain.ID, RPC: chain.RPC, Control: reach(endpoint.Host, simulated.Control), DataDir: paths.Data(name),
		})
		s.setup.Chains = append(s.setup.Chains, audit.ChainOf(simulated, paths.Data(name)))
	}
	return nil
}

// reach returns the URL of a port that is bound at listen, on the host of address.
func reach(address, listen string) string {
	// The configuration has checked both.
	host, _, _ := net.SplitHostPort(address)
	_, port, _ := net.SplitHostPort(listen)
	return "http://" + net.JoinHostPort(host, port)
}

// join uses a cluster that is already running.
func (r *run) join(ctx context.Context) error {
	s, err := describeCluster(r.Cluster)
	if err != nil {
		return err
	}
	probe, err := client.New(s.api)
	if err != nil {
		return err
	}
	defer probe.Close()
	asked := time.Now()
	status, err := ask(ctx, probe.Status)
	if err != nil {
		return err
	}
	// The audit compares the stores' times with ours and the chains', so it is told how far apart they all may be.
	apart := status.Now.Sub(asked).Abs() + time.Since(asked)
	s.setup.Used = status.Counts != client.Counts{}
	if r.Layout.Shards > 0 && r.Layout.Shards != len(status.Shards) {
		return fmt.Errorf("%s needs %d shards and the cluster has %d: choose the part with --only", r.label(), r.Layout.Shards, len(status.Shards))
	}
	if err := r.fitsModels(s); err != nil {
		return err
	}
	if err := s.findChains(ctx); err != nil {
		return err
	}
	if err := s.findWitnesses(ctx, r.Witnesses); err != nil {
		return err
	}
	for _, witness := range s.witnesses {
		apart = max(apart, witness.ahead.Abs()+witness.doubt)
	}
	s.setup.ClockError, r.site = 2*apart, s
	return nil
}

// fitsModels refuses a cluster whose chains are not a contest's, in its order.
func (p *plan) fitsModels(s *site) error {
	same := func(m model, chain devnet.Chain) bool { return m.config.ChainID == chain.ChainID }
	if p.contest != nil && !slices.EqualFunc(p.models, s.info.Chains, same) {
		return fmt.Errorf("the cluster's chains, %v, are not the models of %s: choose those with --chain-model", s.chainIDs(), p.label())
	}
	return nil
}

// findChains refuses a chain that is down, whose orders would only queue until the audit gave up.
func (s *site) findChains(ctx context.Context) error {
	for _, chain := range s.info.Chains {
		control, err := simchain.NewControl(chain.Control)
		if err == nil {
			_, err = ask(ctx, control.Status)
		}
		if err != nil {
			return fmt.Errorf("chain %d does not answer: %w", chain.ChainID, err)
		}
	}
	return nil
}

// findWitnesses makes sure, before any load is sent, that every chain's history can be read.
func (s *site) findWitnesses(ctx context.Context, urls []string) error {
	s.witnesses = map[uint64]*remote{}
	for _, url := range urls {
		witness, err := s.dial(ctx, url)
		if err != nil {
			return err
		}
		for _, chainID := range witness.chains {
			s.witnesses[chainID] = witness
		}
	}
	for _, chain := range s.info.Chains {
		if s.witnesses[chain.ChainID] == nil && !hasHistory(chain) {
			return fmt.Errorf("the history of chain %d is not on this machine: run `kestrel bench --sidecar` beside it, and name that with --witness", chain.ChainID)
		}
	}
	return nil
}

// historyFiles are in the order in which they are copied: a witness log that is newer than the blocks does no harm.
var historyFiles = []string{"blocks.log", "witness.log"}

func hasHistory(chain devnet.Chain) bool {
	_, err := os.Stat(filepath.Join(chain.DataDir, historyFiles[0]))
	return chain.DataDir != "" && err == nil
}

// fetchHistories copies the histories of the chains on other machines.
func (r *run) fetchHistories(ctx context.Context) (err error) {
	for chainID, witness := range r.witnesses {
		dir := filepath.Join(r.dir, setup.ChainName(chainID))
		for _, name := range historyFiles {
			err = errors.Join(err, download(ctx, witness, fmt.Sprintf("%s/history/%d/%s", witness.url, chainID, name), filepath.Join(dir, name)))
		}
		err = errors.Join(err, r.record.MoveChain(chainID, dir), r.noteDrift(ctx, witness))
	}
	return err
}

// correctClocks puts the chains' times on this machine's clock.
func (r *run) correctClocks(report *audit.Report) {
	for i := range report.Orders {
		o := &report.Orders[i]
		for _, at := range []*int64{&o.Includable, &o.Included} {
			if witness := r.witnesses[o.ChainID]; witness != nil && *at != 0 {
				*at -= int64(witness.ahead)
			}
		}
	}
}
