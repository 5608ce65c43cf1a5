package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/store"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	storeSlackMiB = 192
	// minStoreThreads leaves it to the kernel to share a small machine. Go's own scheduler would let a
	// checkpoint, a compaction or the collector keep each message waiting for 10 ms.
	minStoreThreads = 4
	// exitSuperseded tells a supervisor not to restart the process, which would stop its twin in turn.
	exitSuperseded = 3
	replacePause   = 100 * time.Millisecond
)

type storeCmd struct {
	Run          storeRunCmd       `cmd:"" default:"withargs" help:"Run the node. This is the default. An empty data directory counts as a lost disk."`
	Bootstrap    storeBootstrapCmd `cmd:"" help:"Write a founding voter's first disk. Run it once, when the cluster is new, and never from a start script."`
	Open         storeOpenCmd      `cmd:"" help:"After an outage, tell this running node to go on with a majority of the voters. It loses orders if one of their disks is an old copy."`
	Replace      storeReplaceCmd   `cmd:"" help:"Swap a dead voter for a new one, which must be in the configuration and running on an empty disk."`
	ForceRecover storeRecoverCmd   `cmd:"" help:"UNSAFE: make this stopped node its shard's only voter, after a majority is lost for good."`
}

type storeFlags struct {
	NodeFlags
	DataDir string `type:"path" placeholder:"DIR" help:"Where the node keeps its state (default: data/NAME beside the configuration)."`
}

func (f *storeFlags) open() (*config.Node, error) {
	node, err := f.load(pki.Store)
	if err != nil {
		return nil, err
	}
	if f.DataDir != "" {
		node.DataDir = f.DataDir
	}
	// The log holds signatures that the journal refused, so the disk is secret.
	return node, os.MkdirAll(node.DataDir, 0o700)
}

type storeRunCmd struct {
	storeFlags
	ProcessFlags
}

func (c *storeRunCmd) Run(ctx context.Context) error {
	node, err := c.open()
	if err != nil {
		return err
	}
	if runtime.NumCPU() < minStoreThreads {
		runtime.GOMAXPROCS(minStoreThreads)
	}
	if err = c.Serve(storeSlackMiB, func() error { return store.Run(ctx, node) }); errors.Is(err, replica.ErrSuperseded) {
		sayLast(os.Stderr, "kestrel", err)
		os.Exit(exitSuperseded)
	}
	return err
}

type storeBootstrapCmd struct{ storeFlags }

func (c *storeBootstrapCmd) Run() error {
	node, err := c.open()
	if err != nil {
		return err
	}
	return store.Bootstrap(node)
}

// BootstrapStores writes the first disk of each of a new cluster's stores, on this machine.
func BootstrapStores(configFile string, cluster *config.Cluster) error {
	for _, store := range cluster.Stores {
		var bootstrap storeBootstrapCmd
		bootstrap.Config, bootstrap.Name = configFile, store.Name
		if err := bootstrap.Run(); err != nil {
			return err
		}
	}
	return nil
}

type storeOpenCmd struct {
	storeFlags
	AcceptLoss bool `help:"Go on though the signers or executors know of commits that the running voters lack, or no signer runs."`
}

func (c *storeOpenCmd) Run(ctx context.Context) error {
	node, err := c.load(pki.Store)
	if err != nil {
		return err
	}
	absent, err := store.OpenWithMajority(ctx, node, c.AcceptLoss)
	if err != nil {
		return err
	}
	if len(absent) == 0 {
		fmt.Println("Every voter has reported, so the shard opens by itself.")
	} else {
		fmt.Printf("The shard goes on without %s. Start them on their own disks when you can.\n", strings.Join(absent, " and "))
	}
	return nil
}

type storeRecoverCmd struct {
	storeFlags
	Unsafe       bool `help:"Confirm that the shard's other voters will never run again, and that accepted orders may be lost."`
	IgnoreBackup bool `help:"Go on though the backup has more than this store, or cannot be read."`
}

func (c *storeRecoverCmd) Run(ctx context.Context) error {
	if !c.Unsafe {
		return errors.New("this can forget accepted orders and signed transactions, so that a repeated order runs twice. " +
			"If a majority of the shard's disks still exists, start those nodes and run `kestrel store open` instead. To go on, add --unsafe")
	}
	node, err := c.open()
	if err != nil {
		return err
	}
	var target backup.Target
	if node.Cluster.Backup.Target != "" && !c.IgnoreBackup {
		if target, err = backup.OpenToRead(node.Cluster.Backup.Target, config.PathsOf(c.Config)); err != nil {
			return fmt.Errorf("the backup may have more than this store, and cannot be read: %w. To go on anyway, add --ignore-backup", err)
		}
	}
	kept, err := store.ForceRecover(ctx, node, target)
	if err != nil {
		return err
	}
	fmt.Printf("%s is now its shard's only voter, with the log up to index %d, and every chain is halted.\n"+
		"Start it, add voters with `kestrel store replace --new NAME`, and run `kestrel recover`, which leads you through the recovery.\n", c.Name, kept.Index)
	return nil
}

type storeReplaceCmd struct {
	ConfigFlag
	Old     string        `placeholder:"NAME" help:"The voter to remove. Leave it out only to regrow a shard after force-recover."`
	New     string        `required:"" placeholder:"NAME" help:"The store that takes its place."`
	Timeout time.Duration `default:"30m" help:"How long to wait for the new store to copy the state."`
}

func (c *storeReplaceCmd) Run(ctx context.Context) error {
	node, err := config.LoadNode(c.Config, config.Operator, slog.Default())
	if err != nil {
		return err
	}
	fresh := node.Cluster.Store(c.New)
	if fresh == nil {
		return fmt.Errorf("%s has no [[store]] named %q: add it, run `kestrel cert issue %[2]s`, and start it", c.Config, c.New)
	}
	stores := storeclient.New(node, nil)
	var connected sync.WaitGroup
	defer connected.Wait()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	connected.Go(func() { stores.Run(ctx) })

	replace := &wire.Replace{Old: c.Old, Fresh: wire.Member{Name: fresh.Name, Address: fresh.Address}}
	var reply *wire.Reply
	// Do waits only a second for a leader. An election on busy machines takes longer, and the next leader carries on.
	for err = storeclient.ErrUnavailable; err != nil && ctx.Err() == nil; time.Sleep(replacePause) {
		reply, _, err = stores.Shards[fresh.Shard].Do(ctx, wire.Request{Replace: replace})
	}
	if err != nil {
		return fmt.Errorf("shard %d: %w; it is safe to run this again", fresh.Shard, err)
	}
	if reply.Problem != 0 {
		return fmt.Errorf("shard %d refused: %s", fresh.Shard, reply.Detail)
	}
	fmt.Printf("%s is now a voter of shard %d.\n", fresh.Name, fresh.Shard)
	if node.Cluster.Store(c.Old) != nil {
		fmt.Printf("Remove %s from %s, and copy the file to every host.\n", c.Old, c.Config)
	}
	return nil
}
