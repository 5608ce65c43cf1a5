package endpoint

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// served holds that ballot, and returns how long it took.
func (r *rig) served() (number uint64, known bool, took time.Duration) {
	began, b := r.now, r.Served(maxAge, r.now)
	for done := false; !done && r.now.Sub(began) < maxAge; r.tick() {
		var tries []*Try
		tries, _, done = b.Step(r.now)
		for _, try := range tries {
			r.call(try.Endpoint, func(result Result, head uint64) {
				if result == Answered {
					r.Showed(try.Endpoint, Header{Head: block(head)}, r.now, r.now)
					b.Enter(try, head)
				}
				b.End(try, result, r.now)
			})
		}
	}
	number, known = b.Result(r.now)
	return number, known, r.now.Sub(began)
}

func TestServedIsTheNewestBlockOfAQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		// leads are how many blocks each endpoint has that it has not yet pushed.
		leads  []uint64
		quorum int
		want   uint64
	}{
		"nothing is new":           {[]uint64{0, 0}, 2, 0},
		"both have moved on":       {[]uint64{2, 2}, 2, 2},
		"one has":                  {[]uint64{2, 0}, 2, 0},
		"one has, which is enough": {[]uint64{0, 2}, 1, 2},
		"two of three have":        {[]uint64{0, 3, 2}, 2, 2},
	} {
		var nodes []*node
		for i := range c.leads {
			nodes = append(nodes, &node{trip: time.Duration(10+10*i) * ms})
		}
		r := newRig(t, nodes...)
		r.profile.MinEndpoints = c.quorum
		r.nextBlock()
		r.pass(50 * ms)
		before := r.head.Number
		for i, lead := range c.leads {
			nodes[i].lead, r.pushedUpTo[i] = lead, before+100
		}
		if number, known, _ := r.served(); !known || number != before+c.want || r.head.Number < number {
			t.Errorf("%s: after block %d, it gives %d and %v, and the head is %d", name, before, number, known, r.head.Number)
		}
	}
}

func TestServedWaitsForNoEndpointThatCannotChangeIt(t *testing.T) {
	r := newRig(t, &node{trip: 10 * ms}, &node{trip: 10 * ms}, &node{trip: 300 * ms})
	r.nextBlock()
	if number, known, took := r.served(); !known || number != r.head.Number || took > 20*ms {
		t.Errorf("it gives %d and %v after %s", number, known, took)
	}
}

func TestABlockThatASubscriptionMissesIsPolledWhenItIsDue(t *testing.T) {
	s := newSet(1)
	s.profile, _, _ = chain.DefaultProfile(1)
	e := s.all[0]
	e.subscribed, e.lastPoll, e.advanced = true, start, start
	due := start.Add(s.profile.BlockTime)
	if next := s.NextPoll(e); next.Before(due) || next.Sub(due) > grace {
		t.Errorf("it is polled %s after the block is due", next.Sub(due))
	}
	if e.missed, e.lastPoll = 1, due; s.NextPoll(e).Sub(due) > dueGap {
		t.Errorf("it is polled again after %s", s.NextPoll(e).Sub(due))
	}
}
