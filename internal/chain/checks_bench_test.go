package chain

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/perps"
	"github.com/kestrel-perps/kestrel/internal/simchain"
)

// BenchmarkWrongChecks makes 500 checks a second, each of a price, a position and a simulation. After a
// second the endpoint in use begins to lie. It reports how many checks got a wrong price.
func BenchmarkWrongChecks(b *testing.B) {
	for _, lie := range []simchain.Lie{simchain.LieZero, simchain.LieContracts} {
		b.Run(string(lie), func(b *testing.B) {
			c, control := startSimulator(b, 9001)
			must.Do(b, control.SetEndpointFaults(b.Context(), 1, simchain.EndpointFaults{Delay: simchain.Duration(10 * time.Millisecond)}))
			var checks sync.WaitGroup
			var wrong atomic.Int64
			tick := time.Tick(2 * time.Millisecond)
			for i := range 1000 {
				if <-tick; i == 500 {
					must.Do(b, control.SetEndpointFaults(b.Context(), 0, simchain.EndpointFaults{Lie: lie}))
				}
				checks.Go(func() {
					ctx, cancel := context.WithTimeout(b.Context(), 500*time.Millisecond)
					defer cancel()
					head, _ := c.Current()
					price := c.Read(ctx, head.BlockRef, []Query{
						priceQuery,
						{Kind: Call, Call: order.Call{To: perps.Address, Data: perps.Position(common.Address{byte(i)}, 0)}},
						{Kind: Call, From: testSigner, Call: tradeQuery.Call, Gas: perps.OrderGas},
					})[0]
					if price.Status == Answered && common.BytesToHash(price.Data).Big().Uint64() != perps.InitialPrice(0) {
						wrong.Add(1)
					}
				})
			}
			checks.Wait()
			b.ReportMetric(float64(wrong.Load()), "wrong-checks")
		})
	}
}
