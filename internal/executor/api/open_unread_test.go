package api

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug519ABalanceThatWasNeverReadIsNotShownAsZero(t *testing.T) {
	knownbug.Expect(t, 519, "shows a balance")
	if lane := laneOf(0, &wire.LaneView{Health: wire.Starting}); lane.Balance != "" {
		t.Errorf("a lane that was never read shows a balance of %s", lane.Balance)
	}
}
