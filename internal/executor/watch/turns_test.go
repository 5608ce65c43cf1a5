package watch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 857. The leader hears of each report a round trip later, and each watch has progress to report at every block.
func TestEveryWatchGetsItsTurnWithADistantLeader(t *testing.T) {
	const count, roundTrip = 64, 160 * time.Millisecond
	r, told := newRig(t, 1), &wire.Watching{}
	for i := range count {
		w := *definition
		w.Name = fmt.Sprint(i)
		told.Watches = append(told.Watches, wire.Watched{Watch: &w})
	}
	var sent uint64
	readTo, answered := map[string]uint64{}, map[string]bool{}
	play := func(span time.Duration) {
		for end := r.now + span; r.now < end; r.now += tick {
			if r.now%blockTime == 0 {
				r.mine()
			}
			if r.now%roundTrip == 0 {
				told.Taken = sent
				r.watcher.Tell(told)
				told.Watches[count-1].Due = nil
			}
			asks, reports := r.watcher.Step(r.View(), r.now)
			for _, ask := range asks {
				r.watcher.Take(ask, r.serve(r.nodes[ask.Of.Place], ask), r.now)
			}
			for _, report := range reports {
				sent, readTo[report.Watch], answered[report.Watch] = report.Number, report.ReadTo, answered[report.Watch] || len(report.Answers) > 0
			}
		}
	}
	play(10 * time.Second)
	told.Watches[count-1].Due = []wire.Due{{Subject: subject(1), Urgent: true}}
	if play(3 * roundTrip); !answered[fmt.Sprint(count-1)] {
		t.Error("the last watch's urgent subject has no answer")
	}
	for _, w := range told.Watches {
		if behind := r.head().Number - readTo[w.Watch.Name]; behind > 16 {
			t.Errorf("the watch %s seems %d blocks behind", w.Watch.Name, behind)
		}
	}
}
