package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestASecondGasTrialKeepsLowerPrioritiesOnlyOutOfTheLastRoom(t *testing.T) {
	untried := check.Passage{Rider: &check.Rider{Item: &wire.Item{Spec: &order.Spec{Priority: order.Normal}}}, Untried: true}
	for fillsLane, want := range map[bool]order.Priority{true: order.Normal, false: order.Low} {
		if got := lowestToSign([][]check.Passage{{untried}}, fillsLane); got != want {
			t.Errorf("with a full lane %v, the lowest is %v", fillsLane, got)
		}
	}
}
