package test_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
)

func TestAnUnaffordableOrderSpoilsNoNeighboursGasLimit(t *testing.T) {
	t.Parallel()
	for kind, start := range map[string]func(*testing.T) *node{"geth": startGeth, "anvil": nodes["anvil"], "simulator": startSimulated} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := start(t)
			d := startAwkward(n, n.url, func([]common.Address) []byte { return gated() })
			n.keepMining()
			calls := d.awkwardCalls("gated", 12)
			calls[0].Value = client.Big(coins(100))
			for _, key := range d.submit(calls...)[1:] {
				if d.reach(client.Confirmed, key); !n.tookEffect(key) {
					t.Errorf("%s confirmed and did nothing", key)
				}
			}
		})
	}
}
