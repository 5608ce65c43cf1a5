package setup

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

const (
	loopback = "127.0.0.1"
	// maxCount catches a slip of the finger before it makes a million keys.
	maxCount = 1024
)

// Plan describes a new cluster.
type Plan struct {
	// Stores counts the voters of each shard.
	Stores, Signers, Executors, Keys, Shards int
	// Each role's nodes are dealt in turn to its hosts. With none, they run on loopback.
	StoreHosts, SignerHosts, ExecutorHosts, ChainHosts []string
	// Port returns a port that it has not returned before.
	Port func() (int, error)
	// BehindTLSProxy has executors off loopback serve plain HTTP, not a self-signed certificate.
	BehindTLSProxy bool

	// Chains are real ones.
	Chains    []config.ChainFile
	Simulated []Simulator
	// Allow is permitted on every chain.
	Allow []config.AllowFile
	// Development lets those calls send any value, and keeps the passphrase beside the keystore.
	Development bool
	// Confirmations sets every chain's finality to a depth.
	Confirmations *uint64

	// RemoteKeys are the first of Keys, and are in a KMS or an HSM. The others are made.
	RemoteKeys []config.KeyFile
	Strength   keys.Strength
	// Configure, if set, changes the file before it is checked and written.
	Configure func(*config.File)
}

// Simulator is a simulated chain that is set up with the cluster.
type Simulator interface {
	ChainID() uint64
	Validate() error
	// Place takes as many ports as the chain needs, and returns the table by which nodes reach it.
	Place(next func() (address, listen string)) config.ChainFile
	// Settings returns what the simulator's own file holds, once it has been placed.
	Settings(signers []common.Address) any
}

// ChainName names the node that simulates a chain.
func ChainName(chainID uint64) string { return fmt.Sprint("chain-", chainID) }

func (p *Plan) check() (err error) {
	names := []string{"stores", "signers", "executors", "keys", "shards"}
	for i, count := range []int{p.Stores, p.Signers, p.Executors, p.Keys, p.Shards} {
		if count < 1 || count > maxCount {
			err = errors.Join(err, fmt.Errorf("the number of %s must be from 1 to %d", names[i], maxCount))
		}
	}
	if err == nil && p.Keys < p.Shards {
		return fmt.Errorf("each shard needs a key of its own, and there are %d shards but %d keys", p.Shards, p.Keys)
	}
	for _, simulated := range p.Simulated {
		err = errors.Join(err, simulated.Validate())
	}
	return err
}

// layOut returns the file without its ID and keys.
func (p *Plan) layOut() (*config.File, error) {
	if err := p.check(); err != nil {
		return nil, err
	}
	file := &config.File{Shards: new(p.Shards), Chains: slices.Clone(p.Chains)}
	places := &placer{port: p.Port}
	p.placeNodes(file, places)
	for i, simulated := range p.Simulated {
		file.Chains = append(file.Chains, simulated.Place(func() (string, string) { return places.place(HostOf(p.ChainHosts, i)) }))
	}
	maxValue := config.Wei(0)
	if p.Development {
		maxValue = config.Unlimited()
	}
	for i := range file.Chains {
		chain := &file.Chains[i]
		if p.Confirmations != nil {
			chain.Confirmations = p.Confirmations
		}
		for _, allow := range p.Allow {
			allow.MaxValue = maxValue
			chain.Allow = append(chain.Allow, allow)
		}
	}
	return file, places.err
}

func (p *Plan) placeNodes(file *config.File, places *placer) {
	for i := range p.Stores * p.Shards {
		node, ops := places.nodeWithOps("store", p.StoreHosts, i)
		file.Stores = append(file.Stores, config.StoreFile{NodeFile: node, Ops: ops, Shard: i / p.Stores})
	}
	for i := range p.Signers {
		node, ops := places.nodeWithOps("signer", p.SignerHosts, i)
		file.Signers = append(file.Signers, config.SignerFile{NodeFile: node, Ops: ops})
	}
	exposed := slices.ContainsFunc(p.ExecutorHosts, func(host string) bool { return !config.IsLoopback(host) })
	for i := range p.Executors {
		executor := config.ExecutorFile{NodeFile: places.node("executor", p.ExecutorHosts, i), BehindTLSProxy: p.BehindTLSProxy}
		if exposed && !p.BehindTLSProxy {
			executor.TLSCert, executor.TLSKey = apiCert, apiKey
		}
		file.Executors = append(file.Executors, executor)
	}
}

// HostOf returns the host of a role's node, counted from 0.
func HostOf(hosts []string, index int) string {
	if len(hosts) == 0 {
		return loopback
	}
	return hosts[index%len(hosts)]
}

// placer hands out addresses, and remembers its first failure.
type placer struct {
	port func() (int, error)
	err  error
}

// place returns where a new port on host is reached, and where it is bound.
func (p *placer) place(host string) (address, listen string) {
	var port int
	if p.err == nil {
		port, p.err = p.port()
	}
	address = net.JoinHostPort(host, strconv.Itoa(port))
	if config.IsLoopback(host) {
		return address, address
	}
	return address, net.JoinHostPort("0.0.0.0", strconv.Itoa(port))
}

func (p *placer) node(role string, hosts []string, index int) config.NodeFile {
	node := config.NodeFile{Name: fmt.Sprintf("%s-%d", role, index+1)}
	if node.Address, node.Listen = p.place(HostOf(hosts, index)); node.Listen == node.Address {
		node.Listen = ""
	}
	return node
}

func (p *placer) nodeWithOps(role string, hosts []string, index int) (node config.NodeFile, ops string) {
	node = p.node(role, hosts, index)
	_, ops = p.place(HostOf(hosts, index))
	return node, ops
}
