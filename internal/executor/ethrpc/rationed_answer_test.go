package ethrpc

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAReadThatARateLimitLeavesUnansweredSaysSo(t *testing.T) {
	t.Parallel()
	c, control := startSimulator(t, 9001)
	rationed := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		head, _ := c.Current()
		return c.Read(ctx, head.BlockRef, nonceQueries(50))[49].Rationed
	}
	must.Do(t, control.SetEndpointFaults(t.Context(), simchain.AllEndpoints, endpointFault("slow")))
	if rationed() {
		t.Error("a slow read is put down to a rate limit")
	}
	must.Do(t, control.SetEndpointFaults(t.Context(), simchain.AllEndpoints, endpointFault("rate-limited")))
	eventually(t, "a read is rationed", rationed)
}
