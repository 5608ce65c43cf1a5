package watch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// class is how soon a subject is resolved. Each has calls of its own, so none waits for another.
type class uint8

const (
	// urgent subjects hold up a trade.
	urgent class = iota
	// live ones have a recent log, or have just traded.
	live
	// background ones have a final log, or their turn in the slow round.
	background
	classes
)

// want is a subject that is to be resolved.
type want struct {
	subject order.Subject
	class   class
	// minBlock is the oldest block whose answer is of use.
	minBlock uint64
	// by has each endpoint whose log named it, and nil for the leader. It has a place in the queue of each.
	by []*endpoint.Endpoint
	// parcels wait for its answer.
	parcels []*parcel
	// disputes counts the ballots in a row whose endpoints differed on it.
	disputes int
}

// release tells its parcels that it has been reported.
func (w *want) release() {
	for _, p := range w.parcels {
		p.waiting--
	}
	w.parcels = nil
}

// wants holds each subject once, in the most urgent class that wants it. Within a class, those who named them take turns,
// so an endpoint that invents logs delays only its own.
type wants struct {
	all    map[order.Subject]*want
	queues [classes][]*queue
	// resting are the disputed ones, which come back later.
	resting []restingWant
}

// queue may still list a want that another has served.
type queue struct {
	by    *endpoint.Endpoint
	wants []*want
}

type restingWant struct {
	want
	until time.Duration
}

func (q *wants) queueOf(c class, by *endpoint.Endpoint) *queue {
	i := slices.IndexFunc(q.queues[c], func(line *queue) bool { return line.by == by })
	if i < 0 {
		i, q.queues[c] = len(q.queues[c]), append(q.queues[c], &queue{by: by})
	}
	return q.queues[c][i]
}

// merge returns the one want of a subject, and the queues in which that needs a place.
func (q *wants) merge(w want) (known *want, lines []*queue) {
	known = q.all[w.subject]
	if known == nil {
		if q.all == nil {
			q.all = map[order.Subject]*want{}
		}
		known = &want{subject: w.subject, class: w.class}
		q.all[w.subject] = known
	}
	listed := len(known.by)
	if w.class < known.class {
		listed = 0
	}
	for _, by := range w.by {
		if !slices.Contains(known.by, by) {
			known.by = append(known.by, by)
		}
	}
	known.class, known.minBlock, known.disputes = min(w.class, known.class), max(w.minBlock, known.minBlock), max(w.disputes, known.disputes)
	known.parcels = append(known.parcels, w.parcels...)
	for _, by := range known.by[listed:] {
		lines = append(lines, q.queueOf(known.class, by))
	}
	return known, lines
}

func (q *wants) add(w want) {
	merged, lines := q.merge(w)
	for _, line := range lines {
		line.wants = append(line.wants, merged)
	}
}

// putBack returns wants to the fronts of their queues.
func (q *wants) putBack(wants []want) {
	fronts := map[*queue][]*want{}
	for _, w := range wants {
		merged, lines := q.merge(w)
		for _, line := range lines {
			fronts[line] = append(fronts[line], merged)
		}
	}
	for line, front := range fronts {
		line.wants = append(front, line.wants...)
	}
}

// take removes the first wants of a class that an answer at a block would serve. None needs a higher block than the head, since that may have fallen.
func (q *wants) take(c class, most int, at, head uint64) (taken []want) {
	var early []want
	for len(q.queues[c]) > 0 && len(taken) < most {
		line := q.queues[c][0]
		w := line.wants[0]
		if q.queues[c], line.wants = q.queues[c][1:], line.wants[1:]; len(line.wants) > 0 {
			q.queues[c] = append(q.queues[c], line)
		}
		if q.all[w.subject] != w || w.class != c {
			continue
		}
		delete(q.all, w.subject)
		if min(w.minBlock, head) > at {
			early = append(early, *w)
		} else {
			taken = append(taken, *w)
		}
	}
	q.putBack(early)
	return taken
}

func (q *wants) wake(now time.Duration) {
	q.resting = slices.DeleteFunc(q.resting, func(r restingWant) bool {
		if r.until <= now {
			q.add(r.want)
		}
		return r.until <= now
	})
}
