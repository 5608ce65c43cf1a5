package test_test

import (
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

	replayed := c.replayMeanwhile(client.History{Orders: []client.Request{ran, revised, other}})
	c.step(true, "", "fence", "--wait")
	c.resume("")
	results := replayed()
	if len(results) != 3 || results[0].Order.State != client.Confirmed || results[1].Err == nil || results[2].Order.State != client.Waiting || c.fills() != fills {
		t.Errorf("got %+v, and %d more trades", results, c.fills()-fills)
	}
}
