package dispatch

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An entry may hold thousands of reads, and one of an order that has ended needs the disk. So those have a line of their own,
// after their place in the log, and a step answers only a few. See journal/bug-1022-reads-of-ended-orders.md.

// Past maxDiskReads in that line, more are refused.
const diskReadsPerStep, maxDiskReads = 32, 1 << 16

type diskReads struct {
	waiting []diskRead
	// answered counts those since the last step began.
	answered int
}

type diskRead struct {
	from    *session
	request *wire.Request
}

func (l *Leader) getInTurn(s *session, r *wire.Request) {
	switch d := &l.diskReads; {
	case l.ledger.InMemory(r.Get.Key):
		l.get(s, r)
	case d.answered < diskReadsPerStep:
		d.answered++
		l.get(s, r)
	case len(d.waiting) < maxDiskReads:
		d.waiting = append(d.waiting, diskRead{s, r})
	default:
		s.reply(r, &wire.Reply{Problem: wire.Busy})
	}
}

// stepDiskReads returns when it must next be called.
func (l *Leader) stepDiskReads() time.Duration {
	d := &l.diskReads
	for d.answered = 0; d.answered < diskReadsPerStep && len(d.waiting) > 0; d.answered++ {
		next := d.waiting[0]
		d.waiting[0], d.waiting = diskRead{}, d.waiting[1:]
		l.get(next.from, next.request)
	}
	if len(d.waiting) == 0 {
		return never
	}
	return l.now.Monotonic
}
