package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestASignedCallThatRevertsIsStoppedWithoutSpareQuota(t *testing.T) {
	r := unfiredStop(chain.Answered, chain.Reverted)
	r.orders[0].Spec.Trigger, r.noSpareQuota = nil, true
	r.crossChecks.ask(crossCheckCase{item: wire.Item{Order: 99, Spec: &order.Spec{GasLimit: callGas}}})
	if r.run(5 * time.Second); !r.hasNoop(0) {
		t.Error("it still holds up its lane after 5 s")
	}
	if r.run(time.Minute); r.whys[0] != order.SimulationReverted {
		t.Errorf("its no-op is for %q", r.whys[0])
	}
}
