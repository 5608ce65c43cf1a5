package ethrpc

import (
	"bytes"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOnlyTheViewsBehindAnUpdateSeeWhatItStores(t *testing.T) {
	onRealNodes(t, func(t *testing.T, _ realNode, c *running) {
		const fee = 7
		behind := func(oracle common.Address, fetched []byte) chain.Query {
			q := viewOf(register, fetched, 50_000)
			update := &order.Update{Call: order.Call{To: oracle, Value: uint256.Int{fee}}, Gas: 200_000}
			q.Appended, q.Guard = len(fetched), spinner
			q.Supplies = []order.Supply{{Feed: order.Feed{Source: oracle.Hex(), ID: common.Bytes2Hex(fetched)}, Data: fetched, Update: update}}
			return q
		}
		got := c.Confirm(t.Context(), c.headAt(t, 1).BlockRef, []chain.Query{
			behind(register, wordOf(100)), viewOf(register, wordOf(100), 50_000), behind(register, wordOf(200)), behind(register, wordOf(100)),
			behind(reverter, errorData("too old")), behind(invalid, wordOf(1)), behind(common.Address{9, 9}, wordOf(1)),
		})
		for i, stored := range []int{100 + fee, 0, 200 + fee, 100 + fee} {
			if !bytes.Equal(got[i].Data, wordOf(stored)) {
				t.Errorf("view %d gives %+v", i, got[i])
			}
		}
		for i, why := range []string{"too old", "gas_limit", "no code"} {
			if a := got[4+i]; !a.UpdateFailed || !strings.Contains(a.Detail, why) {
				t.Errorf("want %q, got %+v", why, a)
			}
		}
	})
}
