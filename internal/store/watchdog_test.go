package store

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// stuckLog is a leader's log, whose entries commit and are never applied.
type stuckLog struct{ commit atomic.Uint64 }

func (l *stuckLog) Status() replica.Status {
	return replica.Status{Name: "self", Leader: "self", Commit: l.commit.Load()}
}

func (l *stuckLog) Propose(uint64, []byte) error {
	l.commit.Add(1)
	return nil
}

func TestALeaderWhoseLockHangsIsGivenATaskToStallOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns atomic.Uint64
		var log stuckLog
		go watchLock(t.Context(), &turns, &log)
		for range 100 {
			turns.Add(1)
			time.Sleep(yieldPeriod)
		}
		if log.commit.Load() != 0 {
			t.Fatal("it proposed while the lock was free")
		}
		if time.Sleep(time.Second); log.commit.Load() != 1 {
			t.Errorf("it proposed %d entries", log.commit.Load())
		}
	})
}

func TestAConfiguredStoreWithoutAVoteIsNamed(t *testing.T) {
	var stores []config.Store
	for name, shard := range map[string]int{"voter": 0, "left out": 0, "replaced": 0, "elsewhere": 1} {
		stores = append(stores, config.Store{Endpoint: config.Endpoint{Name: name}, Shard: shard})
	}
	status := replica.Status{Name: "voter", Leader: "voter", Removed: []string{"replaced"}, Members: []consensus.MemberStatus{{Member: replica.Member{Name: "voter"}, Voter: true}}}
	if got := withoutVotes(stores, 0, status); len(got) != 1 || fmt.Sprint(got[0].Kind, " ", got[0].Node) != "not_a_voter left out" {
		t.Errorf("the warnings are %v", got)
	}
}

func TestADeployedShardWithoutABackupIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		address, target string
		want            int
	}{{"store-1.example:7100", "", 1}, {"store-1.example:7100", "/backups", 0}, {"127.0.0.1:7100", "", 0}} {
		cluster := &config.Cluster{Stores: []config.Store{{Endpoint: config.Endpoint{Address: c.address}}}}
		cluster.Backup.Target = c.target
		if got := withoutBackup(cluster, 0); len(got) != c.want {
			t.Errorf("%+v: the warnings are %v", c, got)
		}
	}
}
