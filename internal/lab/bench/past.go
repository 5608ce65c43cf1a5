package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/preload"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// pastSpacing is the time between stored orders at two million a day.
	pastSpacing = 43 * time.Millisecond
	// ordersPerPastBlock of them share their blocks' hashes, which compress.
	ordersPerPastBlock = 16
	// pastSeed is the number of the load whose orders are stored. No run has so many.
	pastSeed = 1 << 15
	// storedSamples is how many of them are read back before the load.
	storedSamples = 100
)

// past makes up confirmed orders of the same traders and markets as the load's, so that old and new keys interleave.
type past struct {
	*load.Exchange
	began      order.Time
	randomKeys bool
}

// Order may give it a key of 40 bytes: one of a million tags, and 128 random bits in hex.
func (p past) Order(number uint64) *client.Request {
	request := p.Exchange.Order(number)
	if random := rand.New(rand.NewPCG(pastSeed, number*0x9e3779b97f4a7c15)); p.randomKeys {
		request.Key = fmt.Sprintf("{%06d}%016x%016x", random.IntN(1e6), random.Uint64(), random.Uint64())
	}
	return request
}

func (p past) ended(id order.ID) *order.Order {
	request, at := p.Order(uint64(id)), p.began.Add(time.Duration(id)*pastSpacing)
	spec := &order.Spec{
		Key: request.Key, ChainID: request.ChainID, Call: order.Call{To: request.To, Data: request.Data},
		GasLimit: request.GasLimit, Exclusive: request.Exclusive,
	}
	for _, c := range request.Preconditions {
		op, _ := order.ParseOp(string(c.Op))
		spec.Preconditions = append(spec.Preconditions, order.Condition{
			Probe: order.Probe{To: c.To, Data: c.Data}, Op: op, Signed: c.Signed, Value: *uint256.MustFromBig(c.Value.Big()),
		})
	}
	const gasUsed, baseFee, tip = 52_000, params.GWei / 10, params.GWei / 1000
	block := func(number uint64) (ref order.BlockRef) {
		ref.Number = number
		fillWithNoise(ref.Hash[:], ^number)
		return ref
	}
	number := uint64(id) / ordersPerPastBlock
	attempt := order.Attempt{
		Kind: order.Original, Fees: order.Fees{Gas: cmp.Or(spec.GasLimit, gasUsed), Tip: tip, Cap: 200 * baseFee},
		Epoch: 1, Checked: block(number), At: at,
	}
	fillWithNoise(attempt.Hash[:], 2*uint64(id))
	fillWithNoise(attempt.Signature[:], 2*uint64(id)+1)
	// Keys that have been retired since.
	signer := common.Address{0x01, 0xd0}
	binary.BigEndian.PutUint64(signer[common.AddressLength-8:], uint64(id-1)/preload.Run)
	return &order.Order{
		ID: id, Spec: spec, State: order.Confirmed, AcceptedAt: at, EndedAt: at.Add(3 * time.Second), Deadline: at.Add(time.Hour),
		Signer: signer, Nonce: order.Nonce(id), Attempts: []order.Attempt{attempt},
		Inclusion: &order.Inclusion{
			Block: block(number + 1), Outcome: order.CallSucceeded, Hash: attempt.Hash, GasUsed: gasUsed, Fee: *uint256.NewInt(gasUsed * (baseFee + tip)),
		},
	}
}

// fillWithNoise stands in for hashes and signatures, which do not compress either.
func fillWithNoise(bytes []byte, seed uint64) {
	random := rand.NewPCG(seed, seed)
	for i := range bytes {
		bytes[i] = byte(random.Uint64())
	}
}

// storedRequest returns as much of a request as ended keeps.
func storedRequest(r *client.Request) *client.Request {
	return &client.Request{Key: r.Key, ChainID: r.ChainID, To: r.To, Data: r.Data, GasLimit: r.GasLimit, Exclusive: r.Exclusive, Preconditions: r.Preconditions}
}

func (r *run) past() (past, error) {
	earlier := r.loadConfig()
	earlier.Seed = subSeed(earlier.Seed, pastSeed)
	exchange, err := load.NewExchange(earlier)
	return past{exchange, order.TimeOf(time.Now().Add(-time.Duration(r.StoredKeys)*pastSpacing - time.Hour)), r.randomKeys}, err
}

// preload stops the new cluster, fills its stores, and starts it again.
func (r *run) preload(ctx context.Context) error {
	p, err := r.past()
	if err != nil {
		return err
	}
	stopped := r.local.Names(devnet.RoleExecutor, devnet.RoleStore)
	cluster, err := config.Load(r.info.Config)
	if err = cmp.Or(err, r.local.Terminate(r.local.Names(devnet.RoleExecutor)...), r.local.Terminate(stopped...)); err != nil {
		return err
	}
	shards := make([][]*config.Node, cluster.Shards)
	for _, node := range r.info.Nodes {
		if node.Role == devnet.RoleStore {
			voter := &config.Node{Name: node.Name, Cluster: cluster, DataDir: node.DataDir, Log: slog.New(slog.DiscardHandler)}
			shards[node.Shard] = append(shards[node.Shard], voter)
		}
	}
	r.say("storing %d ended orders", r.StoredKeys)
	began := time.Now()
	for _, voters := range shards {
		if err := preload.Fill(ctx, voters, r.StoredKeys, p.ended); err != nil {
			return err
		}
	}
	debug.FreeOSMemory() // Or it would count as the load's.
	r.say("that took %s, and %.0f MiB in a store", time.Since(began).Round(time.Second), dirMiB(shards[0][0].DataDir))
	if err := cmp.Or(r.local.Restart(stopped...), r.local.AwaitLanes(ctx)); err != nil {
		return err
	}
	for i := range uint64(storedSamples) {
		key := p.Order(1 + i*uint64(r.StoredKeys)/storedSamples).Key
		stored, err := ask(ctx, func(ctx context.Context) (*client.Order, error) { return r.probe.Order(ctx, key) })
		if err != nil || stored.Key != key || stored.State != client.Confirmed {
			return errors.Join(fmt.Errorf("the cluster does not show the stored order %s", key), err)
		}
	}
	return nil
}

func dirMiB(dir string) float64 {
	var bytes int64
	// Files come and go while a store runs, and one that has gone takes no room.
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Lstat(path); err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return ratio(int(bytes), mib)
}

// wipeStore empties a follower's disk, and times its return.
func wipeStore(ctx context.Context, r *run, part *Part) error {
	name, err := r.pickNode(ctx, follower)
	if err != nil {
		return err
	}
	node, _ := r.info.Node(name)
	// A leader that remembers what the disk once held must begin a new term.
	part.elects = true
	had, undone := dirMiB(node.DataDir), r.begin(part, name, false)
	if err := cmp.Or(r.local.Kill(name), os.RemoveAll(node.DataDir), load.Sleep(ctx, outage), r.local.Restart(name)); err != nil {
		return err
	}
	part.Figures["caught_up_ms"] = timeUntil(ctx, undone(), overtime, r.whole)
	// The stored orders never passed through the log, so a node that only replayed it would lack them.
	part.Figures["disk_mib"], part.Figures["disk_regained"] = dirMiB(node.DataDir), ratio(dirMiB(node.DataDir), had)
	return nil
}
