package store

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// outgoingDir holds checkpoints while the backup reads them.
const outgoingDir = "outgoing"

func (s *store) outgoing() string { return filepath.Join(s.node.DataDir, outgoingDir) }

func (s *store) serveBackup(ctx context.Context, conn *link.Conn) {
	s.lastBackup.Store(&seenBackup{conn.Version, time.Now()})
	s.saver.backup.Serve(ctx, conn, s, s.outgoing())
}

// backupSilence is how long a backup counts as running after a request. It asks every store each second,
// but until version 9 only between its steps, and each of those may wait 20 s twice for the target.
const backupSilence = time.Minute

// seenBackup is a request of the backup's, and the version that it was made in. With no version, it is the store's start.
type seenBackup struct {
	version uint8
	at      time.Time
}

// barsUpgrade says why a version may not be raised, if the backup that runs would then be refused.
func (b *seenBackup) barsUpgrade(to uint8, now time.Time) string {
	if b == nil || b.version >= min(to, version.Newest) || now.Sub(b.at) >= backupSilence {
		return ""
	}
	wait := (backupSilence - now.Sub(b.at)).Truncate(time.Second) + time.Second
	if b.version == 0 {
		return fmt.Sprintf("the backup has not been heard since the leader started: start it with the new build, or wait %s if it is to stay stopped", wait)
	}
	return fmt.Sprintf("the backup runs a build of version %d: restart it with the new build, or wait %s if you have stopped it", b.version, wait)
}

func (s *store) Standing() backup.Standing {
	status := s.replica.Status()
	standing := backup.Standing{Cluster: s.node.Cluster.ID, Shard: s.shard, Commit: status.Commit, Leading: status.Leader == s.node.Name}
	if status.Gate == replica.GateOpen {
		standing.Generation, standing.Origin = status.Generation, *s.saver.origin.Load()
	}
	return standing
}

func (s *store) Committed(from uint64, maxBytes int) ([]replica.Entry, error) {
	return s.replica.Committed(from, maxBytes)
}

func (s *store) View(dir string, use func(ledger.Disk) error) error {
	return diskLog{s.node.Log}.view(dir, use)
}

func (s *store) Ends(keys []string) (ends []ledger.End) {
	_ = s.useDisk(func() error { ends = ledger.EndsOf(s.disk, keys); return nil }) // Its failure stops the store.
	return ends
}

// withoutBackup warns of a cluster that has no target, unless it is a rehearsal whose stores are all on loopback.
func withoutBackup(cluster *config.Cluster, shard int) []wire.Warning {
	if !cluster.IsDeployed() || cluster.Backup.Target != "" {
		return nil
	}
	return []wire.Warning{{Kind: wire.NoBackup, Node: "backup", Detail: fmt.Sprintf("shard %d has no backup", shard)}}
}

// backupReach returns the log index that the backup has reached, and whether the shard has one.
func (s *store) backupReach() (saved uint64, expected bool) {
	_, heard := s.saver.backup.Behind()
	return s.saver.backup.Saved().Index, heard || s.node.Current().Backup.Target != ""
}

// watchBackup measures the lag on every store, so that a new leader knows it. Only the leader warns.
func (s *store) watchBackup() {
	standing := s.Standing()
	s.saver.backup.Sample(standing.Commit, s.node.Current().Backup.Target != "", time.Since(s.began))
	var late []wire.Warning
	if standing.Leading {
		late = slices.Concat(s.saver.backup.Warnings(s.shard), s.saver.backup.ArchiveWarnings(s.shard), withoutBackup(s.node.Current(), s.shard))
	}
	s.node.Warnings.Set("backup", late...)
}
