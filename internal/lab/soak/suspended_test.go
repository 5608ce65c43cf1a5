package soak

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
)

// suspend covers a prefix from second 0 on. Its lift is asked for in some second, and answered in the next.
func (w *world) suspend(prefix string, lifted int, cancels bool) {
	w.Suspensions = append(w.Suspensions, Suspension{w.chain.ID, prefix, Span{at(0), at(lifted)}, Span{at(0), at(lifted + 1)}, cancels, nil})
}

func TestTheJudgeOfSuspensionsAndOfANewGuard(t *testing.T) {
	const ours, others = "{soak-0", "{soak-1"
	signIn := func(w *world, second int) { w.sign(w.order(plain, ended("", 115)), 0, second, second+1) }
	fireAndSign := func(w *world) int {
		w.move(11, low, high)
		o := w.order(stop, ended("", 115))
		w.sign(o, 0, 11, 12)
		return o.N
	}
	moveGuard := func(w *world, second int) {
		m := memberOf(w.order(plain, End{Reason: "precondition_failed", Rearmed: true, Seen: at(6)}, End{Try: 1, Seen: at(30)}))
		w.carry(m, 5, carried.ConditionFalse)
		w.carry(m, second, carried.Succeeded)
		mined, next := &w.mined[second+1][0], common.Address{0x9e}
		w.arrivals[1].To, mined.To, mined.Logs[0].Address = next, next, next
	}
	for _, c := range []struct {
		name, rule string
		plant      func(*world)
	}{
		{"signed after the lift", "", func(w *world) { w.suspend(ours, 90, false); signIn(w, 91) }},
		{"signed before it", "signed_suspended", func(w *world) { w.suspend(ours, 90, false); signIn(w, 89) }},
		{"signed beside another's", "", func(w *world) { w.suspend(others, 90, false); signIn(w, 5) }},
		{"held by another's", "left_waiting", func(w *world) { w.suspend(others, 90, false); signIn(w, 91) }},
		{"held by a watch's", "left_waiting", func(w *world) { w.suspend("", 90, false); signIn(w, 91) }},
		{"held long after the lift", "left_waiting", func(w *world) { w.suspend(ours, 20, false); signIn(w, 91) }},
		{"cancelled by the lift", "", func(w *world) { w.suspend(ours, 9, true); w.order(plain, ended("cancelled", 10)) }},
		{"a fired stop that it cancels", "", func(w *world) { w.suspend(ours, 9, true); w.move(5, low, high); w.order(stop, ended("cancelled", 10)) }},
		{"a resting one", "untrue_reason", func(w *world) { w.suspend(ours, 9, true); w.order(stop, ended("cancelled", 10)) }},
		{"one whose time had not come", "untrue_reason", func(w *world) { w.suspend(ours, 2, true); w.order(timed, ended("cancelled", 3)) }},
		{"cancelled before it", "untrue_reason", func(w *world) { w.suspend(ours, 9, true); w.order(plain, ended("cancelled", 8)) }},
		{"cancelled by a release", "untrue_reason", func(w *world) { w.suspend(ours, 9, false); w.order(plain, ended("cancelled", 10)) }},
		{"released by a cancellation", "ran_after_cancel", func(w *world) { w.suspend(ours, 9, true); signIn(w, 10) }},
		{"a stop that first fires after it", "", func(w *world) { w.suspend(ours, 9, true); fireAndSign(w) }},
		{"one that was queued under it", "ran_after_cancel", func(w *world) {
			w.suspend(ours, 9, true)
			w.Suspensions[0].Due = []int{fireAndSign(w)}
		}},
		{"a run after the lift", "", func(w *world) { w.suspend("", 9, true); w.fall(2350); w.execute(10, true) }},
		{"a run before it", "signed_suspended", func(w *world) { w.suspend("", 9, true); w.fall(2350); w.execute(8, true) }},
		{"a new guard, once the old one's try is final", "", func(w *world) { moveGuard(w, 9) }},
		{"a new guard before that", "second_nonce", func(w *world) { moveGuard(w, 6) }},
	} {
		w := newWorld()
		c.plant(w)
		if got := w.judge(); c.rule == "" && len(got) > 0 || c.rule != "" && !slices.Equal(got, []string{c.rule}) {
			t.Errorf("%s: the judge finds %v, want %q", c.name, got, c.rule)
		}
	}
}
