package endpoint

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func providers(t *testing.T) *rig {
	r := newRig(t, &node{trip: 30 * ms}, &node{trip: 70 * ms}, &node{trip: 150 * ms})
	r.nextBlock()
	r.pass(80 * ms)
	return r
}

func TestAFirstCheckIsNotHedgedBeforeItsLeaderCanHaveAnswered(t *testing.T) {
	r := providers(t)
	if r.read(Check, probe); r.nodes[1].canaries+r.nodes[2].canaries > 0 {
		t.Error("another endpoint was asked to lead")
	}
}

func TestALeaderThatASeconderHasPassedIsRelievedAtOnce(t *testing.T) {
	r := providers(t)
	r.hedges[Queries].Took(50*ms, 1)
	for range 30 {
		r.hedges[Queries].Took(130*ms, 1) // As carriers take.
	}
	r.nodes[0].stalls = 2
	if a, took := r.read(Check, probe); !a.Agreed || took > 200*ms {
		t.Errorf("%+v took %s", a, took)
	}
}

func TestAnEndpointThatIsOftenSlowNeitherLeadsNorGetsSendsUntilItHasMended(t *testing.T) {
	r := providers(t)
	check := func(stalls int) (led bool) {
		before := r.nodes[0].canaries
		r.nodes[0].stalls = stalls
		r.read(Check, probe)
		r.nodes[0].stalls = 0
		r.pass(1250 * ms)
		return r.nodes[0].canaries > before
	}
	home := r.send(1, 0, 1, false)
	for range 3 {
		check(2)
		check(0)
	}
	if led, moved := check(0), r.send(1, 1, 2, false); led || home != 0 || moved != 1 {
		t.Errorf("it leads: %t. Sends went to endpoint %d, and then to %d", led, home, moved)
	}
	for range 8 {
		check(0)
	}
	if led, home := check(0), r.send(2, 0, 1, false); !led || home != 0 {
		t.Errorf("once mended, it leads: %t. Sends go to endpoint %d", led, home)
	}
}

func TestSendsLeaveAnEndpointThatHasJustRefusedCalls(t *testing.T) {
	r := providers(t)
	r.send(1, 0, 1, false)
	r.all[0].Budget.Took(Reply{Through: 1, Refused: 1, Sends: true}, r.now)
	if to := r.send(1, 1, 2, false); to != 1 {
		t.Errorf("they go to endpoint %d", to)
	}
}

func TestACheckThatIsLeftToTwoTurnsToTheThirdOnceOneRefusesCalls(t *testing.T) {
	r := providers(t)
	r.nodes[1].stalls = 2
	r.pending = append(r.pending, reply{r.now.Add(20 * ms), func() { r.all[1].Budget.Took(Reply{Through: 1, Refused: 1}, r.now) }})
	if a, took := r.read(Check, slices.Repeat([]chain.Query{probe}, largeCheck)...); !a.Agreed || took > 200*ms {
		t.Errorf("%+v took %s", a, took)
	}
}

func TestAnEndpointThatAilsIsNotAwaitedToLowerWhatIsServed(t *testing.T) {
	r := providers(t)
	r.Review(r.now)
	for ails, place := range map[bool]int{true: 0, false: 2} {
		r.all[0].Budget.refused = r.now
		b, head := r.Served(maxAge, r.now), r.head.Number
		tries, _, _ := b.Step(r.now)
		for _, try := range slices.DeleteFunc(tries, func(try *Try) bool { return try.Place == place }) {
			b.Enter(try, head+uint64(try.Place%2))
			b.End(try, Answered, r.now)
		}
		served, _ := b.Result(r.now)
		if _, _, done := b.Step(r.now); done != ails || served.Block != head+1 {
			t.Errorf("without endpoint %d it is done: %t, with %+v past %d", place, done, served, head)
		}
	}
}
