package schedule

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// tagRig has a tag of exclusive orders, whose keys end in their places.
type tagRig struct {
	*rig
	signed []string
}

func newTagRig(orders int, check func(r *tagRig, place int) *wire.Verdict) *tagRig {
	r := &tagRig{rig: newRig(1)}
	r.flood("tag", orders, order.Spec{Exclusive: true})
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if !spec.Exclusive {
			return check(r, -1)
		}
		return check(r, int(spec.Key[len(spec.Key)-1]-'0'))
	}
	return r
}

// run plays so many blocks, and in each batch interval a batch.
func (r *tagRig) run(blocks int) {
	for range blocks {
		for end := r.clock.Monotonic + r.profile.BlockTime; r.clock.Monotonic < end; {
			r.pass(20 * time.Millisecond)
			r.Wake(r.clock)
			r.Tick(r.queue, r.clock)
			r.HandOut(r.queue, r.clock)
			handed := r.handed
			r.handed = nil
			for _, work := range handed {
				for _, o := range r.play(work) {
					if place, ofTag := strings.CutPrefix(o.Spec.Key, "{tag}"); ofTag {
						r.signed = append(r.signed, place)
					}
				}
			}
		}
		r.pass(-r.profile.BlockTime)
		r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 2})
	}
}

func (r *tagRig) ran() string { return strings.Join(r.signed, "") }

func (r *tagRig) anyFailed() bool {
	return slices.ContainsFunc(r.ruled, func(ruling ledger.Ruling) bool { return ruling.Failure.Reason == order.PreconditionFailed })
}

func noVerdict() *wire.Verdict { return &wire.Verdict{Failure: order.Failure{Reason: order.Undecided}} }

func (r *tagRig) isFalse() *wire.Verdict {
	return &wire.Verdict{Failure: order.Failure{Reason: order.PreconditionFailed}, Block: r.state.Cursor.Number, Made: uint64(r.clock.Wall.Std().Unix()), BlockTime: r.profile.BlockTime, Support: wire.Confirmed}
}

func TestAnExclusiveOrderDoesNotFailForLackOfOneThatHasNoVerdict(t *testing.T) {
	readable := false
	r := newTagRig(4, func(r *tagRig, place int) *wire.Verdict {
		switch {
		case place == 0 && !readable:
			return noVerdict()
		case place != len(r.signed): // Each needs the effect of the one before.
			return r.isFalse()
		}
		return nil
	})
	r.run(8)
	readable = true
	if r.run(3); r.anyFailed() || r.ran() != "0123" {
		t.Errorf("%q ran, and some failed: %v", r.ran(), r.anyFailed())
	}
}

func TestUnreadableExclusiveOrdersArePassedAndAFalseOneThenFails(t *testing.T) {
	r := newTagRig(6, func(r *tagRig, place int) *wire.Verdict {
		switch place {
		case 0, 1:
			return &wire.Verdict{Support: wire.Confirmed}
		case 2:
			return r.isFalse()
		}
		return nil
	})
	if r.run(3); r.ran() != "345" {
		t.Errorf("%q ran", r.ran())
	}
	if r.run(3); !r.anyFailed() {
		t.Error("the false one has not failed")
	}
}

// The outage lifts for one check, and ends for good just before another. Neither is the oldest order's. Without such a check it ends by itself.
func TestAnOutageThatComesBackReordersNoTag(t *testing.T) {
	for lifts := 1; lifts < 5; lifts++ {
		for ends := 1; ends < 5; ends++ {
			t.Run(fmt.Sprint(lifts, ends), func(t *testing.T) {
				var mayLift, mayEnd, ended bool
				r := newTagRig(5, func(_ *tagRig, place int) *wire.Verdict {
					if ended = ended || mayEnd && place == ends; ended || mayLift && place == lifts {
						mayLift = false
						return nil
					}
					return noVerdict()
				})
				r.run(4)
				mayLift = true
				r.run(1)
				mayEnd = true
				r.run(2)
				ended = true
				if r.run(2); r.ran() != "01234" {
					t.Errorf("%q ran", r.ran())
				}
			})
		}
	}
}

func TestAnOutageReordersNoTagWhileChecksAreScarce(t *testing.T) {
	for ends := 1; ends < 5; ends++ {
		var mayEnd, ended bool
		r := newTagRig(5, func(_ *tagRig, place int) *wire.Verdict {
			if ended = ended || mayEnd && place == ends; ended {
				return nil
			}
			return noVerdict()
		})
		r.flood("other", 150, order.Spec{})
		r.run(1)
		mayEnd = true
		r.run(8)
		ended = true
		if r.run(8); r.ran() != "01234" {
			t.Errorf("%q ran after an outage that ended before the check of number %d", r.ran(), ends)
		}
	}
}

// Each bit says whether one check gets through, whichever order it is of. Long outages lie between them (bug 148).
func TestNoPatternOfOutagesReordersATag(t *testing.T) {
	for pattern := range 1 << 6 {
		step := 0
		r := newTagRig(3, func(_ *tagRig, place int) *wire.Verdict {
			if step > 2 || step > 0 && pattern>>(3*(step-1)+place)&1 == 1 {
				return nil
			}
			return noVerdict()
		})
		for ; step < 4; step++ {
			r.run(6)
		}
		if r.ran() != "012" {
			t.Errorf("%q ran under pattern %06b", r.ran(), pattern)
		}
	}
}

// The outage lifts for one check of the second order, and ends for good just before its next, or else by itself.
func TestAnOutageThatEndsBetweenTwoChecksReordersNoTag(t *testing.T) {
	mayLift, passes := false, 0
	r := newTagRig(3, func(_ *tagRig, place int) *wire.Verdict {
		if mayLift && place == 1 || passes >= 2 {
			passes++
			return nil
		}
		return noVerdict()
	})
	r.run(4)
	mayLift = true
	r.run(4)
	passes = 2
	if r.run(4); r.ran() != "012" {
		t.Errorf("%q ran", r.ran())
	}
}

func firstIsSilent(_ *tagRig, place int) *wire.Verdict {
	if place == 0 {
		return noVerdict()
	}
	return nil
}

func TestAnOrderWithNoVerdictHoldsNoMoreUrgentOne(t *testing.T) {
	r := newTagRig(2, firstIsSilent)
	r.run(1)
	r.submit(order.Spec{Key: "{tag}2", Exclusive: true, Priority: order.Urgent})
	if r.run(1); r.ran() != "2" {
		t.Errorf("%q ran", r.ran())
	}
}

func TestAStopWithNoVerdictKeepsItsPlaceForAMinute(t *testing.T) {
	stop := Ticket{order: &order.Order{Spec: &order.Spec{Exclusive: true, Trigger: &order.Condition{}}}}
	for since := time.Duration(0); since < 2*time.Minute; since += time.Second {
		if stop.gotNoVerdict(time.Hour + since); stop.silence.keepsPlace != (since < time.Minute) {
			t.Fatalf("after %v it keeps its place: %v", since, stop.silence.keepsPlace)
		}
	}
}

// Bug 454.
func TestAnOrderWhoseCheckIsNeverAnsweredIsPassed(t *testing.T) {
	for _, elects := range []bool{false, true} {
		r := newTagRig(4, firstIsSilent)
		if elects {
			r.run(10)
			r.elect()
		}
		if r.run(int(5 * time.Minute / r.profile.BlockTime)); r.ran() != "123" {
			t.Errorf("after five minutes %q ran", r.ran())
		}
	}
}

// Cross-checks pass while no signer answers. The outage ends just after the next order's own check, or much later.
func TestALongOutageThatSparesCrossChecksReordersNoTag(t *testing.T) {
	for _, checks := range []int{1, 3} {
		tried := 0
		r := newTagRig(3, func(r *tagRig, place int) *wire.Verdict {
			if r.measuring || tried == checks {
				return nil
			}
			if place > 0 {
				tried++
			}
			return noVerdict()
		})
		if r.run(int(15 * time.Minute / r.profile.BlockTime)); r.ran() != "012" {
			t.Errorf("%q ran after %d checks out of turn", r.ran(), tried)
		}
	}
}

func TestAnOrderThatNeedsTheEffectOfASilentOneWaitsForIt(t *testing.T) {
	r := newTagRig(3, func(r *tagRig, place int) *wire.Verdict {
		if place == 1 {
			return r.isFalse()
		}
		return firstIsSilent(r, place)
	})
	if r.run(int(10 * time.Minute / r.profile.BlockTime)); r.anyFailed() || r.ran() != "" {
		t.Errorf("%q ran, and some failed: %v", r.ran(), r.anyFailed())
	}
}

// The next order's cross-checks pass just before a long outage and just after it, while the first is still silent.
func TestAnOutageDoesNotCountAsTimeInWhichTheNextOrderPassed(t *testing.T) {
	nextIsAnswered, ended := true, false
	r := newTagRig(3, func(_ *tagRig, place int) *wire.Verdict {
		if ended || nextIsAnswered && place > 0 {
			return nil
		}
		return noVerdict()
	})
	r.run(4)
	nextIsAnswered = false
	r.run(20)
	nextIsAnswered = true
	r.run(3)
	ended = true
	if r.run(2); r.ran() != "012" {
		t.Errorf("%q ran", r.ran())
	}
}
