package api

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// workers works through every post that it has been sent, even one that has timed out. Each takes from least to most.
func workers(count int, least, most time.Duration) timedReceiver {
	free, random := make([]time.Duration, count), rand.New(rand.NewPCG(1, 2))
	return func(_ letter, at time.Duration) (int, time.Duration) {
		first := slices.Index(free, slices.Min(free))
		if free[first] = max(free[first], at) + least + time.Duration(random.Int64N(int64(most-least)+1)); free[first]-at > postTimeout {
			return 0, postTimeout
		}
		return http.StatusOK, free[first] - at
	}
}

func expectTaken(t *testing.T, name string, receiver timedReceiver, period time.Duration, least int) {
	taken := courierFor(period, steadily(2*least, 0, 0), receiver)
	if maps.DeleteFunc(taken, func(_ uint64, taken bool) bool { return !taken }); len(taken) < least {
		t.Errorf("%s: %d were taken in %s, and not %d", name, len(taken), period, least)
	}
}

func TestAReceiverThatQueuesItsPostsGetsFewRepeats(t *testing.T) {
	const ms, period = time.Millisecond, 10 * time.Minute
	expectTaken(t, "400 ms", workers(1, 400*ms, 400*ms), 2*time.Minute, 200)
	expectTaken(t, "100 to 700 ms", workers(1, 100*ms, 700*ms), period, 1300)
	expectTaken(t, "1 s", workers(1, time.Second, time.Second), period, 480)
	expectTaken(t, "four workers", workers(4, time.Second, 3*time.Second), period, 960)
}

func TestAReceiverThatTurnsSlowWithoutAQueueIsSentNoLess(t *testing.T) {
	for _, mean := range []time.Duration{6 * time.Second, 9 * time.Second, 11 * time.Second, 13 * time.Second} {
		slow := workers(2*postsAtOnce, mean-time.Second, mean+time.Second)
		expectTaken(t, mean.String(), func(l letter, at time.Duration) (int, time.Duration) {
			if at < time.Second {
				return http.StatusOK, 200 * time.Millisecond
			}
			return slow(l, at)
		}, 5*time.Minute, int(postsAtOnce*5*time.Minute/mean)*9/10)
	}
}

// Bug 65. A turn must get past its oldest key and its newest.
func TestSoundEventsAreTakenBetweenTwoKeysThatHang(t *testing.T) {
	const sound = 5
	for from := time.Minute; from < 90*time.Second; from += time.Second {
		arrivals := append(steadily(1, 0, 0), steadily(sound+1, from, 0)...)
		taken := courierFor(from+time.Minute, arrivals, func(l letter, _ time.Duration) (int, time.Duration) {
			if l.number == 1 || l.number == sound+2 {
				return 0, postTimeout
			}
			return http.StatusOK, time.Millisecond
		})
		for n := uint64(2); n < 2+sound; n++ {
			if !taken[n] {
				t.Fatalf("event %d, of %s, was not taken within a minute", n, from)
			}
		}
	}
}

func TestOpenBug65AReceiverThatTakesOnePostInFiveSecondsGetsFewRepeats(t *testing.T) {
	knownbug.Expect(t, 65, `\d+ were taken in 10m0s, and not 60`)
	expectTaken(t, "5 s", workers(1, 5*time.Second, 5*time.Second), 10*time.Minute, 60)
}

// A steady flow spreads the posts, so that fewer end in any one span than are under way.
func TestAReceiverThatTurnsSlowKeepsUpWithAFlowThatItCanTake(t *testing.T) {
	const period, every = 3 * time.Minute, 250 * time.Millisecond
	for _, c := range [][2]int{{8, 8}, {9, 9}, {10, 10}, {8, 10}, {7, 12}, {12, 12}} {
		slow := workers(2*postsAtOnce, time.Duration(c[0])*time.Second, time.Duration(c[1])*time.Second)
		taken := courierFor(period+20*time.Second, steadily(int(period/every), 0, every), func(l letter, at time.Duration) (int, time.Duration) {
			if at < 6*time.Second {
				return http.StatusOK, 5 * time.Millisecond
			}
			return slow(l, at)
		})
		if len(taken) < int(period/every) {
			t.Errorf("%d to %d s: %d of %d were taken", c[0], c[1], len(taken), period/every)
		}
	}
}
