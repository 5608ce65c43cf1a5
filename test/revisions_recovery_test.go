package test_test

import (
	"sync"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// Two orders make one call, and the first runs. Its revision with another call gets no verdict, as the stores go back.
func TestAReplayOfARevisionWithoutAVerdictHidesNoTrade(t *testing.T) {
	t.Parallel()
	c := startToRollBack(t, 1)
	rollBack := c.snapshot()
	ran := c.trade("ran")
	other, revised := ran, ran
	other.Key, other.Trigger = "other", &client.Condition{To: perps.Address, Data: perps.Price(0), Op: client.Lt, Value: "1"}
	revised.Revision, revised.Data = 1, c.trade("another call").Data
	c.confirm(ran)
	fills := c.fills()
	rollBack()
	c.awaitAdvice("Shard 0 is halted")

	heard, done := make(chan struct{}), make(chan []client.Result)
	history := client.History{Orders: []client.Request{ran, revised, other}, OnHeard: sync.OnceFunc(func() { close(heard) })}
	go func() {
		results, _ := c.api.Replay(t.Context(), history) // With an error there are none.
		history.OnHeard()
		done <- results
	}()
	<-heard
	c.step(true, "", "fence", "--wait")
	c.step(true, "0 done", "adopt", "--unique", "--clients", "1")
	c.step(true, "1 done", "adopt", ran.Key)
	c.step(true, "", "resume")
	results := <-done
	if len(results) != 3 || results[0].Order.State != client.Confirmed || results[1].Err == nil || results[2].Order.State != client.Waiting || c.fills() != fills {
		t.Errorf("got %+v, and %d more trades", results, c.fills()-fills)
	}
}
