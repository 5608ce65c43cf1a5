package schedule

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// behindBacklog has 1,000 orders fall due, and some stops so much later. It returns the keys in the order in which they are signed.
func behindBacklog(r *rig, like order.Spec, later time.Duration, stops int, format string) (keys []string) {
	r.burst(1000, like)
	r.pass(later)
	like.Trigger = &order.Condition{}
	for i := range stops {
		like.Key = fmt.Sprintf(format, i)
		r.submit(like)
	}
	for range 100 {
		for _, o := range r.sign() {
			keys = append(keys, o.Spec.Key)
		}
		r.block(wire.Load{})
	}
	return keys
}

func isStop(key string) bool { return strings.Contains(key, "stop") }

func TestStopsThatHaveJustFiredShareTheTurnsWithAnOldBacklog(t *testing.T) {
	for _, format := range []string{"stop-%d", "{one}stop-%d"} {
		for name, c := range map[string]struct {
			*rig
			like order.Spec
		}{"plain": {newRig(1), order.Spec{}}, "guarded": {newGuardedRig(1), guarded}} {
			keys := behindBacklog(c.rig, c.like, 25*time.Minute, 300, format)
			if len(keys) != 1300 {
				t.Fatalf("%s, %s: %d are signed", name, format, len(keys))
			}
			stops := 0
			for i, key := range keys {
				if isStop(key) {
					stops++
				}
				if others := i + 1 - stops; stops > others || stops < 300 && others > stops+2*mostPasses {
					t.Fatalf("%s, %s: %d stops and %d others are signed", name, format, stops, others)
				}
			}
		}
	}
}

func TestAStopPassesNoOrderThatIsAboutAsOld(t *testing.T) {
	if at := slices.IndexFunc(behindBacklog(newRig(1), order.Spec{}, justFired-time.Second, 1, "stop-%d"), isStop); at != 1000 {
		t.Errorf("it is signed after %d", at)
	}
}

func TestAStopThatHasJustFiredPassesNoOrderOfItsTag(t *testing.T) {
	r := newRig(1)
	r.burst(100, order.Spec{})
	r.submit(order.Spec{Key: "{own}entry"})
	keys := behindBacklog(r, order.Spec{}, time.Hour, 1, "{own}stop-%d")
	if entry, stop := slices.Index(keys, "{own}entry"), slices.IndexFunc(keys, isStop); stop < entry || stop > entry+2 {
		t.Errorf("the entry is signed after %d, and its stop after %d", entry, stop)
	}
}

func TestAStopThatHasJustFiredPassesThoseThatFiredDuringTheOutage(t *testing.T) {
	r := newRig(1)
	for i := range 500 {
		r.submit(order.Spec{Key: fmt.Sprint("old-", i), Trigger: &order.Condition{}})
		r.pass(time.Second)
	}
	r.pass(justFired)
	r.submit(order.Spec{Key: "stop", Trigger: &order.Condition{}})
	var signed []*order.Order
	for range 3 {
		r.queue.window = minBatch
		signed = append(signed, r.rounds(1)...)
	}
	if !slices.ContainsFunc(signed, func(o *order.Order) bool { return isStop(o.Spec.Key) }) {
		t.Errorf("it is not among the first %d", len(signed))
	}
}

func TestAStopThatWillPassIsNotSaidToStandBehindTheBacklog(t *testing.T) {
	r := newRig(1)
	r.burst(1000, order.Spec{})
	r.pass(time.Hour)
	first, second := r.submit(order.Spec{Key: "first", Trigger: &order.Condition{}}), r.submit(order.Spec{Key: "second", Trigger: &order.Condition{}})
	if a, b := r.Place(first).Ahead, r.Place(second).Ahead; a != 1 || b != 3 {
		t.Errorf("they have %d and %d ahead", a, b)
	}
}
