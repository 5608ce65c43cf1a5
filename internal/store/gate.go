package store

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

const conflictPeriod = 100 * time.Millisecond

// OpenWithMajority tells this node's running process to stop waiting for the voters that have not reported, and names them.
func OpenWithMajority(ctx context.Context, node *config.Node) (absent []string, err error) {
	_, cfg, err := replicaConfig(node)
	if err != nil {
		return nil, err
	}
	return replica.OpenWithMajority(ctx, cfg)
}

// watchRoster tells the dispatcher of a voter that the restart gate keeps out because its commits are not the shard's.
// It also warns of stores that have no vote.
func (s *store) watchRoster(ctx context.Context) {
	ticker := time.NewTicker(conflictPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			status := s.replica.Status()
			s.node.Warnings.Set("roster", withoutVotes(s.node.Current().Stores, s.shard, status)...)
			s.lead(func(now dispatch.Clock) { s.leader.Conflict(status.Conflict, now) })
		case <-ctx.Done():
			return
		}
	}
}
