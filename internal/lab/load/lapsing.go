package load

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// Lapsing has a precondition that turns false for good within a second, by the clock that Tick sets.
const Lapsing Kind = "lapsing"

// clockMarket's price is the time in milliseconds. Nothing trades there.
const clockMarket = perps.Markets - 1

// Tick returns the call to the perps contract that sets its clock.
func Tick(now time.Time) []byte { return perps.SetPrice(clockMarket, uint64(now.UnixMilli())) }

func (s *story) lapse(ctx context.Context) {
	order, until := s.begin(""), s.meant.Add(time.Duration(s.Int64N(int64(time.Second))))
	order.Preconditions[0] = client.Condition{To: perps.Address, Data: perps.Price(clockMarket), Op: client.Lte, Value: client.Int(until.UnixMilli())}
	s.g.submit(ctx, order)
}
