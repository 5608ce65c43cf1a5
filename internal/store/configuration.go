package store

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// keepConfigured reloads the configuration until ctx ends. It fails once the one in force contradicts
// the ledger, as a store that began on an empty disk finds out only later.
func (s *store) keepConfigured(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { s.node.KeepReloading(ctx, nil); return nil })
	tasks.Go(func() error {
		for {
			select {
			case <-time.After(config.ReloadPeriod):
			case <-ctx.Done():
				return nil
			}
			s.mu.Lock()
			err := s.checkPlacement()
			s.mu.Unlock()
			if err != nil {
				return err
			}
		}
	})
	return tasks.Wait()
}

func (s *store) policy(chainID uint64) *policy.Rules {
	if c := s.node.Current().Chain(chainID); c != nil {
		return &c.Policy
	}
	return nil
}

// checkPlacement holds the configuration against the ledger. It needs the lock.
func (s *store) checkPlacement() error {
	s.node.Heard(s.shard, &wire.Standing{Placement: s.ledger.Placement()})
	return s.node.Misplaced()
}

// eventRetention returns the longest that any voter of the shard keeps events, since this one's file
// may be the odd one. It is not known until most voters have reported.
func (s *store) eventRetention() (longest time.Duration, known bool) {
	voters, heard := s.voters(), 0
	s.notes.mu.Lock()
	defer s.notes.mu.Unlock()
	for _, name := range voters {
		if report := s.notes.reports[name]; report != nil && report.Config != nil {
			longest, heard = max(longest, report.Config.EventRetention), heard+1
		}
	}
	return longest, heard > len(voters)/2
}
