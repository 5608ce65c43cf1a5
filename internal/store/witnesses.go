package store

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func notaryOf(node *config.Node, shard int) witness.Notary {
	return witness.Notary{Credentials: node.TLS, Cluster: node.Cluster.ID, Shard: shard}
}

func (s *store) newPanel() *witness.Panel {
	panel := &witness.Panel{Nonce: rand.Uint64()}
	panel.Finish = func(c *wire.Commit) {
		heard, _ := panel.Attestations()
		c.BackedUp = backedUp(s.saver.backup.Saved(), heard, c.Index)
	}
	for _, id := range s.node.Cluster.Identities() {
		if id.Role == pki.Executor || id.Role == pki.Signer {
			panel.Expected = append(panel.Expected, id.Name)
		}
	}
	return panel
}

// backedUp is the furthest that the backup is known to have reached. What witnesses are shown takes the place of what
// they remembered, and a store that has restarted knows nothing until the backup next reports.
//
// A place past the leader's own commit is of a history that a rollback has lost. It goes once the backup holds the new one.
func backedUp(reported wire.LogPlace, heard []witness.Attestation, commit uint64) wire.LogPlace {
	furthest := reported
	for i := range heard {
		remembered := heard[i].Commit.BackedUp
		lost := reported.Index != 0 && remembered.Generation == reported.Generation && remembered.Index > commit
		if !lost && furthest.Before(remembered) {
			furthest = remembered
		}
	}
	return furthest
}

// hear takes a witness's attestation. It waits for the lock, so a leader has judged it before the
// connection's next message is read.
func (s *store) hear(from *peer, commit wire.Commit) {
	if commit.Index != 0 {
		if err := notaryOf(s.node, s.shard).Verify(&commit); err != nil {
			s.node.Log.Warn("ignoring a commit that no store of this shard signed", "peer", from.Peer.Name, "error", err)
			commit = wire.Commit{}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.witnesses.Hear(from.Peer, commit, s.clock().Monotonic)
	if s.canvass != nil {
		s.canvass.Hear(from.Peer, commit, s.clock().Monotonic)
	}
	s.tell(func(now dispatch.Clock) { s.leader.Testified(now) })
}

// dropOutdated closes the connections of builds that are older than the shard, which a store that was behind may have
// let in. They are told why when they dial again. It needs the lock.
func (s *store) dropOutdated() {
	for p := range s.peers {
		if p.Version < s.ledger.Version() {
			p.Close()
		}
	}
}

// refuseOutdated drops a peer whose build is older than the shard, and reports whether it did.
func (s *store) refuseOutdated(ctx context.Context, conn *link.Conn) bool {
	s.mu.Lock()
	needed := s.ledger.Version()
	s.mu.Unlock()
	if conn.Version >= needed {
		return false
	}
	conn.Refuse(ctx, fmt.Sprintf("shard %d has been raised to version %d, and %s runs a build of version %d: upgrade it", s.shard, needed, conn.Peer.Name, conn.Version))
	return true
}
