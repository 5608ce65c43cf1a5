package watch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
)

// maxWaiting is how many of an endpoint's subjects may wait before no more of its logs are read.
const maxWaiting = 5000

// scan is one pass along the chain. Each endpoint goes at its own pace, so none waits for another, and a slow one skips what a quorum has read.
type scan struct {
	// start is the first block that it reads. A quorum is done with those below passed.
	start, passed uint64
	readers       []*reader
	stall         stall
}

// reader is one endpoint's part in a scan.
type reader struct {
	of *endpoint.Endpoint
	// next is the first block that it has not been asked for or skipped. Below done, the subjects that it named have all been reported.
	next, done uint64
	// parcels are what it has been asked for between those.
	parcels []*parcel
	pace    pace
	// shown is the block after the last in which it has given a log.
	shown uint64
	// wentBack means that it has been sent to what its endpoint skipped in another scan.
	wentBack bool
	// reading counts its calls in flight. passed counts those in a row that it has answered while behind, each of which allows one more.
	reading, passed int
	restUntil       time.Duration
	// doubts are its endpoint's, if it has the third reading.
	doubts doubts
}

// parcel is one call's logs, of the blocks before end. So many of them wait for an answer, and the call counts as one until it returns.
type parcel struct {
	end     uint64
	waiting int
}

// settle forgets the parcels that are answered, and returns how many logs still wait.
func (r *reader) settle() (waiting int) {
	reached := &r.done
	r.parcels = slices.DeleteFunc(r.parcels, func(p *parcel) bool {
		if waiting += p.waiting; p.waiting > 0 {
			reached = &p.end
		}
		*reached = max(*reached, p.end)
		return p.waiting == 0
	})
	return waiting
}

func (r *reader) isReady(now time.Duration) bool {
	return now >= r.restUntil && r.settle() < maxWaiting
}

func (r *reader) noteShown(filter *chain.LogFilter, logs []chain.BlockLog) {
	for i := range logs {
		r.shown = max(r.shown, min(logs[i].Block, filter.To)+1)
	}
}

// agreed returns the first block that no quorum is done with.
func (s *scan) agreed(quorum int) uint64 {
	s.passed = max(s.passed, s.start)
	if len(s.readers) >= quorum && quorum > 0 {
		reached := make([]uint64, len(s.readers))
		for i, r := range s.readers {
			r.settle()
			reached[i] = r.done
		}
		slices.Sort(reached)
		if shared := reached[len(reached)-quorum]; shared > s.passed {
			s.passed, s.stall = shared, stall{}
		}
	}
	return s.passed
}

func (s *scan) rewind(from uint64) {
	from = max(from, s.start)
	s.passed = min(s.passed, from)
	for _, r := range s.readers {
		r.rewind(from)
	}
}

// rewind has the blocks from a number on asked for again, whatever has come or will come of the calls so far.
func (r *reader) rewind(from uint64) {
	r.next, r.done, r.shown, r.restUntil = min(r.next, from), min(r.done, from), min(r.shown, from), 0
	for _, p := range r.parcels {
		p.end = min(p.end, from)
	}
}

func (s *scan) readerOf(e *endpoint.Endpoint) *reader {
	i := slices.IndexFunc(s.readers, func(r *reader) bool { return r.of == e })
	if i < 0 {
		i, s.readers = len(s.readers), append(s.readers, &reader{of: e, pace: newPace()})
	}
	return s.readers[i]
}
