package client_test

import (
	"errors"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug10AGatewaysOwnRetryAcrossARevocationHidesNoSavedOrder(t *testing.T) {
	knownbug.Expect(t, 10)
	// Its first try was saved and the answer lost. It passes on the answer to its second, by when the token was revoked.
	c := newCluster(t, patience, behindGateway(refuse(client.CodeUnauthorized)))
	c.giveUpAfter = 1
	if _, err := c.Submit(c.ctx, &order); errors.Is(err, client.ErrNotSaved) {
		t.Error("the client says that nothing was saved")
	}
}
