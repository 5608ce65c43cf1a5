package check

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A block must have room for the whole limit, and members that share their conditions have far fewer bytes than they may.
func TestACarriersLimitHasARollupsChargeForTheBytesThatItHas(t *testing.T) {
	const byteGas = 30
	terms := &Carriage{Gas: Gas{Head: &chain.Head{GasLimit: 30_000_000}, Most: 16_000_000}, Cap: 16_000_000, Bytes: 100_000, Manifest: order.Manifest{Guard: common.Address{1}}}
	price := order.Condition{Probe: order.Probe{To: common.Address{3}, Data: make([]byte, 36)}, Op: order.Lt}
	members := make([]Passage, 40)
	for i := range members {
		spec := &order.Spec{Key: "k", Call: order.Call{To: common.Address{2}, Data: make([]byte, 164)}, Preconditions: []order.Condition{price, price}}
		members[i] = Passage{Rider: must.Get(terms.Board(&wire.Item{Spec: spec})), Uses: 160_000, Result: Result{Gas: 1_000_000}}
	}
	manifest, specs := terms.ManifestOf(members)
	data := must.Get(manifest.Call(specs, &order.MarkSecret{1}, order.Slot{})).Data
	free := terms.Limit(members, data)
	terms.ByteGas = byteGas
	if charged := int(terms.Limit(members, data)-free) / byteGas; charged != len(data)+chain.EnvelopeBytes {
		t.Errorf("it has %d bytes, and gas for %d", len(data), charged)
	}
}
