package devnet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

const infoFile = "cluster.json"

// Info is cluster.json. Its addresses are the real ones, never routed.
type Info struct {
	API []string `json:"api"`
	// Token has the admin scope.
	Token     string           `json:"token"`
	Addresses []common.Address `json:"addresses"`
	Chains    []Chain          `json:"chains"`
	Nodes     []Node           `json:"nodes"`
	// Config is the path of cluster.toml.
	Config string `json:"config"`
	// GuardOwner owns the guards, and pays for their deployment.
	GuardOwner common.Address `json:"guard_owner,omitzero"`
}

// Chain is one chain. Only a simulated one has the fields after Guard.
type Chain struct {
	ChainID uint64         `json:"chain_id"`
	RPC     []string       `json:"rpc"`
	Guard   common.Address `json:"guard,omitzero"`
	Perps   common.Address `json:"perps,omitzero"`
	// Control is the URL for simchain.NewControl, and DataDir holds the blocks and the witness log.
	Control string `json:"control,omitempty"`
	DataDir string `json:"data_dir,omitempty"`
}

// Node is one process. Running Argv starts it again.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// PID is that of the last process that the cluster started for it.
	PID int `json:"pid"`
	// DataDir stays empty for an executor.
	DataDir string   `json:"data_dir"`
	Argv    []string `json:"argv"`
	// Ops is the URL under which /healthz, /readyz and /metrics are served.
	Ops string `json:"ops,omitempty"`
	// Shard is a store's.
	Shard int `json:"shard,omitempty"`

	listens []string
}

// ReadInfo reads the cluster.json in dir.
func ReadInfo(dir string) (Info, error) {
	info, err := ReadInfoFile(filepath.Join(dir, infoFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s holds no %s: start `kestrel dev --dir %[1]s` first", dir, infoFile)
	}
	return info, err
}

// ReadInfoFile reads a cluster.json, whatever it is named.
func ReadInfoFile(path string) (info Info, err error) {
	err = readJSON(path, &info)
	return info, err
}

// Node returns the node with this name.
func (i Info) Node(name string) (Node, bool) {
	at := slices.IndexFunc(i.Nodes, func(node Node) bool { return node.Name == name })
	if at < 0 {
		return Node{}, false
	}
	return i.Nodes[at], true
}

// Info returns the cluster as it is now.
func (c *Cluster) Info() Info {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.infoLocked()
}

func (c *Cluster) infoLocked() Info {
	info := c.info
	info.Nodes = slices.Clone(info.Nodes)
	for i, node := range info.Nodes {
		if process := c.processes[node.Name]; process != nil {
			info.Nodes[i].PID = process.Pid
		}
	}
	return info
}

// Names returns the names of the nodes that have one of these roles.
func (c *Cluster) Names(roles ...string) (names []string) {
	for _, node := range c.Info().Nodes {
		if slices.Contains(roles, node.Role) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *Cluster) publish() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	text, _ := json.MarshalIndent(c.infoLocked(), "", "  ") // Strings and numbers always encode.
	return textfile.Replace(c.path(infoFile), append(text, '\n'))
}

// refresh derives the nodes from the configuration, which a person may have edited.
func (c *Cluster) refresh() error {
	cluster, err := config.Load(c.paths.Config())
	if err != nil {
		return err
	}
	token, err := textfile.Read(c.paths.AdminToken())
	if err != nil {
		return err
	}
	info := Info{Token: strings.TrimSpace(string(token)), Addresses: cluster.Addresses(), Config: c.paths.Config()}
	if owner, err := c.GuardOwnerKey(); err == nil {
		info.GuardOwner = crypto.PubkeyToAddress(owner.PublicKey)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", c.paths.Resolve(ownerFile), err)
	}
	for _, store := range cluster.Stores {
		node := c.node(RoleStore, store.Name, len(cluster.Stores), store.Listen, store.Ops)
		node.Ops, node.Shard = "http://"+store.Ops, store.Shard
		info.Nodes = append(info.Nodes, node)
	}
	for _, signer := range cluster.Signers {
		node := c.node(RoleSigner, signer.Name, len(cluster.Signers), signer.Listen, signer.Ops)
		node.Ops = "http://" + signer.Ops
		info.Nodes = append(info.Nodes, node)
	}
	for _, executor := range cluster.Executors {
		if executor.Pool { // Its members are started by StartMember.
			continue
		}
		node := c.node(RoleExecutor, executor.Name, len(cluster.Executors), executor.Listen)
		node.Ops = "http://" + executor.Address
		info.Nodes, info.API = append(info.Nodes, node), append(info.API, node.Ops)
	}
	for i := range cluster.Chains {
		if err := c.describeChain(&info, &cluster.Chains[i], len(cluster.Chains)); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// A node that left the configuration stays known while it runs, so that it is stopped.
	for _, node := range c.info.Nodes {
		if _, listed := info.Node(node.Name); !listed && c.processes[node.Name].running() {
			info.Nodes = append(info.Nodes, node)
		}
	}
	c.info = info
	return nil
}

func (c *Cluster) describeChain(info *Info, configured *config.Chain, chains int) error {
	chain := Chain{ChainID: configured.ID, Guard: configured.Policy.Guard}
	for _, source := range configured.RPC {
		url, err := c.paths.ResolveRPC(source)
		if err != nil {
			return fmt.Errorf("%s: [[chain]] %d: %w", c.paths.Config(), chain.ChainID, err)
		}
		chain.RPC = append(chain.RPC, url)
	}
	name := setup.ChainName(chain.ChainID)
	var simulated simchain.Config
	if err := config.ReadTOML(c.paths.Simulator(name), &simulated); err == nil {
		node := c.node(RoleChain, name, chains, simulated.Control)
		for _, endpoint := range simulated.Endpoints {
			node.listens = append(node.listens, endpoint.Listen)
		}
		chain.Perps, chain.Control, chain.DataDir = perps.Address, "http://"+simulated.Control, node.DataDir
		node.Ops = chain.Control
		info.Nodes = append(info.Nodes, node)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	info.Chains = append(info.Chains, chain)
	return nil
}

// node describes one of a role's count nodes.
func (c *Cluster) node(role, name string, count int, listens ...string) Node {
	node := Node{Name: name, Role: role, DataDir: c.paths.Data(name), listens: listens}
	node.Argv = []string{
		c.options.Binary, role, "--config", c.configOf(node), "--name", name,
		"--cpus", strconv.Itoa(cmp.Or(c.options.CPUs[role], cpus(count))), "--lock-file", c.lockFile(name),
	}
	if role == RoleChain {
		node.Argv[0] = c.options.ChainBinary
	}
	if role != RoleExecutor {
		node.Argv = append(node.Argv, "--data-dir", node.DataDir)
	}
	return node
}

// cpus shares the machine among a role's count nodes. Left alone, each would take every core for
// its own, and their idle threads would spin in search of work.
func cpus(count int) int {
	const least, most = 2, 8
	cores := runtime.GOMAXPROCS(0)
	return min(max(least, cores/count), most, cores)
}
