package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// distantRig is a world whose endpoints take a round trip to give their heads.
type distantRig struct {
	*rig
	trip time.Duration
}

func (*rig) Since(time.Time) (uint64, bool)    { return 0, true }
func (*rig) RoundTrip() time.Duration          { return 0 }
func (r *distantRig) RoundTrip() time.Duration { return r.trip }

func (r *distantRig) AskServed(id uint64) {
	var await func()
	until := r.clock + r.trip
	await = func() {
		if r.clock < until {
			r.replies = append(r.replies, await)
		} else {
			r.Served(id, chain.Served{Block: r.head.Number}, true, r.clock)
		}
	}
	await()
}

func newDistantRig(trip time.Duration) *distantRig {
	r := &distantRig{newRig(simulatedID), trip}
	r.world, r.mines = r, everything
	r.run(time.Second)
	return r
}

// Bug 107.
func TestChecksBesideDistantEndpointsAreMadeOnce(t *testing.T) {
	const orders = 50
	for _, trip := range []time.Duration{5 * tick, 10 * tick} {
		r := newDistantRig(trip)
		before := r.simulations
		for range orders { // They come at each moment of a block's time.
			r.offer(1)
			r.run(41 * tick)
		}
		if signed, checks := len(r.orders), r.simulations-before; signed != orders || checks != orders {
			t.Errorf("%s away, %d checks signed %d orders", trip, checks, signed)
		}
	}
}

func TestACheckDoesNotWaitLongForABlockThatFailsToCome(t *testing.T) {
	for phase := time.Duration(0); phase < 40*tick; phase += tick {
		r := newDistantRig(5 * tick)
		r.blockAt += time.Minute
		r.run(phase)
		r.offer(1)
		if r.run(10 * tick); len(r.orders) != 1 {
			t.Errorf("%s on, it is not signed", phase)
		}
	}
}

type creditlessRig struct{ *rig }

func (creditlessRig) SendRoom() int { return 0 }

func TestWithoutCreditForSendsACallIsRecheckedOnceASecond(t *testing.T) {
	r := newRig(simulatedID)
	r.world = creditlessRig{r}
	r.offer(8)
	rechecks := 0
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Gas == callGas {
			*a, rechecks = chain.Answer{Detail: "rate limited"}, rechecks+1
		}
	}
	if r.run(10 * time.Second); rechecks < 3 || rechecks > 10 {
		t.Errorf("in 10 s it made %d", rechecks)
	}
}
