package api

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"
)

func atOnce(most int, takes time.Duration) timedReceiver {
	var ends []time.Duration
	return func(_ letter, at time.Duration) (int, time.Duration) {
		if ends = slices.DeleteFunc(ends, func(end time.Duration) bool { return end <= at }); len(ends) == most {
			return http.StatusTooManyRequests, time.Millisecond
		}
		ends = append(ends, at+takes)
		return http.StatusOK, takes
	}
}

func bucket(rate, burst float64) timedReceiver {
	have, last := burst, time.Duration(0)
	return func(_ letter, at time.Duration) (int, time.Duration) {
		if have, last = min(burst, have+rate*(at-last).Seconds()), at; have < 1 {
			return http.StatusTooManyRequests, time.Millisecond
		}
		have--
		return http.StatusOK, 20 * time.Millisecond
	}
}

func refusingWhen(refuses func(at time.Duration) bool) timedReceiver {
	return func(_ letter, at time.Duration) (int, time.Duration) {
		if refuses(at) {
			return http.StatusTooManyRequests, time.Millisecond
		}
		return http.StatusOK, 5 * time.Millisecond
	}
}

func TestAReceiverThatSaysWhenToRetryIsSentMuchOfWhatItCanTake(t *testing.T) {
	const period, slow = 2 * time.Minute, 200 * time.Millisecond
	random, used := rand.New(rand.NewPCG(1, 1)), map[time.Duration]int{}
	always := func(seconds int) func(time.Duration) time.Duration {
		return func(time.Duration) time.Duration { return time.Duration(seconds) * time.Second }
	}
	for name, c := range map[string]struct {
		answer     timedReceiver
		retryAfter func(time.Duration) time.Duration
		// perSecond is the least that it must have taken, of a backlog.
		perSecond int
	}{
		"1 at once":             {atOnce(1, slow), always(1), 3},
		"8 at once":             {atOnce(8, slow), always(1), 24},
		"8 at once, wait 5 s":   {atOnce(8, slow), always(5), 20},
		"16 at once, wait 5 s":  {atOnce(16, slow), always(5), 40},
		"4 slow ones at once":   {atOnce(4, time.Second), always(5), 2},
		"20 a second, 5 ahead":  {bucket(20, 5), always(1), 15},
		"20 a second, 20 ahead": {bucket(20, 20), always(1), 18},
		"300 in 15 s": {
			refusingWhen(func(at time.Duration) bool { used[at/(15*time.Second)]++; return used[at/(15*time.Second)] > 300 }),
			func(at time.Duration) time.Duration {
				return (15*time.Second - at%(15*time.Second)).Truncate(time.Second) + time.Second
			}, 18,
		},
		"one in 100 by chance": {refusingWhen(func(time.Duration) bool { return random.IntN(100) == 0 }), always(1), 90},
		"busy for 10 s":        {refusingWhen(func(at time.Duration) bool { return at < 10*time.Second }), always(1), 200},
	} {
		taken := courierToldToWait(period, steadily(24_000, 0, 0), c.answer, c.retryAfter)
		maps.DeleteFunc(taken, func(_ uint64, taken bool) bool { return !taken })
		t.Logf("%s: %.1f a second", name, float64(len(taken))/period.Seconds())
		if len(taken) < c.perSecond*int(period.Seconds()) {
			t.Errorf("%s: it took %d in %s, and not %d a second", name, len(taken), period, c.perSecond)
		}
	}
}

func TestStrayRefusalsInAQuietTimeSlowNoLaterBurst(t *testing.T) {
	const burstAt = 45 * time.Second
	arrivals := append(steadily(90, 0, time.Second/2), steadily(1000, burstAt, 0)...)
	for third := 22 * time.Second; third < 30*time.Second; third += time.Second {
		strays := []time.Duration{5 * time.Second, 13 * time.Second, third}
		taken := courierToldToWait(burstAt+5*time.Second, arrivals, refusingWhen(func(at time.Duration) bool {
			refuses := len(strays) > 0 && at >= strays[0]
			if refuses {
				strays = strays[1:]
			}
			return refuses
		}), func(time.Duration) time.Duration { return 5 * time.Second })
		if len(taken) < len(arrivals) {
			t.Errorf("with the third at %s, %d of %d were taken", third, len(taken), len(arrivals))
		}
	}
}
