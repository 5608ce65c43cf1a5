package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// startTwin starts h's name on an empty directory, at an address that no other node knows.
func (c *cluster) startTwin(h *host) *host {
	twin := &host{Member: h.Member, dir: c.t.TempDir(), creds: h.creds}
	c.start(twin)
	c.t.Cleanup(func() { c.kill(twin) })
	return twin
}

func TestATwinStopsTheFirstProcess(t *testing.T) {
	for _, role := range []string{"follower", "leader"} {
		t.Run(role, func(t *testing.T) {
			c := newCluster(t, 3, nil)
			c.agree(c.commit(5, 10))
			first := c.follower()
			if role == "leader" {
				first, _ = c.leader()
			}
			twin := c.startTwin(first)
			if err := c.wait(first); !errors.Is(err, ErrSuperseded) {
				t.Fatalf("the first process ended with %v", err)
			}
			all := &cluster{t: t, hosts: append(c.running(), twin)}
			all.agree(all.commit(5, 10))
		})
	}
}

func TestFourOfFiveServeAfterAnOutage(t *testing.T) {
	c := newCluster(t, 5, func(cfg *Config) { cfg.absence = 300 * time.Millisecond })
	want := c.commit(5, 10)
	c.agree(want)
	for _, h := range c.hosts {
		c.kill(h)
	}
	for _, h := range c.hosts[1:] {
		c.start(h)
	}
	c.agree(want)
	want = c.commit(5, 10)
	c.start(c.hosts[0])
	c.agree(want)
}

func TestAnOperatorOpensAMajority(t *testing.T) {
	c := newCluster(t, 5, nil)
	want := c.commit(5, 10)
	c.agree(want)
	last := c.hosts[4]
	open := func() ([]string, error) { return OpenWithMajority(t.Context(), c.config(last), false) }
	_, err := open()
	wantError(t, err, "not waiting")
	for _, h := range c.hosts {
		c.kill(h)
	}
	_, err = open()
	wantError(t, err, "must be running")
	c.start(last)
	_, err = open()
	wantError(t, err, "less than a majority")
	c.start(c.hosts[2])
	c.start(c.hosts[3])
	eventually(t, "it opens without the first two", func() bool {
		absent, _ := open()
		return fmt.Sprint(absent) == "[store-1 store-2]"
	})
	c.agree(want)
	c.agree(c.commit(5, 10))
}

func TestForceRecoverBesideRunningStores(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.agree(c.commit(5, 10))
	h := c.hosts[0]
	c.kill(h)
	wantError(t, ForceRecover(c.config(h), 0, nil, anyReach), "running: store-2, store-3")

	// The command cannot see stores that are cut off. They stop serving once they meet the new generation.
	h.cut.Store(true)
	must.Succeed(ForceRecover(c.config(h), 0, nil, anyReach))
	h.cut.Store(false)
	c.start(h)
	for _, other := range c.hosts[1:] {
		eventually(t, other.Name+" stops serving", func() bool {
			_, term := other.machine.state()
			return term == 0 && errors.Is(other.node.Status().Obstacle, consensus.ErrOutdated)
		})
	}
}
