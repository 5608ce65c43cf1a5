package simchain_test

import (
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestFaultsOfLogs(t *testing.T) {
	r, key := newRig(t, gethLike), perps.KeyHash("a")
	must.Get(r.Control().MineOutside(t.Context(), simchain.Outside{To: perps.Address, Data: perps.Execute(key, alice.address, 0, 1, 0)}))
	keysWith := func(faults simchain.EndpointFaults) (keys []common.Hash, _ error) {
		r.ok(r.Control().SetEndpointFaults(t.Context(), 0, faults))
		logs, err := r.eth.FilterLogs(t.Context(), ethereum.FilterQuery{FromBlock: common.Big0, ToBlock: common.Big1})
		for _, log := range logs {
			keys = append(keys, log.Topics[1])
		}
		return keys, err
	}
	twins := must.Get(keysWith(simchain.EndpointFaults{InventLogs: true}))
	same(t, "a log has a false twin", len(twins) == 2 && twins[0] == key && twins[1] != key, true)
	same(t, "logs that are dropped", len(must.Get(keysWith(simchain.EndpointFaults{DropLogs: true}))), 0)
	same(t, "the log of a range within the limit", must.Get(keysWith(simchain.EndpointFaults{LogRange: 2}))[0], key)
	_, err := keysWith(simchain.EndpointFaults{LogRange: 1})
	r.refused(err, "maximum block range")
}
