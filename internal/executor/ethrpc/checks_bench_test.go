package ethrpc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// BenchmarkWrongChecks makes 500 checks a second, each of a price, a position and a simulation. After a
// second the endpoint in use begins to lie. It reports how many checks got a wrong price, and the
// median time of those before, when the other endpoint is 10 ms further away.
func BenchmarkWrongChecks(b *testing.B) {
	for _, lie := range []simchain.Lie{simchain.LieZero, simchain.LieContracts} {
		b.Run(string(lie), func(b *testing.B) {
			c, control := startSimulator(b, 9001)
			must.Do(b, control.SetEndpointFaults(b.Context(), 1, simchain.EndpointFaults{Delay: simchain.Duration(10 * time.Millisecond)}))
			var checks sync.WaitGroup
			var wrong atomic.Int64
			took := make([]time.Duration, 1000)
			tick := time.Tick(2 * time.Millisecond)
			for i := range took {
				if <-tick; i == 500 {
					must.Do(b, control.SetEndpointFaults(b.Context(), 0, simchain.EndpointFaults{Lie: lie}))
				}
				checks.Go(func() {
					ctx, cancel := context.WithTimeout(b.Context(), 500*time.Millisecond)
					defer cancel()
					defer func(began time.Time) { took[i] = time.Since(began) }(time.Now())
					head, _ := c.Current()
					price := c.Read(ctx, head.BlockRef, []chain.Query{
						priceQuery,
						{Kind: chain.Call, Call: order.Call{To: perps.Address, Data: perps.Position(common.Address{byte(i)}, 0)}},
						{Kind: chain.Call, From: testSigner, Call: tradeQuery.Call, Gas: perps.OrderGas},
					})[0]
					if price.Status == chain.Answered && common.BytesToHash(price.Data).Big().Uint64() != perps.InitialPrice(0) {
						wrong.Add(1)
					}
				})
			}
			checks.Wait()
			slices.Sort(took[:500])
			b.ReportMetric(took[250].Seconds()*1000, "median-ms")
			b.ReportMetric(float64(wrong.Load()), "wrong-checks")
		})
	}
}
