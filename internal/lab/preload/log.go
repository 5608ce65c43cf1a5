package preload

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// segmentBytes sizes a new segment of the log, should this one write need it.
const segmentBytes = 1 << 20

// dropLog drops a stopped voter's log up to an index that its state holds. A node with an empty disk
// must then copy that state, since replaying the log would miss the past.
func dropLog(node *config.Node, durable uint64) (err error) {
	log, err := wal.Open(wal.Options{
		FS: vfs.Default, Dir: filepath.Join(node.DataDir, "raft", "log"), SegmentBytes: segmentBytes,
		Identity: wal.Identity{Cluster: node.Cluster.ID, Shard: node.Cluster.Store(node.Name).Shard, Name: node.Name},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	state := log.State()
	if durable == 0 || durable < state.Base.Index || durable > log.LastIndex() {
		return fmt.Errorf("%s did not stop cleanly: its state is at index %d and its log ends at %d", node.Name, durable, log.LastIndex())
	}
	state.Base, state.Commit = consensus.Position{Term: log.Term(durable), Index: durable}, max(state.Commit, durable)
	return log.Write(consensus.Write{State: state})
}
