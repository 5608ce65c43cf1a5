package endpoint

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// served holds that ballot, and returns how long it took.
func (r *rig) served() (served chain.Served, known bool, took time.Duration) {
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
	served, known = b.Result(r.now)
	return served, known, r.now.Sub(began)
}

func TestServedIsTheNewestBlockOfAQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		// leads are how many blocks each endpoint has that it has not yet pushed.
		leads  []uint64
		quorum int
		want   uint64
		// shown, unless zero, is the lead of the block that a call must also pass on.
		shown uint64
	}{
		"nothing is new":           {[]uint64{0, 0}, 2, 0, 0},
		"both have moved on":       {[]uint64{2, 2}, 2, 2, 0},
		"one has":                  {[]uint64{2, 0}, 2, 0, 2},
		"the slower has":           {[]uint64{0, 2}, 2, 0, 2},
		"one has, which is enough": {[]uint64{0, 2}, 1, 2, 0},
		"two of three have":        {[]uint64{0, 3, 2}, 2, 2, 0},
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
		served, known, _ := r.served()
		if !known || served.Block != before+c.want || max(served.Shown, before) != before+c.shown || r.head.Number < max(served.Block, served.Shown) {
			t.Errorf("%s: after block %d, it gives %d and %v, and the head is %d", name, before, served, known, r.head.Number)
		}
	}
}

// requireCheckOnABlockJustMade begins a check so long after the first node has got a block.
func requireCheckOnABlockJustMade(r *rig, after time.Duration) {
	for r.now.Sub(start)%(250*ms) != after {
		r.tick()
	}
	made := r.nodes[0].head(r.now)
	if served, known, _ := r.served(); known && max(served.Block, served.Shown) < made {
		r.Errorf("block %d was made %s before the check, which need only pass on %+v", made, after, served)
	}
}

func TestACallMustPassOnABlockThatOneEndpointGetsALittleLate(t *testing.T) {
	for _, lag := range []time.Duration{50 * ms, 150 * ms, 200 * ms} {
		for after := 10 * ms; after < lag; after += 30 * ms {
			requireCheckOnABlockJustMade(newRig(t, &node{trip: 80 * ms}, &node{trip: 10 * ms, lag: lag}), after)
		}
	}
}

func TestServedWaitsForNoEndpointThatCannotChangeIt(t *testing.T) {
	r := newRig(t, &node{trip: 10 * ms}, &node{trip: 10 * ms}, &node{trip: 300 * ms})
	r.nextBlock()
	if served, known, took := r.served(); !known || served.Block != r.head.Number || took > 20*ms {
		t.Errorf("it gives %d and %v after %s", served, known, took)
	}
}

// One endpoint gets each block 100 ms late, and still shows it first, since the other's news takes 150 ms.
func TestACallMustPassOnABlockThatOnlyADistantEndpointHas(t *testing.T) {
	requireCheckOnABlockJustMade(newRig(t, &node{trip: 300 * ms}, &node{trip: 10 * ms, lag: 100 * ms}), 50*ms)
}

func TestABlockThatIsMadeDuringACheckIsReadInItAndDoesNotRepeatIt(t *testing.T) {
	byBlock := func(block uint64) byte { return byte(block) }
	for _, lag := range []time.Duration{0, 100 * ms} {
		for after := time.Duration(0); after < 250*ms; after += 37 * ms {
			// The two run alike, so one can hold the ballot that goes beside the other's check.
			var twins [2]*rig
			for i := range twins {
				twins[i] = newRig(t, &node{trip: 10 * ms, lag: lag, price: byBlock}, &node{trip: 300 * ms, price: byBlock})
				twins[i].pass(after)
			}
			checked := twins[0].head.Number
			served, known, _ := twins[0].served()
			a, took := twins[1].read(Check, probe)
			if a.Later != nil && a.Later.Data[0] == byte(a.Later.Block.Number) {
				checked = a.Later.Block.Number
			}
			if !known || checked < served.Shown || took > 320*ms {
				t.Errorf("with a lag of %s, %s on, a check of %s reaches block %d, and must reach %+v", lag, after, took, checked, served)
			}
		}
	}
}

func TestAnEndpointThatHangsOnTheNewerBlockDoesNotSpoilTheCheck(t *testing.T) {
	r := newRig(t, &node{trip: 10 * ms}, &node{trip: 300 * ms})
	r.pending = append(r.pending, reply{r.now.Add(290 * ms), func() { r.nodes[0].hangs = true }})
	if a, took := r.read(Check, probe); !believes(a, 1) || a.Later != nil || took > maxAge*3/4 {
		t.Errorf("after %s: %+v", took, a)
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
