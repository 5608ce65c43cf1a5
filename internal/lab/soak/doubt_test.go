package soak

import (
	"slices"
	"testing"
)

func TestACancelledOrderOutlastsItsTryOnlyToWaitForARecovery(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*world, *Order)
		excused bool
	}{
		"it fails when the recovery ends": {func(*world, *Order) {}, true},
		"there was no recovery":           {func(w *world, o *Order) { w.Lost, o.Replayed = Span{}, false }, false},
		"it is signed again":              {func(w *world, o *Order) { w.sign(o, 1, 21, 0) }, false},
		"it is signed again before that ends": {func(w *world, o *Order) {
			w.Lost.To = at(29)
			w.sign(o, 1, 16, 0)
			w.sign(nil, 1, 17, 18)
		}, false},
		"its try ended after the recovery": {func(w *world, _ *Order) { w.Lost = Span{at(2), at(6)} }, false},
		"it counts another try":            {func(_ *world, o *Order) { o.Ends[1].Try = 2 }, false},
	} {
		w := newWorld()
		o := w.order(raced, End{Reason: "cancelled", Rearmed: true, Seen: at(15)}, End{Try: 1, Reason: "cancelled", Seen: at(30)})
		w.Lost, o.Replayed, o.CancelSent = Span{at(8), at(20)}, true, at(6)
		w.sign(o, 0, 5, 0)
		w.sign(nil, 0, 7, 8)
		c.change(w, o)
		if got := w.judge(); c.excused && len(got) > 0 || !c.excused && !slices.Contains(got, "wrong_rearm") {
			t.Errorf("%s: the judge finds %v", name, got)
		}
	}
}
