package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestTheLeaderHearsHowLongABatchRan(t *testing.T) {
	const ran = 80 * time.Millisecond
	r := newGuardRig(t)
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if r.answer(q, a); q.Carrier {
			a.Ran = ran
		}
	}
	if r.carry(r.trade(), r.trade()); r.intake.told.Ran != ran {
		t.Errorf("it was told %s", r.intake.told.Ran)
	}
}
