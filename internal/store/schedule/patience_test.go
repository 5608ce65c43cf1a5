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
			return noVerdict()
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

// The outage lifts for one check, and ends for good just before another. Neither is the oldest order's.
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
		if r.run(8); r.ran() != "01234" {
			t.Errorf("%q ran after an outage that ended before the check of number %d", r.ran(), ends)
		}
	}
}
