package test_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func (c *cluster) skewClock(name string, by time.Duration) {
	c.t.Helper()
	node := c.info.Nodes[slices.IndexFunc(c.info.Nodes, func(n devnet.Node) bool { return n.Name == name })]
	reply, err := http.Post(node.Ops+"/debug/skew/"+by.String(), "", nil)
	must.Do(c.t, err)
	must.Do(c.t, reply.Body.Close())
}

// Each store's clock is wrong in turn, so the leader's is, whichever leads.
func TestOneWrongClockChangesNoOrdersFate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}, Configure: func(f *config.File) {
		f.Tuning.EventRetention = &config.Duration{Value: 24 * time.Hour}
	}})
	c.confirm(c.trade("first"))
	slice := c.trade("slice")
	slice.NotBefore, slice.ExpiresAt = time.Now().Add(time.Hour), time.Now().Add(90*time.Minute)
	early := c.trade("early")
	early.NotBefore, early.ExpiresAt = time.Now().Add(time.Hour), time.Now().Add(1000*time.Hour)
	c.submit(slice, early)
	warned := func(name string) bool {
		status, err := c.api.Status(c.ctx())
		return err == nil && slices.ContainsFunc(status.Warnings, func(w client.Warning) bool { return w.Kind == "clock_wrong" && w.Node == name })
	}
	for i, name := range c.Names(devnet.RoleStore) {
		// The others remember a mended clock until they next ask it, and two that are wrong alike are a majority.
		more := time.Duration(i) * time.Hour
		c.skewClock(name, 240*time.Hour+more)
		eventually(t, "status names "+name, func() bool { return warned(name) })
		timed := c.trade("timed-" + name)
		timed.ExpiresAt = time.Now().Add(time.Hour)
		c.confirm(timed)

		c.skewClock(name, -2*time.Hour-more)
		late := c.trade("late-" + name)
		late.ExpiresAt = time.Now().Add(-time.Minute)
		if result, err := c.api.Submit(c.ctx(), &late); err == nil {
			t.Fatalf("with %s's clock behind, an expired order was answered %+v", name, result)
		}
		c.skewClock(name, 0)
		eventually(t, "status no longer names "+name, func() bool { return !warned(name) })
	}
	for _, key := range []string{"slice", "early"} {
		if o := c.order(key); o.State != client.Waiting {
			t.Errorf("%s did not wait for its time: %+v", key, o)
		}
	}
	for event, err := range c.api.Events(c.ctx(), client.FromOldest) {
		if must.Do(t, err); event.Key != "first" {
			t.Errorf("the oldest event is %+v", event)
		}
		break
	}
}
