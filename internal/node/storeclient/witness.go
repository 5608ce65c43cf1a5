package storeclient

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// retryPeriod is how often a signer tries again to write its file, and watchPeriod how often it looks how that goes.
const retryPeriod, watchPeriod = 5 * time.Second, 250 * time.Millisecond

// keepWitness gives a signer back the commit that it was last shown, and keeps the newer ones on disk until ctx ends.
func (s *Shard) keepWitness(ctx context.Context) {
	name := fmt.Sprint("witness-shard-", s.Number)
	path := filepath.Join(s.node.DataDir, name)
	if err := s.witness.Load(path); err != nil {
		s.node.Log.Warn("cannot read the last commit that this signer saw", "file", path, "error", err)
	}
	s.tasks.Go(func() {
		for ctx.Err() == nil {
			_ = s.witness.Keep(ctx, path) // Unsaved has the error.
			select {
			case <-time.After(retryPeriod):
			case <-ctx.Done():
			}
		}
	})
	s.tasks.Go(func() { // A write that hangs cannot speak for itself.
		for ctx.Err() == nil {
			var warnings []wire.Warning
			if err := s.witness.Unsaved(); err != nil {
				warnings = []wire.Warning{{Kind: wire.WitnessUnsaved, Detail: err.Error()}}
			}
			s.node.Warnings.Set(name, warnings...)
			select {
			case <-time.After(watchPeriod):
			case <-ctx.Done():
			}
		}
	})
}

// Forgetful returns why this signer cannot keep what it witnesses, or nil. It must then not sign, or a cluster
// could trade for months with nobody who would notice a rollback.
func (c *Client) Forgetful() error {
	for _, shard := range c.Shards {
		if err := shard.witness.Unsaved(); err != nil {
			return fmt.Errorf("this signer cannot write its witness file: %w", err)
		}
	}
	return nil
}

// Remembers reports whether this signer's disk knows of one of the shard's lanes.
func (s *Shard) Remembers(lane order.LaneID) bool { return s.witness.KnowsOf(lane) }
