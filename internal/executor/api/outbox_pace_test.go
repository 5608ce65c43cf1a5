package api

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// timedReceiver says how a post that begins at a time is answered, and how much later. A status of zero is no answer.
type timedReceiver func(l letter, at time.Duration) (status int, took time.Duration)

// courierFor plays a courier on events that arrive at the given times. Each turn that gives up is followed by
// another from its cursor. It returns the events that were taken.
func courierFor(period time.Duration, arrivals []time.Duration, answer timedReceiver) map[uint64]bool {
	return courierToldToWait(period, arrivals, answer, func(time.Duration) time.Duration { return 0 })
}

// courierToldToWait is courierFor with a Retry-After on each refusal.
func courierToldToWait(period time.Duration, arrivals []time.Duration, answer timedReceiver, retryAfter func(at time.Duration) time.Duration) map[uint64]bool {
	type post struct {
		receipt
		ends time.Duration
	}
	var open []post
	box, taken := newOutbox(0, false), map[uint64]bool{}
	for at := time.Duration(0); at < period; at += 5 * time.Millisecond {
		now := time.Unix(1e9, 0).Add(at)
		if box.hopeless {
			through, _ := box.progress()
			box, open = newOutbox(through, true), nil
		}
		var page []letter
		for n := box.read + 1; box.hasRoom() && len(page) < maxPage && n <= uint64(len(arrivals)) && arrivals[n-1] <= at; n++ {
			page = append(page, letter{number: n, key: fmt.Sprint(n)})
		}
		if page != nil {
			box.add(page, page[len(page)-1].number)
		}
		open = slices.DeleteFunc(open, func(p post) bool {
			if p.ends <= at {
				taken[p.number] = taken[p.number] || p.err == nil
				box.note(p.receipt, now)
			}
			return p.ends <= at
		})
		for l, ok := box.next(now); ok; l, ok = box.next(now) {
			status, took := answer(l, at)
			p := post{receipt{letter: l, status: status}, at + took}
			if status != http.StatusOK {
				p.err, p.retryAfter = errors.New("refused"), retryAfter(at)
			}
			open = append(open, p)
		}
	}
	return taken
}

func steadily(count int, from, every time.Duration) (arrivals []time.Duration) {
	for i := range count {
		arrivals = append(arrivals, from+time.Duration(i)*every)
	}
	return arrivals
}

func TestSoundEventsAreTakenInTimeBesideAReceiversFaults(t *testing.T) {
	const ms = time.Millisecond
	posts := 0
	runOf := func(refused int) []time.Duration {
		return append(steadily(refused, 0, 0), steadily(20, 30*time.Second, 10*ms)...)
	}
	for name, c := range map[string]struct {
		arrivals []time.Duration
		within   time.Duration
		// refused events always get status, after took. The others get answer.
		refused func(number uint64) bool
		status  int
		took    time.Duration
		answer  timedReceiver
	}{
		"slow, and down once": {arrivals: steadily(120, 0, 333*ms), within: 60 * time.Second, answer: func(_ letter, at time.Duration) (int, time.Duration) {
			if at < 3*time.Second {
				return http.StatusServiceUnavailable, ms
			}
			return http.StatusOK, 6 * time.Second
		}},
		"one post in 20 fails": {arrivals: steadily(4000, 0, 10*ms), within: 43 * time.Second, answer: func(letter, time.Duration) (int, time.Duration) {
			if posts++; posts%20 == 0 {
				return http.StatusInternalServerError, 200 * ms
			}
			return http.StatusOK, 200 * ms
		}},
		"one key in 20 is refused":      {arrivals: steadily(8000, 0, 5*ms), within: 43 * time.Second, refused: func(n uint64) bool { return n%20 == 0 }, status: 500, took: 20 * ms},
		"a run of 1,000":                {arrivals: runOf(1000), within: 45 * time.Second, refused: func(n uint64) bool { return n <= 1000 }, status: 500, took: ms},
		"a run of 3,000":                {arrivals: runOf(3000), within: 150 * time.Second, refused: func(n uint64) bool { return n <= 3000 }, status: 500, took: ms},
		"100 keys a second are refused": {arrivals: steadily(12_000, 0, 10*ms), within: 125 * time.Second, refused: func(n uint64) bool { return n%100 != 0 }, status: 500, took: 20 * ms},
		"100 keys a second get a 502":   {arrivals: steadily(12_000, 0, 10*ms), within: 125 * time.Second, refused: func(n uint64) bool { return n%100 != 0 }, status: 502, took: 20 * ms},
		"two keys hang":                 {arrivals: runOf(2), within: 70 * time.Second, refused: func(n uint64) bool { return n <= 2 }, took: postTimeout},
	} {
		refused := func(n uint64) bool { return c.refused != nil && c.refused(n) }
		taken := courierFor(c.within, c.arrivals, func(l letter, at time.Duration) (int, time.Duration) {
			if refused(l.number) {
				return c.status, c.took
			} else if c.answer != nil {
				return c.answer(l, at)
			}
			return http.StatusOK, 20 * ms
		})
		missing := 0
		for i := range c.arrivals {
			if n := uint64(i + 1); !taken[n] && !refused(n) {
				missing++
			}
		}
		if missing > 0 {
			t.Errorf("%s: %d were not taken within %s", name, missing, c.within)
		}
	}
}

// The turn passes on each time that the quota is shut, and the next holder knows only the cursor.
func TestAQuotaThatShutsForLongIsNotSpentOnRepeats(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusForbidden} {
		for _, c := range []struct {
			quota, burst int
			period       time.Duration
		}{{300, 1000, 15 * time.Second}, {100, 1000, 15 * time.Second}, {600, 1000, time.Minute}, {300, 1000, 23 * time.Second}, {1000, 4500, 17 * time.Second}} {
			// One more period than the quota needs, while a tenth of it keeps coming.
			periods := c.burst*10/9/c.quota + 2
			within, every := time.Duration(periods)*c.period, 10*c.period/time.Duration(c.quota)
			arrivals, used := append(steadily(c.burst, 0, 0), steadily(int((within-c.period)/every), every, every)...), map[time.Duration]int{}
			taken := courierFor(within, arrivals, func(_ letter, at time.Duration) (int, time.Duration) {
				if used[at/c.period]++; used[at/c.period] > c.quota {
					return status, 5 * time.Millisecond
				}
				return http.StatusOK, 5 * time.Millisecond
			})
			maps.DeleteFunc(taken, func(_ uint64, taken bool) bool { return !taken })
			if len(taken) < len(arrivals) {
				t.Errorf("%d and %+v: %d of %d were taken within %s", status, c, len(taken), len(arrivals), within)
			}
		}
	}
}

// One event that comes too late for each period, or is always refused, keeps the cursor back.
func TestAQuotaIsNotSpentOnRepeatsBehindARefusedKey(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusForbidden} {
		used := map[time.Duration]int{}
		taken := courierFor(75*time.Second, steadily(1000, 0, 0), func(l letter, at time.Duration) (int, time.Duration) {
			if l.number == 1 || used[at/(15*time.Second)] == 300 {
				return status, time.Millisecond
			}
			used[at/(15*time.Second)]++
			return http.StatusOK, time.Millisecond
		})
		if maps.DeleteFunc(taken, func(_ uint64, taken bool) bool { return !taken }); len(taken) != 999 {
			t.Errorf("%d: %d events were taken", status, len(taken))
		}
	}
}

func TestAnExecutorThatIsRefusedKeepsItsTurnForLongerOnlyToSpareRepeats(t *testing.T) {
	for passed, want := range map[uint64]time.Duration{0: retryFor, 5: retryFor + 5*time.Second, 900: retryFor + 5*time.Minute} {
		for _, period := range []time.Duration{want - time.Second, want + time.Second} {
			box := newOutbox(0, false)
			deliverFor(box, period, 950, time.Hour, func(l letter, _ time.Duration) int {
				return map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[l.number > 1 && l.number <= 1+passed && box.takenCount < int(passed)]
			})
			if box.hopeless != (period > want) {
				t.Errorf("with %d taken past the cursor, giving up after %s is %t", passed, period, box.hopeless)
			}
		}
	}
}

func TestA503sRetryAfterHoldsBackOnlyItsKey(t *testing.T) {
	box, now := newOutbox(0, false), time.Unix(1e9, 0)
	box.add([]letter{{number: 1, key: "a"}, {number: 2, key: "b"}}, 2)
	first, _ := box.next(now)
	box.note(receipt{first, errors.New("refused"), http.StatusServiceUnavailable, 5 * time.Second}, now)
	for i, want := range []string{"b", "", "", "", "a"} {
		if l, _ := box.next(now.Add(time.Duration(i+1) * time.Second)); l.key != want {
			t.Errorf("after %d s it posts %q, want %q", i+1, l.key, want)
		}
	}
}

func TestSoundEventsAreTakenBesideManyKeysWhosePostsHang(t *testing.T) {
	const hanging, sound = 200, 20
	taken := courierFor(100*time.Second, append(steadily(hanging, 0, 0), steadily(sound, 30*time.Second, time.Second)...), func(l letter, _ time.Duration) (int, time.Duration) {
		if l.number <= hanging {
			return 0, postTimeout
		}
		return http.StatusOK, time.Millisecond
	})
	for n := uint64(hanging + 1); n <= hanging+sound; n++ {
		if !taken[n] {
			t.Fatalf("event %d was not taken within 100 s", n)
		}
	}
}

func TestSoundEventsAreTakenBesideAsManyHangingKeysAsThereIsRoomFor(t *testing.T) {
	const period, within = 150 * time.Second, 20 * time.Second
	for _, c := range []struct {
		every time.Duration
		// One event in so many is sound.
		sound uint64
	}{{333 * time.Millisecond, 3}, {333 * time.Millisecond, 10}, {250 * time.Millisecond, 4}, {140 * time.Millisecond, 2}, {210 * time.Millisecond, 5}} {
		arrivals, prompt, retries := steadily(int(period/c.every), 0, c.every), map[uint64]bool{}, -1
		courierFor(period+within, arrivals, func(l letter, at time.Duration) (int, time.Duration) {
			if l.number == 1 {
				retries++
			}
			if l.number%c.sound != 0 {
				return 0, postTimeout
			}
			if at-arrivals[l.number-1] < within {
				prompt[l.number] = true
			}
			return http.StatusOK, time.Millisecond
		})
		if want := len(arrivals) / int(c.sound); len(prompt) < want || retries < 1 {
			t.Errorf("%+v: %d of %d were posted within %s, and the first that hung was tried again %d times", c, len(prompt), want, within, retries)
		}
	}
}

func TestOpenBug65SoundEventsAreTakenBesideASteadyFlowOfKeysWhosePostsHang(t *testing.T) {
	knownbug.Expect(t, 65, `event \d+ was not taken within`)
	taken := courierFor(100*time.Second, steadily(3000, 0, 20*time.Millisecond), func(l letter, _ time.Duration) (int, time.Duration) {
		if l.number%50 != 0 {
			return 0, postTimeout
		}
		return http.StatusOK, time.Millisecond
	})
	for n := uint64(50); n <= 3000; n += 50 {
		if !taken[n] {
			t.Fatalf("event %d was not taken within 100 s", n)
		}
	}
}
