package dispatch

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The slow round's place follows from the clock and the time of the watch's last change, so an election does not move it.
// See journal/bug-865-an-election-restarts-the-round.md.

const (
	// roundBatch is how many subjects fall due together, so that they share their calls.
	roundBatch = 200
	// roundOverlap is how much of the round a new leader repeats. The last one may have had no answers to it, or been gone.
	roundOverlap = 30 * time.Second
)

// round has the last subjects that two walks have reached.
type round struct {
	// learnt is that of the one walk which finds what an earlier leader knew.
	learnt    order.Subject
	hasLearnt bool
	// walked is that of the slow round with the number lap.
	walked order.Subject
	lap    int64
}

func newRound(w *ledger.Watch, now order.Time) round {
	lap, due := roundAt(w, now.Add(-min(roundOverlap, w.Watch.Round)))
	return round{lap: lap, walked: due}
}

// roundAt returns the number of the round at a time, and the last subject that is due in it by then, or "".
func roundAt(w *ledger.Watch, at order.Time) (lap int64, due order.Subject) {
	age, span := max(at.Sub(w.Changed.At), 0), w.Watch.Round
	count := int(float64(w.Subjects()) * float64(age%span) / float64(span))
	return int64(age / span), w.SubjectAt(count - count%roundBatch - 1)
}

func (w *watchState) walk(world subject.World, now order.Time) {
	if !w.hasLearnt {
		w.hasLearnt = w.walkOn(&w.learnt, nil, func(s order.Subject, record *subject.Record) {
			if w.remember(s, record, world, now); !record.IsAtRest(w.generation, world) {
				w.ask(wire.Due{Subject: s})
			}
		})
		return
	}
	ask := func(s order.Subject, _ *subject.Record) { w.ask(wire.Due{Subject: s}) }
	if lap, due := roundAt(w.Watch, now); lap <= w.lap {
		w.lap = lap
		w.walkOn(&w.walked, &due, ask)
	} else if w.walkOn(&w.walked, nil, ask) {
		w.lap, w.walked = lap, ""
	}
}

// walkOn visits some subjects after the one reached, and reports whether it came to the end. last may be nil.
func (w *watchState) walkOn(reached, last *order.Subject, visit func(order.Subject, *subject.Record)) (ended bool) {
	steps := 0
	for s, record := range w.After(*reached) {
		if steps++; steps > walkSteps || len(w.asked) >= walkWindow || last != nil && s > *last {
			return false
		}
		*reached = s
		visit(s, record)
	}
	return true
}
