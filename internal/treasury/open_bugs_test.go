package treasury

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug265APaceIsWithinAHalfEarlyInACascade(t *testing.T) {
	knownbug.Expect(t, 265, `a balance would be said to last [\d.]+ times too long`)
	const perSecond = 6000
	var pace Pace
	pace.Pass(time.Hour)
	for range 10 {
		pace.Spend(Spending{Transactions: 100, Orders: 100, Fees: perSecond})
		pace.Pass(time.Second)
	}
	if times := perSecond / pace.PerSecond(); times > 2 {
		t.Errorf("a balance would be said to last %.1f times too long", times)
	}
}
