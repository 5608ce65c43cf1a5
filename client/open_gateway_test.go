package client_test

import (
	"errors"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug10AGatewaysOwnRetryHidesNoSavedOrder(t *testing.T) {
	knownbug.Expect(t, 10)
	// Its first try was saved and the answer lost. It passes on the answer to its second, from an executor without a leader.
	c := newCluster(t, patience, refuse(client.CodeUnavailable))
	c.giveUpAfter = 1
	if _, err := c.Submit(c.ctx, &order); errors.Is(err, client.ErrNotSaved) {
		t.Error("the client says that nothing was saved")
	}
}
