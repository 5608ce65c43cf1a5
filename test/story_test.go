package test_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

func TestAStopShowsItsReadingAndThenWhyItWasLate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	stop, before, after := c.stops(1)[0], perps.InitialPrice(0), perps.InitialPrice(0)/3
	c.awaitOrder(stop, "its reading", func(o *client.Order) bool {
		return o.Story == nil && o.TriggerReading != nil && o.TriggerReading.Value == client.Int(int64(before)) && o.TriggerReading.BlockNumber != 0
	})
	c.setMode(client.Paused)
	c.setPrice(0, after)
	pausedLong := func(o *client.Order) bool {
		return o.Story != nil && slices.ContainsFunc(o.Story.Waits, func(w client.Wait) bool { return w.Cause == "pause" && w.MS >= 500 })
	}
	c.awaitOrder(stop, "a wait for the pause", pausedLong)
	c.setMode(client.Active)
	c.reach(client.Confirmed, stop)
	o := c.order(stop)
	var waited time.Duration
	for _, wait := range o.Story.Waits {
		waited += time.Duration(wait.MS) * time.Millisecond
	}
	if s := o.Story; !pausedLong(o) || s.FiredValue != client.Int(int64(after)) || s.FiredBlock >= o.BlockNumber || s.IncludedAt.Sub(s.DueAt) != waited {
		t.Errorf("its story is %+v", s)
	}
}
