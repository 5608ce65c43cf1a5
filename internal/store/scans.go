package store

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Range reads are answered from the disk one at a time, and a page may need thousands of orders. So tokens take turns,
// and checkpoints pass between any two.

// maxScans bounds the range reads of one token that wait.
const maxScans = 1024

type scan struct {
	peer    dispatch.Peer
	request *wire.Request
	since   time.Time
	// number counts them as the saver takes them in.
	number uint64
}

func (s scan) refuse() {
	s.peer.Send(&wire.Message{Reply: &wire.Reply{ID: s.request.ID, Problem: wire.Busy}})
}

func (s *store) Scan(p dispatch.Peer, request *wire.Request) {
	next := scan{peer: p, request: request, since: time.Now()}
	select {
	case s.saver.scans <- next:
	default:
		next.refuse()
	}
}

// scanLines holds the range reads that wait, in a line for each token. The first line has the turn.
type scanLines struct {
	lines [][]scan
	// A checkpoint has been taken since the first covered of those added.
	added, covered uint64
}

func (w *scanLines) add(next scan) {
	w.added++
	next.number = w.added
	switch i := slices.IndexFunc(w.lines, func(line []scan) bool { return line[0].request.By == next.request.By }); {
	case i < 0:
		w.lines = append(w.lines, []scan{next})
	case len(w.lines[i]) < maxScans:
		w.lines[i] = append(w.lines[i], next)
	default:
		next.refuse()
	}
}

// take needs a line.
func (w *scanLines) take() scan {
	line := w.lines[0]
	if w.lines = slices.Delete(w.lines, 0, 1); len(line) > 1 {
		w.lines = append(w.lines, line[1:])
	}
	return line[0]
}

// ready returns a channel that is closed if any waits, and otherwise nil.
func (w *scanLines) ready() <-chan struct{} {
	if len(w.lines) == 0 {
		return nil
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}

// scan answers the range read whose turn it is. All that wait share a checkpoint.
func (s *store) scan(waiting *scanLines) error {
	for range len(s.saver.scans) {
		waiting.add(<-s.saver.scans)
	}
	next := waiting.take()
	// Answering one whose sender has given up would only make the next late too.
	if patience := next.request.Patience; patience != 0 && time.Since(next.since) > patience {
		next.refuse()
		return nil
	}
	if next.number > waiting.covered {
		if err := s.save(false); err != nil {
			return err
		}
		waiting.covered = waiting.added
	}
	reply := ledger.Scan(s.disk, next.request)
	reply.For = next.request.By
	next.peer.Send(&wire.Message{Reply: reply})
	return nil
}
