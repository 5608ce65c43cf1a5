package replica

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// Forget drops a stopped node's log up to its machine's Durable index. It is for a machine that was given state
// from outside the log: a node with an empty disk must then copy that state, since replaying would miss it.
func Forget(cfg Config, durable uint64) error {
	return rewrite(cfg, func(log *wal.Log, _ Member) (consensus.Write, error) {
		state := log.State()
		if durable == 0 || durable < state.Base.Index || durable > log.LastIndex() {
			return consensus.Write{}, fmt.Errorf("%s did not stop cleanly: its state is at index %d and its log ends at %d", cfg.Name, durable, log.LastIndex())
		}
		state.Base, state.Commit = consensus.Position{Term: log.Term(durable), Index: durable}, max(state.Commit, durable)
		return consensus.Write{State: state}, nil
	})
}
