package treasury

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const review = 200 * time.Millisecond

// spender is one key, whose orders cost 60 wei each.
type spender struct {
	pace      Pace
	rush      Rush
	now       order.Time
	blockTime time.Duration
}

// afterAnHourOf returns one with a steady past of so many orders a second.
func afterAnHourOf(perSecond float64, blockTime time.Duration) *spender {
	s := &spender{blockTime: blockTime, now: order.TimeOf(time.Unix(1<<30, 0))}
	s.flow(perSecond, 1, time.Hour, func(time.Duration, float64) {})
	return s
}

// flow gives each review's pace to shown, as a multiple of the true one.
func (s *spender) flow(perSecond float64, open int, span time.Duration, shown func(after time.Duration, times float64)) {
	for after := review; after <= span; after += review {
		if s.now = s.now.Add(review); after%s.blockTime == 0 {
			orders := perSecond * s.blockTime.Seconds()
			s.pace.PassTo(s.now)
			s.pace.Spend(Spending{Transactions: orders, Orders: orders, Fees: 60 * orders})
		}
		s.rush.Review([]Pace{s.pace}, open, s.now, review, s.blockTime)
		pace := s.pace
		pace.PassTo(s.now)
		shown(after, s.rush.Times*pace.PerSecond()/(60*perSecond))
	}
}

// Bug 265.
func TestAPaceEarlyInACascadeIsNearlyRightOrUnknown(t *testing.T) {
	for _, blockTime := range []time.Duration{review, 2 * time.Second, 12 * time.Second} {
		afterAnHourOf(1, blockTime).flow(100, 10_000, 2*time.Minute, func(after time.Duration, times float64) {
			if young := after < 2*time.Second+blockTime; (times != 0 || !young) && (times < 0.5 || times > 1.5) {
				t.Fatalf("with %s blocks, after %s the pace is shown as %.2f times the true one", blockTime, after, times)
			}
		})
	}
}

func TestOneDearCallIsNoRush(t *testing.T) {
	for perSecond, dear := range map[float64]Spending{0.5: {Fees: 6000}, 20: {Value: 1e6}} {
		s := afterAnHourOf(perSecond, review)
		dear.Transactions, dear.Orders = 1, 1
		s.pace.Spend(dear)
		s.flow(perSecond, 1, time.Minute, func(after time.Duration, _ float64) {
			if s.rush.Times != 1 {
				t.Fatalf("%s after %+v, the rush is %.1f", after, dear, s.rush.Times)
			}
		})
	}
}

func TestAPaceFromTheFutureIsForgotten(t *testing.T) {
	s := afterAnHourOf(1, time.Second)
	if s.pace.PassTo(s.now.Add(-Day)); s.pace.PerSecond() != 0 {
		t.Errorf("it is %.1f", s.pace.PerSecond())
	}
}
