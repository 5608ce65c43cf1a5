package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	conflictPeriod = 100 * time.Millisecond
	// witnessPatience is longer than a store that has just started waits for the witnesses that run.
	witnessPatience = 12 * time.Second
	// canvassLapse is the pause between a command's tries after which it is taken for another command.
	canvassLapse = 2 * time.Second
)

// OpenWithMajority tells this node's running process to stop waiting for the voters that have not reported, and names them.
func OpenWithMajority(ctx context.Context, node *config.Node, acceptLoss bool) (absent []string, err error) {
	_, cfg, err := replicaConfig(node)
	if err != nil {
		return nil, err
	}
	for until := time.Now().Add(witnessPatience); ; time.Sleep(conflictPeriod) {
		if absent, err = replica.OpenWithMajority(ctx, cfg, acceptLoss); !errors.Is(err, replica.ErrUnheard) {
			return absent, err
		} else if time.Now().After(until) {
			return nil, fmt.Errorf("%w. Start a signer, without which the shard serves nothing anyway, or add --accept-loss", err)
		}
	}
}

// canvass is the witnesses' answers to one `store open`. What they said earlier may be long out of date,
// since a witness speaks to a store that does not lead only as it connects.
type canvass struct {
	witness.Panel
	triedAt time.Duration
}

// canvassed reports whether the witnesses have been heard since the command began. It asks them by closing
// their connections, which works with every build. It needs the lock.
func (s *store) canvassed() bool {
	now := s.clock().Monotonic
	if s.canvass == nil || now-s.canvass.triedAt > canvassLapse {
		s.canvass = &canvass{Panel: witness.Panel{Expected: s.witnesses.Expected}}
		for p := range s.peers {
			if p.Peer.Role != pki.Operator {
				p.Close()
			}
		}
	}
	s.canvass.triedAt = now
	complete := s.canvass.Complete(now)
	if complete {
		s.canvass = nil
	}
	return complete
}

// witnessed returns the newest commit that a witness has named, unless a recovery has dealt with its loss.
func (s *store) witnessed() (commit replica.Position, heard bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	newest := &wire.Commit{Generation: s.ledger.Generation()}
	attestations, _ := s.witnesses.Attestations()
	for i := range attestations {
		if named := &attestations[i].Commit; witness.Precedes(newest, named) {
			newest = named
		}
	}
	return replica.Position{Term: newest.Term, Index: newest.Index}, s.canvassed()
}

// watchRoster tells the dispatcher of a voter that the restart gate keeps out because its commits are not the shard's.
// It also warns of stores that have no vote, and of this one while it catches up.
func (s *store) watchRoster(ctx context.Context) {
	for range threads.Ticks(ctx, conflictPeriod) {
		status := s.replica.Status()
		s.node.Warnings.Set("roster", withoutVotes(s.node.Current().Stores, s.shard, status)...)
		var fetching []wire.Warning
		if doing := s.replica.CatchingUp(); doing != "" {
			fetching = append(fetching, wire.Warning{Kind: wire.CatchingUp, Node: s.node.Name, Detail: doing})
		}
		s.node.Warnings.Set("fetching", fetching...)
		s.lead(func(now dispatch.Clock) { s.leader.Conflict(status.Conflict, now) })
	}
}
