package test_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func (c *cluster) suspend(line string, succeeds bool, words ...string) {
	c.t.Helper()
	command := exec.CommandContext(c.ctx(), c.info.Nodes[0].Argv[0], append(strings.Fields("suspend "+line), "--api", strings.Join(c.info.API, ","), "--timeout=2m")...)
	command.Env = append(command.Environ(), "KESTREL_TOKEN="+c.info.Token)
	output, err := command.CombinedOutput()
	if (err == nil) != succeeds {
		c.t.Fatalf("suspend %s ended with %v:\n%s", line, err, output)
	}
	contains(c.t, string(output), words...)
}

func TestARehearsalSignsNothingOnAnyShardUntilItIsLifted(t *testing.T) {
	t.Parallel()
	for name, guarded := range map[string]bool{"plain": false, "guarded": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Keys: 2, Guard: guarded}})
			c.confirm(c.trades("before", 4)...)
			c.suspend("add rehearsal --chain 9001", true, "all orders")
			c.suspend("add late --chain 9001 --prefix late-", false, "would cover no unsigned order", "ahead")
			c.suspend("add late --chain 9001 --prefix late- --ahead", true, `keys from "late-"`)
			c.suspend("add late --chain 9001 --prefix late-", true)
			due, stops := c.submit(c.trades("due", 8)...), c.stops(8)
			must.Do(t, c.Kill("store-1"))
			must.Do(t, c.Restart("store-1"))
			c.setPrice(0, perps.InitialPrice(0)/3)
			eventually(t, "all have passed a check", func() bool {
				list, err := c.api.Suspensions(c.ctx())
				return err == nil && list.Suspensions[0].Stopped.Passed == 16
			})
			c.unsigned(slices.Concat(due, stops)...)
			if o := c.order(stops[0]); o.WouldHaveGone == nil || o.Queue.WaitingFor != "suspension" || c.warning("suspended").ChainID != simulatedID {
				t.Errorf("the stop is %+v", o)
			}

			must.Get(c.api.Cancel(c.ctx(), due[0]))
			c.suspend("report rehearsal", true, slices.Concat(due, stops, []string{"cancelled"})...)
			c.suspend("add slip --chain 9001 --function exectue(uint256)", false, "not named in the allow list")
			c.suspend("lift rehearsal", false, "15 have been due", "--cancel takes 15", "--release")
			c.suspend("lift rehearsal --cancel", true, "Lifted")
			for _, key := range slices.Concat(due, stops) {
				c.fails(key, "cancelled")
			}
			late := c.submit(c.trades("late", 8)...)
			c.confirm(c.trades("after", 8)...)
			c.unsigned(late...)
			c.suspend("lift late --release", true, "8 have been due")
			c.reach(client.Confirmed, late...)
			if fills := c.fills(); fills != 4+8+8 {
				t.Errorf("the chain has %d trades", fills)
			}
		})
	}
}
