package test_test

import (
	"errors"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// acrossARecovery lets a recovery hear of a stop, cancels its prefix before or after the resume, and submits it again as a replay would.
func acrossARecovery(t *testing.T, resumeFirst bool) (again client.Result, cancelled error) {
	c := startCluster(t, devnet.Options{Configure: func(f *config.File) { f.Chains[0].MaxInFlightPerSigner = new(16) }})
	stop := c.stopAtZero("{t}stop")
	c.step(true, "", "begin", "--yes")
	if _, err := c.api.Submit(c.ctx(), &stop); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("during the recovery: %v", err)
	}
	if resumeFirst {
		c.step(true, "", "fence", "--wait")
		c.resume("")
	}
	_, cancelled = c.api.CancelPrefix(c.ctx(), "{t}")
	again, _ = c.api.Submit(c.ctx(), &stop)
	return again, cancelled
}

func TestACancellationByPrefixIsUnknownWhileARecoveryLasts(t *testing.T) {
	t.Parallel()
	if _, cancelled := acrossARecovery(t, false); !errors.Is(cancelled, client.ErrUnknown) {
		t.Errorf("got %v", cancelled)
	}
}

func TestACancellationByPrefixFindsAnOrderThatOnlyTheRecoveryHasHeardOf(t *testing.T) {
	t.Parallel()
	if again, cancelled := acrossARecovery(t, true); cancelled != nil || again.Order == nil || again.Order.State != client.Failed {
		t.Errorf("the cancellation gives %v, and the replay then %+v", cancelled, again)
	}
}
