package ethrpc

import (
	"reflect"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestPickedReceiptsAreThoseOfTheWholeBlockForAFractionOfItsUnits(t *testing.T) {
	onRealNodes(t, func(t *testing.T, node realNode, c *running) {
		raws := [][]byte{signed(node.chainID, priced(0, echo, []byte{7})), signed(node.chainID, priced(1, reverter, errorData("too late")))}
		eventually(t, "the node has pooled both", func() bool { return c.Send(t.Context(), testSigner, raws, false).Pending == 2 })
		node.mine()
		c.headAt(t, 2)
		e, ctx := c.remotes[0], quota.With(t.Context(), quota.Follow)
		for name, test := range map[string]struct {
			scanner      scanner
			whole, units float64
		}{
			"two of ours":              {scanner{c.Client, e, ours, Shards{}}, 500, 60},
			"another shard's":          {scanner{c.Client, e, map[common.Address]bool{echo: true}, Shards{Of: map[common.Address]int{testSigner: 1}}}, 500, 60},
			"none of ours":             {scanner{c.Client, e, map[common.Address]bool{echo: true}, Shards{}}, 500, 20},
			"whole blocks cost little": {scanner{c.Client, e, ours, Shards{}}, 50, 50},
		} {
			c.SetPlans(map[int]quota.Plan{0: {PerSecond: 1e9, Weights: map[string]float64{"eth_getblockreceipts": test.whole, quota.OtherMethods: 20}}})
			spent := func() (units float64) {
				c.locked(func(now time.Time) { units = e.Budget.Use(now).Through[quota.Follow] })
				return units
			}
			block := must.Get(c.outlines(ctx, e, 2, 1))[0]
			want := must.Get(test.scanner.scan(ctx, block, false))
			load := test.scanner.loadOf(block.Head, want.payments)
			// A node may index a transaction a moment after its block.
			eventually(t, name+": the block costs what it should", func() bool {
				e.kept.mu.Lock()
				clear(e.kept.scans)
				e.kept.mu.Unlock()
				before := spent()
				got := must.Get(test.scanner.scanAll(ctx, []outline{block}))[0]
				if len(got.Receipts)+len(want.receipts) > 0 && !reflect.DeepEqual(got.Receipts, want.receipts) || !reflect.DeepEqual(got.Load, load) {
					t.Fatalf("%s: picked %+v with %+v, of %+v with %+v", name, got.Receipts, got.Load, want.receipts, load)
				}
				return spent()-before == test.units
			})
		}
	})
}
