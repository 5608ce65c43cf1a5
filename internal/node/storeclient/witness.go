package storeclient

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// retryPeriod is how often a signer tries again to write its file.
const retryPeriod = 5 * time.Second

// keepWitness gives a signer back the commit that it was last shown, and keeps the newer ones on disk until ctx ends.
// It signs without the file too: one read-only disk must not stop the cluster.
func (s *Shard) keepWitness(ctx context.Context) {
	name := fmt.Sprint("witness-shard-", s.Number)
	path := filepath.Join(s.node.DataDir, name)
	if err := s.witness.Load(path); err != nil {
		s.node.Log.Warn("cannot read the last commit that this signer saw", "file", path, "error", err)
	}
	s.tasks.Go(func() {
		for ctx.Err() == nil {
			if err := s.witness.Keep(ctx, path, func() { s.node.Warnings.Set(name) }); err != nil {
				s.node.Warnings.Set(name, wire.Warning{Kind: wire.WitnessUnsaved, Detail: err.Error()})
			}
			select {
			case <-time.After(retryPeriod):
			case <-ctx.Done():
			}
		}
	})
}
