package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	origin order.Time = 1_800_000_000_000_000
	ms                = time.Millisecond
	// silent stands for a voter that never answers.
	silent = time.Duration(1)
)

// shard returns the first voter's agreement at one second, after each other has answered in 2 ms.
func shard(skews ...time.Duration) *Agreement {
	a, names := New("0"), make([]string, len(skews))
	for i, skew := range skews {
		if names[i] = fmt.Sprint(i); i > 0 && skew != silent {
			a.Heard(names[i], &wire.ClockReading{AskedAt: 998 * ms, Wall: origin.Add(999*ms + skew)}, time.Second)
		}
	}
	a.SetVoters(names)
	return a
}

func TestAMajorityDecides(t *testing.T) {
	const h = time.Hour
	for _, test := range []struct {
		skews  []time.Duration
		agreed bool
		// within bounds how far the interval reaches from the true time.
		within time.Duration
	}{
		{[]time.Duration{0}, true, 0},
		{[]time.Duration{0, 0, 0}, true, ms},
		{[]time.Duration{2 * h, 0, 0}, true, ms},
		{[]time.Duration{-2 * h, 0, 0}, true, ms},
		{[]time.Duration{0, 240 * h, 0}, true, ms},
		{[]time.Duration{900 * ms, 0, 0}, true, ms}, // One that is nearly right moves nothing either.
		{[]time.Duration{0, silent, 0}, true, ms},
		{[]time.Duration{0, silent, 900 * ms}, true, 901 * ms},
		{[]time.Duration{2 * h, 2 * h, 0, 0, 0}, true, ms},
		{[]time.Duration{2 * h, silent, 0, 0, 0}, true, ms},
		{[]time.Duration{0, silent, silent}, false, 0},
		{[]time.Duration{2 * h, silent, 0}, false, 0},
		{[]time.Duration{0, 2 * h, -2 * h}, false, 0},
		{[]time.Duration{2 * h, 2 * h, 0, silent, silent}, false, 0}, // Most of those heard are not enough.
	} {
		truth := origin.Add(time.Second)
		best, margin := shard(test.skews...).Now(time.Second, truth.Add(test.skews[0]))
		now := margin.Around(best)
		holds := now.Earliest <= truth && truth <= now.Latest
		if narrow := max(truth.Sub(now.Earliest), now.Latest.Sub(truth)) <= test.within; !holds || narrow != test.agreed || margin.Disputed == test.agreed {
			t.Errorf("with skews %v, the time is off by %s, with margin %+v", test.skews, best.Sub(truth), margin)
		}
	}
}

func TestASlowAnswerKeepsWhatWasKnownAndAnOldOneLapses(t *testing.T) {
	a := shard(0, 0, silent)
	a.Heard("1", &wire.ClockReading{AskedAt: 2 * time.Second, Wall: origin.Add(3 * time.Second)}, 6*time.Second)
	if _, margin := a.Now(6*time.Second, origin.Add(6*time.Second)); margin.Disputed || margin.Before+margin.After > 20*ms {
		t.Errorf("after an answer that took 4 s, the margin is %+v", margin)
	}
	late := 7*time.Second + Lifetime
	if best, margin := a.Now(late, origin.Add(late+time.Hour)); !margin.Disputed || best != origin.Add(late) {
		t.Errorf("with no voter heard and its own clock wrong, a store's time is off by %s, with margin %+v", best.Sub(origin.Add(late)), margin)
	}
}

func TestAMendedMajorityIsBelievedAtOnce(t *testing.T) {
	a := shard(time.Hour, time.Hour, 0)
	a.Now(time.Second, origin.Add(time.Second+time.Hour))
	a.Heard("1", &wire.ClockReading{AskedAt: 2 * time.Second, Wall: origin.Add(2 * time.Second)}, 2*time.Second)
	if best, margin := a.Now(2*time.Second, origin.Add(2*time.Second+time.Hour)); margin.Disputed || best.Sub(origin.Add(2*time.Second)).Abs() > 5*ms {
		t.Errorf("the time is off by %s, with margin %+v", best.Sub(origin.Add(2*time.Second)), margin)
	}
}

func BenchmarkNow(b *testing.B) {
	a := shard(0, ms, -ms, 2*ms, time.Hour)
	for b.Loop() {
		a.Now(time.Second, origin.Add(time.Second))
	}
}
