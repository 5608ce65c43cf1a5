package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

// deliverFor runs an outbox against a receiver that answers within a millisecond, while a letter comes every so often
// after a burst. It returns how many times each letter was taken, and how many posts there were.
func deliverFor(box *outbox, period time.Duration, burst int, every time.Duration, answer func(letter, time.Duration) int) (taken map[uint64]int, posts int) {
	add := func() {
		box.add([]letter{{number: box.read + 1, key: fmt.Sprint(box.read + 1)}}, box.read+1)
	}
	for range burst {
		add()
	}
	taken = map[uint64]int{}
	for at := time.Millisecond; at < period && !box.hopeless; at += time.Millisecond {
		if at%every == 0 {
			add()
		}
		now := time.Unix(1e9, 0).Add(at)
		var receipts []receipt
		for l, ok := box.next(now); ok; l, ok = box.next(now) {
			r := receipt{letter: l, status: answer(l, at)}
			if posts++; r.status == http.StatusOK {
				taken[l.number]++
			} else {
				r.err = errors.New("refused")
			}
			receipts = append(receipts, r)
		}
		for _, r := range receipts {
			box.note(r, now)
		}
	}
	return taken, posts
}

func repeats(taken map[uint64]int) (n int) {
	for _, times := range taken {
		n += times - 1
	}
	return n
}

func TestAReceiverBehindARateLimitCatchesUpWithoutRepeats(t *testing.T) {
	var free time.Duration
	box := newOutbox(0, false)
	taken, _ := deliverFor(box, 30*time.Second, 1000, 100*time.Millisecond, func(_ letter, at time.Duration) int {
		if at < free {
			return http.StatusTooManyRequests
		}
		free = at + time.Second/50
		return http.StatusOK
	})
	if box.owed > 1 || box.hopeless || repeats(taken) > 0 {
		t.Errorf("%d are owed, and %d were repeated", box.owed, repeats(taken))
	}
}

func TestKeysThatAreAlwaysRefusedCostTheOthersNeitherTimeNorTheTurn(t *testing.T) {
	for _, c := range []struct {
		refused int
		every   time.Duration
	}{{1, 100 * time.Millisecond}, {1, 9 * time.Second}, {1, time.Hour}, {200, 100 * time.Millisecond}} {
		box := newOutbox(0, false)
		taken, _ := deliverFor(box, 2*time.Minute, c.refused+5, c.every, func(l letter, _ time.Duration) int {
			return map[bool]int{true: http.StatusInternalServerError, false: http.StatusOK}[l.number <= uint64(c.refused)]
		})
		if through, why := box.progress(); through != 0 || !strings.Contains(why, `"1"`) || box.owed > c.refused+1 || box.hopeless || repeats(taken) > 1 {
			t.Errorf("%+v: through %d, %q, with %d owed and %d repeats", c, through, why, box.owed, repeats(taken))
		}
	}
}

func TestAReceiverThatTakesNothingIsSentLittleAndPassedToAnotherExecutor(t *testing.T) {
	for _, downAt := range []time.Duration{0, time.Second} {
		box := newOutbox(0, false)
		taken, posts := deliverFor(box, retryFor+2*time.Second, 1000, 100*time.Millisecond, func(l letter, at time.Duration) int {
			return map[bool]int{true: http.StatusBadGateway, false: http.StatusOK}[at >= downAt || l.number == 1]
		})
		if failures := posts - len(taken); !box.hopeless || box.failure == nil || failures > 2*postsAtOnce+int(retryFor/failureGap) {
			t.Errorf("down after %s: %d failures, and giving up is %t", downAt, failures, box.hopeless)
		}
	}
}
