package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The leader hears only of the trigger calls that are near or true. So a read of a resting stop asks the follower, which knows them all.

// A read waits at most recallPatience for that, and only while fewer than maxRecalls do.
const recallPatience, maxRecalls = 100 * time.Millisecond, 1024

type recalls struct {
	// out is in the order of its numbers.
	out   []recall
	asked uint64
}

type recall struct {
	number  uint64
	askedAt time.Duration
	reply   func(*wire.LastReading)
}

// recallReading gives reply the last reading of an order's trigger, or nil, now or soon.
func (l *Leader) recallReading(o *order.Order, reply func(*wire.LastReading)) {
	c, r := l.chain(o.Spec.ChainID), &l.recalls
	rests := o.State == order.Waiting && !o.Scheduled && !o.Blocked() && o.Spec.Trigger != nil
	if !rests || c == nil || c.holder == nil || len(r.out) >= maxRecalls || l.ledger.Version() < order.StoriesFrom {
		reply(nil)
		return
	}
	r.asked++
	r.out = append(r.out, recall{r.asked, l.now.Monotonic, reply})
	name := wire.WatchName(o.Spec.Trigger.Probe.Digest(), o.Spec.RestsBehindUpdate())
	c.holder.Send(&wire.Message{Recall: &wire.Recall{ChainID: c.state.ID, Term: l.term, Number: r.asked, Watch: name}})
}

func (l *Leader) hearRecall(answer *wire.Recall) {
	r := &l.recalls
	if at := slices.IndexFunc(r.out, func(asked recall) bool { return asked.number == answer.Number }); at >= 0 && answer.Term == l.term {
		r.out[at].reply(answer.Found)
		r.out = slices.Delete(r.out, at, at+1)
	}
}

// endRecalls answers the reads that have waited long enough.
func (l *Leader) endRecalls() {
	for r := &l.recalls; len(r.out) > 0 && l.now.Monotonic-r.out[0].askedAt > recallPatience; r.out = r.out[1:] {
		r.out[0].reply(nil)
		r.out[0].reply = nil
	}
}
