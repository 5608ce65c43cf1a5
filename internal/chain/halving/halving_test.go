package halving

import (
	"testing"
	"time"
)

const step = time.Second

func TestALimitHoldsAndThenDoublesUntilItIsGone(t *testing.T) {
	l := New(step)
	if l.Most(0) != None || !l.Halve(41, 0, 0) {
		t.Fatal("a new limit allows less than everything, or learns nothing")
	}
	for at, want := range map[time.Duration]int{0: 21, step - 1: 21, step: 42, 2 * step: 84, 11 * step: None, 1000 * time.Hour: None} {
		if got := l.Most(at); got != want {
			t.Errorf("at %s it allows %d, want %d", at, got, want)
		}
	}
}

func TestALimitHoldsLongerEachTimeThatItIsMet(t *testing.T) {
	l, now := New(time.Minute), time.Duration(0)
	for _, hold := range []time.Duration{time.Minute, 4 * time.Minute, longestHold, longestHold} {
		l.Halve(40, now, now)
		l.Halve(20, now, now) // That is the same meeting.
		if now += hold; l.Most(now-1) != 10 || l.Most(now) != 20 {
			t.Fatalf("it did not hold for %s", hold)
		}
		now += time.Minute
	}
	now += longestHold
	if l.Halve(40, now, now); l.Most(now+time.Minute) != 40 {
		t.Error("one that was long gone is held as if it had stayed")
	}
}

func TestALargerFailureRaisesNoLimit(t *testing.T) {
	l := New(step)
	if l.Halve(10, 0, 0); l.Halve(40, 0, 0) || l.Most(0) != 5 {
		t.Errorf("it allows %d", l.Most(0))
	}
}

func TestWhatPassesRefutesALimit(t *testing.T) {
	l := New(step)
	l.Passed(50, 1)
	l.Passed(10, 2)
	if l.Halve(40, 1, 3) {
		t.Error("it learnt from a failure beside which a larger thing passed")
	}
	if !l.Halve(40, 2, 3) {
		t.Error("a pass from before the failure has refuted it")
	}
	if l.Passed(39, 4); l.Most(4) != 20 {
		t.Error("a smaller thing has refuted it")
	}
	if l.Passed(40, 5); l.Most(5) != None {
		t.Error("it stands, though the size that failed has passed")
	}
}
