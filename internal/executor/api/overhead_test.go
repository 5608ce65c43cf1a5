package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// Bug 231.
func TestAMaxFeeThatCannotCoverTheGuardsOverheadIsRefusedWithTheCause(t *testing.T) {
	const updateFee, gas = 1_000_000_000_000_000, 100_000 + 55_100
	rules := policy.Rules{
		Guard: guardAddress, Allow: []policy.Allow{{To: common.HexToAddress(contract), Guarded: true}},
		Updates: []policy.Update{{Feed: order.Feed{Source: "prices"}, Call: order.Call{Value: *uint256.NewInt(updateFee)}}},
	}
	cluster := &config.Cluster{Chains: []config.Chain{{Profile: chain.Profile{ID: 9001, MinTip: 1000}, Policy: rules}}}
	const fed = `"data":"0x01020304","append":{"source":"prices","id":"ETH"}`
	least := updateFee + gas*cluster.Chains[0].LeastPrice()
	for _, c := range []struct {
		members string
		maxFee  uint64
		refused bool
	}{
		{fed, least - 1, true},
		{fed + `,"trigger":{"to":"` + contract + `","op":"eq","value":1,` + fed + `}`, least, false},
		{fed + `,"signer":"` + signerAddress.Hex() + `"`, least - 1, false},
		{`"data":"0x01020304"`, least - updateFee, false},
	} {
		refusal := shortOfOverhead(cluster, parsed(parseOrder([]byte(orderJSON("k", fmt.Sprintf(`%s,"gas_limit":100000,"max_fee":"%d"`, c.members, c.maxFee))))))
		if (refusal != nil) != c.refused || c.refused && (refusal.Field != "max_fee" || !strings.Contains(refusal.Detail, fmt.Sprint(updateFee, " wei for its sources"))) {
			t.Errorf("%+v: got %v", c, refusal)
		}
	}
}
