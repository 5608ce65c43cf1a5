package schedule

import (
	"hash/crc32"
	"maps"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// In a burst, thousands of orders may fail for one cause, and each would have its first check before any later order. So once many
// of a kind have failed in a row, the rest count as failing too, until one gets through. That only decides whose check comes first.

const (
	// streakOfFailing is how many orders must fail in a row, and streakLasts how long after the last that is remembered.
	streakOfFailing, streakLasts = 32, 10 * time.Second
)

// orderKind is what orders have in common that may fail alike.
type orderKind struct {
	function functionID
	priority order.Priority
	// conditions is a checksum of the functions that its conditions call.
	conditions uint32
}

func kindOf(spec *order.Spec) orderKind {
	kind := orderKind{function: functionOf(spec), priority: spec.Priority}
	add := func(p *order.Probe) {
		kind.conditions = crc32.Update(kind.conditions, crc32.IEEETable, p.To[:])
		kind.conditions = crc32.Update(kind.conditions, crc32.IEEETable, p.Data[:min(len(p.Data), len(kind.function.selector))])
	}
	for i := range spec.Preconditions {
		add(&spec.Preconditions[i].Probe)
	}
	if spec.Trigger != nil {
		add(&spec.Trigger.Probe)
	}
	return kind
}

// streak counts a kind's orders that have failed since one got through.
type streak struct {
	orders int
	lastAt time.Duration
}

// failed takes a check that has failed for a cause of the order's own.
func (l *failingLine) failed(t *Ticket, now time.Duration) {
	kind := kindOf(t.order.Spec)
	run, known := l.streaks[kind]
	if !known && len(l.streaks) >= maxFunctions {
		return
	}
	if !t.inStreak {
		run.orders++
	}
	t.inStreak, run.lastAt = true, now
	l.streaks[kind] = run
}

func (l *failingLine) ofFailingKind(t *Ticket) bool {
	return len(l.streaks) > 0 && !t.wasSifted() && l.streaks[kindOf(t.order.Spec)].orders >= streakOfFailing
}

func (l *failingLine) forgetStreaks(now time.Duration) {
	maps.DeleteFunc(l.streaks, func(_ orderKind, run streak) bool { return now-run.lastAt > streakLasts })
}

// gotThrough ends the streak of a ticket's kind, and gives their places back to those that waited only for that.
func (s *Scheduler) gotThrough(t *Ticket) {
	if !t.wasSifted() {
		t.chain.crowds.passed(t)
	}
	line := &t.chain.failing
	if len(line.streaks) == 0 {
		return
	}
	kind := kindOf(t.order.Spec)
	held := line.streaks[kind].orders >= streakOfFailing
	delete(line.streaks, kind)
	if !held {
		return
	}
	s.sweep(&t.chain.sweeps.ofKind, line.waiting, func(u *Ticket) {
		if u.nap.failing != (failingPlace{}) && !u.failing() {
			s.enter(u, ready)
		}
	})
}
