// Package devnet runs a whole cluster on this machine, one process to a node, on loopback.
//
// Its processes never outlive the one that started them, however that ends. A directory holds one
// cluster, which resumes from it on the same ports:
//
//	cluster.json  what clients and harnesses need: Info
//	cluster/      what `kestrel init` makes, and each node's data
//	logs/         each node's output
//	run/          each node's lock
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gofrs/flock"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// The roles of nodes.
const (
	RoleStore    = "store"
	RoleSigner   = "signer"
	RoleExecutor = "executor"
	RoleChain    = "chain"
)

// Options describe a cluster. Only Dir is required.
type Options struct {
	Dir string
	// Binary is the kestrel executable. The default is the running one.
	Binary string
	// ChainBinary runs the simulated chains. The default is Binary.
	ChainBinary string
	Layout

	// Chains are the simulated chains, by default simchain.Defaults. They are given their ports,
	// and every key is funded. Like Configure, they count only when the cluster is made.
	Chains []simchain.Config
	// Configure changes tuning and chain settings.
	Configure func(*config.File)

	// Route returns the address at which the node from reaches to, which listens at address. to is
	// a node's name, or Endpoint's name for an RPC endpoint.
	Route func(from, to, address string) (string, error)
	// CPUs replaces, by role, the number of threads that each node keeps busy.
	CPUs map[string]int
	// OnExit is told of a node that ends by itself or at someone else's hand.
	OnExit func(name string, err error)
	// OnGuard is told, in a sentence, how the deployment of a guard goes.
	OnGuard func(news string)
}

// Layout is what a person chooses. A zero field takes the shape's value in a new cluster, and
// whatever it had in one that resumes.
type Layout struct {
	// Shape is "small", the default, or "brief".
	Shape string
	// Stores counts the voters of each shard.
	Stores, Signers, Executors, Keys, Shards int
	// Models names the model chains to run in place of the default ones. See simchain.Model.
	Models []string
	// RPC holds the endpoints of chains to use in place of simulated ones, one list to a chain.
	RPC           [][]string
	Confirmations *uint64
	// Allow permits any data and value to these addresses.
	Allow []common.Address
	// KeyURIs name keys in a KMS or an HSM. No other is made, unless Keys asks for more.
	KeyURIs []string
	// Guard sends every allowed contract's orders through a guard, also of those that Options.Configure
	// allows. A simulated chain has it from genesis, and another once Info.GuardOwner has funds there.
	Guard bool
	// Private gives each simulated chain two relays, which get all its calls.
	Private bool
	// Stops gives each simulated chain the venue and the resolver of package stops, and allows that venue.
	Stops bool
	// Treasury adds a key to each shard, which tops up the others. These come last.
	Treasury bool
}

// Endpoint names one of a chain's RPC endpoints, counted from 0, for Options.Route.
func Endpoint(chainID uint64, index int) string { return fmt.Sprintf("chain-%d/%d", chainID, index) }

// Cluster is a running cluster. Any goroutine may use it.
type Cluster struct {
	// Resumed means that the directory already held the cluster.
	Resumed bool

	options Options
	paths   config.Paths
	lock    *flock.Flock
	ports   *ports
	keeper  *keeper
	stop    func() error
	// These, unless nil, end what deployGuards and acceptUsedKeys began.
	stopDeploying, stopAccepting func()
	// apart holds, by name, the change that SetApart gave a node.
	apart sync.Map

	mu        sync.Mutex
	info      Info
	processes map[string]*process
	// serving means that the start is over, so a node that has died is no longer a failure.
	serving, stopped bool
}

// Start makes the cluster or resumes it, and writes cluster.json. It returns once the API serves
// and, on simulated chains, the lanes take orders. ctx bounds only the start: call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := open(options)
	if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		_ = c.Stop() // The first error is the cause.
		return nil, errors.Join(err, ctx.Err())
	}
	return c, nil
}

// open takes the directory for this process alone.
func open(options Options) (c *Cluster, err error) {
	if options.Dir == "" {
		return nil, errors.New("the cluster needs a directory")
	}
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	// A node's argv must work from any directory.
	options.ChainBinary = cmp.Or(options.ChainBinary, options.Binary)
	for _, path := range []*string{&options.Dir, &options.Binary, &options.ChainBinary} {
		if *path, err = filepath.Abs(*path); err != nil {
			return nil, err
		}
	}
	c = &Cluster{options: options, paths: config.Paths(filepath.Join(options.Dir, "cluster")), ports: &ports{}, processes: map[string]*process{}}
	c.stop = sync.OnceValue(c.shutDown)
	for _, dir := range []string{c.path("logs"), c.path("run")} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	}
	c.lock = flock.New(c.path("run", "dev"))
	if held, err := c.lock.TryLock(); err != nil {
		return nil, err
	} else if !held {
		return nil, fmt.Errorf("a cluster is already running in %s", options.Dir)
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := c.stopStrays(); err != nil {
		return err
	}
	// Whoever waits for the file must not take the last run's for this one's.
	if err := os.RemoveAll(c.path(infoFile)); err != nil {
		return err
	}
	if c.keeper, err = startKeeper(); err != nil {
		return err
	}
	if _, err = os.Stat(string(c.paths)); err == nil {
		c.Resumed = true
		err = c.resume(ctx)
	} else {
		err = c.create(ctx)
	}
	if err != nil {
		return err
	}
	// Executors come last, so that their first look at the chains succeeds.
	if err := c.launch(c.Names(RoleChain, RoleStore)); err != nil {
		return err
	}
	if err := c.launchSigners(ctx); err != nil {
		return err
	}
	if err := c.await(ctx, startLimit, c.chainsServe); err != nil {
		return err
	}
	if err := c.launch(c.Names(RoleExecutor)); err != nil {
		return err
	}
	if err := c.acceptUsedKeys(); err != nil {
		return err
	}
	if err := c.awaitService(ctx); err != nil {
		return err
	}
	if err := c.deployGuards(); err != nil {
		return err
	}
	c.mu.Lock()
	c.serving = true
	c.mu.Unlock()
	return c.publish()
}

func (c *Cluster) path(parts ...string) string {
	return filepath.Join(append([]string{c.options.Dir}, parts...)...)
}

// Dir returns the cluster's directory.
func (c *Cluster) Dir() string { return c.options.Dir }

// Paths locates the cluster's configuration and credentials.
func (c *Cluster) Paths() config.Paths { return c.paths }

// Log returns the file that holds a node's output.
func (c *Cluster) Log(name string) string { return c.path("logs", name+".log") }

// FreeAddress returns a loopback address for a node that is added to the configuration.
func (c *Cluster) FreeAddress() (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	port, err := c.ports.next()
	return loopbackAt(port), err
}

// Stop ends every node, cleanly if it can, and leaves the directory. Its error names the nodes
// that did not end cleanly. Calling it again does nothing.
func (c *Cluster) Stop() error { return c.stop() }

func (c *Cluster) shutDown() error {
	c.mu.Lock()
	c.stopped = true
	c.mu.Unlock()
	if c.stopDeploying != nil {
		c.stopDeploying()
	}
	if c.stopAccepting != nil {
		c.stopAccepting()
	}
	var err error
	// Each role hands over to those that are still up, and the chains witness all of it.
	for _, role := range []string{RoleExecutor, RoleSigner, RoleStore, RoleChain} {
		err = errors.Join(err, c.Terminate(c.Names(role)...))
	}
	err = errors.Join(err, c.stopStrays())
	if c.keeper != nil {
		c.keeper.stop()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	err = errors.Join(err, c.ports.keep())
	c.ports.release()
	return errors.Join(err, c.lock.Unlock())
}

// launchSigners starts them in turn if some keys are remote. SoftHSM rewrites a token's file at each
// login, and a process that starts at that moment does not find the token.
func (c *Cluster) launchSigners(ctx context.Context) error {
	cluster, err := config.Load(c.paths.Config())
	if err != nil {
		return err
	}
	if len(cluster.KeyURIs) == 0 {
		return c.launch(c.Names(RoleSigner))
	}
	for _, signer := range cluster.Signers {
		if err := c.launch([]string{signer.Name}); err != nil {
			return err
		}
		if err := c.await(ctx, startLimit, func(ctx context.Context) error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", signer.Ops) // It listens once it has its keys.
			if err != nil {
				return err
			}
			return conn.Close()
		}); err != nil {
			return err
		}
	}
	return nil
}
