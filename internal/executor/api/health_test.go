package api

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALaneThatMissesABlockDoesNotDegradeTheCluster(t *testing.T) {
	for _, c := range []struct {
		lane wire.LaneView
		want string
	}{
		{wire.LaneView{Health: wire.Stuck, BlockedFor: time.Second}, client.Healthy},
		{wire.LaneView{Health: wire.Stuck, BlockedFor: 10 * time.Second}, client.Degraded},
		{wire.LaneView{Health: wire.Unfunded}, client.Degraded},
	} {
		got := healthOf(&client.Status{Shards: make([]client.Shard, 1)}, []*wire.Overview{{Lanes: []wire.LaneView{c.lane}}})
		if got != c.want {
			t.Errorf("a lane that is %s for %s makes the cluster %s", c.lane.Health, c.lane.BlockedFor, got)
		}
	}
}

func TestTheAdviceForARecoverysHaltIsToRecover(t *testing.T) {
	if got := diagnose(wire.Halted, "the store was restored from a backup"+wire.RecoveryHint).Advice; !strings.Contains(got, "kestrel recover") || strings.Contains(got, "active") {
		t.Errorf("during a recovery: %s", got)
	}
	if got := diagnose(wire.Halted, "nonce 7 was used by another transaction").Advice; !strings.Contains(got, "active") {
		t.Errorf("otherwise: %s", got)
	}
}
