package audit

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// probe opens a slot with a no-op just after a block.
func (w *world) probe(key string, block, minedIn uint64) {
	o := &fakeOrder{final: client.Order{Request: client.Request{Key: key, ChainID: testChain}, Signer: testSigner, Nonce: new(w.nonce)}}
	w.nonce, w.orders = w.nonce+1, append(w.orders, o)
	o.become(client.Sent, "", moment(block, 20))
	w.sign(o, noop, block)
	o.mine(minedIn, client.Failed, "fenced")
}

func TestAProbeNeedsACallThatWaitsAheadOfIt(t *testing.T) {
	waits := func(w *world, until uint64) {
		o := w.accept("k", 2)
		w.sign(o, original, 2)
		o.mine(until, client.Confirmed, "")
	}
	for name, c := range map[string]struct {
		plant func(w *world)
		legal bool
	}{
		"behind one":           {func(w *world) { waits(w, 20); w.probe("fence-a-0", 14, 20) }, true},
		"too soon":             {func(w *world) { waits(w, 20); w.probe("fence-a-0", 3, 20) }, false},
		"behind another probe": {func(w *world) { waits(w, 20); w.probe("fence-a-0", 14, 20); w.probe("fence-b-0", 15, 20) }, false},
		"in a free lane":       {func(w *world) { waits(w, 3); w.probe("fence-a-0", 30, 31) }, false},
		"under a client's key": {func(w *world) { waits(w, 20); w.probe("other", 14, 20) }, false},
	} {
		w := new(world)
		c.plant(w)
		report := must.Get(Check(w.record(t)))
		if c.legal && (len(report.ByRule) > 0 || report.Noops > 0) || !c.legal && report.ByRule[wrongKind.name] == 0 {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}

func TestAProbeInAFreeLaneNeedsAShortLivedOrder(t *testing.T) {
	for life, legal := range map[time.Duration]bool{5 * time.Second: true, time.Hour: false} {
		w := new(world)
		o := w.accept("k", 2)
		o.final.Deadline = moment(2, 10).Add(life)
		w.sign(o, original, 2)
		o.mine(3, client.Confirmed, "")
		w.probe("fence-a-0", 4, 5)
		if report := must.Get(Check(w.record(t))); report.ByRule[wrongKind.name] == 0 != legal {
			t.Errorf("with %s to live:\n%s", life, report)
		}
	}
}

func TestAProbeInAFreeLaneMayFollowAnUrgentOrderOnlySoon(t *testing.T) {
	for block, legal := range map[uint64]bool{4: true, 300: false} {
		w := new(world)
		o := w.accept("k", 2, func(r *client.Request) { r.Priority = client.Urgent })
		w.sign(o, original, 2)
		o.mine(3, client.Confirmed, "")
		w.probe("fence-a-0", block, block+1)
		if report := must.Get(Check(w.record(t))); report.ByRule[wrongKind.name] == 0 != legal {
			t.Errorf("in block %d:\n%s", block, report)
		}
	}
}

func TestAProbeInAFreeLaneIsWrongWhereAnOrderCouldCarryTheTrial(t *testing.T) {
	urgent := func(r *client.Request) { r.Priority = client.Urgent }
	thrifty := func(r *client.Request) { r.MaxFee = client.Int(1e15) }
	for name, c := range map[string]struct {
		first, second func(*client.Request)
		signedIn      uint64
		legal         bool
	}{
		"only urgent calls":           {urgent, urgent, 2, true},
		"an ordinary call too":        {unguarded, urgent, 2, false},
		"a max_fee that is met":       {unguarded, thrifty, 2, false},
		"a max_fee that keeps it out": {unguarded, thrifty, 40, true},
	} {
		w := new(world)
		first, second := w.accept("first", 2, c.first), w.accept("second", 2, c.second)
		w.sign(first, original, 2)
		first.mine(3, client.Confirmed, "")
		if c.signedIn > 30 {
			w.probe("fence-a-0", 30, 31)
		}
		w.sign(second, original, c.signedIn)
		second.mine(c.signedIn+1, client.Confirmed, "")
		if c.signedIn < 30 {
			w.probe("fence-a-0", 30, 31)
		}
		if report := must.Get(Check(w.record(t))); report.ByRule[wrongKind.name] == 0 != c.legal {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}

func TestTrialsOfOneTipNeedAPause(t *testing.T) {
	for name, c := range map[string]struct {
		trials, minedIn uint64
		faults          []Fault
		wrong           int
	}{
		"three":                     {3, 3, nil, 0},
		"five":                      {5, 3, nil, 2},
		"under a fault":             {5, 3, []Fault{{Start: moment(1, 0), End: moment(30, 0)}}, 0},
		"after a call is passed by": {5, 6, nil, 0},
	} {
		w := &world{faults: c.faults}
		o := w.accept("k", 2)
		o.final.Deadline = moment(2, 10).Add(10 * time.Second)
		w.sign(o, original, 2)
		o.mine(c.minedIn, client.Confirmed, "")
		for i := range c.trials {
			w.probe(fmt.Sprint("fence-a-", i), 20+2*i, 21+2*i)
		}
		if report := must.Get(Check(w.record(t))); report.ByRule[wrongKind.name] != c.wrong {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}

// trials has a short-lived order mined in a block, and then tries one tip in every other block from the hundredth.
func (w *world) trials(count, minedIn uint64) *fakeOrder {
	o := w.accept("k", 90)
	o.final.Deadline = moment(90, 10).Add(10 * time.Second)
	w.sign(o, original, 90)
	o.mine(minedIn, client.Confirmed, "")
	for i := range count {
		w.probe(fmt.Sprint("fence-a-", i), 100+2*i, 101+2*i)
	}
	return o
}

func TestACallThatIsSentLateIsPassedOverToo(t *testing.T) {
	for minedIn, wrong := range map[uint64]int{92: 2, 93: 0} {
		w := new(world)
		w.trials(5, minedIn).tx.arrived = moment(minedIn-1, 10)
		if report := must.Get(Check(w.record(t))); report.ByRule[wrongKind.name] != wrong {
			t.Errorf("mined in block %d:\n%s", minedIn, report)
		}
	}
}

func TestEachElectionStartsTheTrialsAfresh(t *testing.T) {
	for name, c := range map[string]struct {
		termAt map[uint64]uint64
		wrong  int
	}{
		"none":       {map[uint64]uint64{1: 5, 200: 5}, 5},
		"one":        {map[uint64]uint64{1: 5, 200: 6}, 2},
		"two":        {map[uint64]uint64{1: 5, 200: 7}, 0},
		"long since": {map[uint64]uint64{1: 5, 10: 7, 200: 7}, 5},
		"afterwards": {map[uint64]uint64{1: 5, 150: 5, 200: 7}, 5},
		"the first":  {map[uint64]uint64{200: firstTerm}, 5},
	} {
		w := new(world)
		w.trials(8, 91)
		r := w.record(t)
		for block, number := range c.termAt {
			r.Observe(try(http.MethodGet, statusPath, "", moment(block, 0), http.StatusOK, nil, client.Status{Shards: []client.Shard{{Leader: "s", Term: number}}}))
		}
		if report := must.Get(Check(r)); report.ByRule[wrongKind.name] != c.wrong {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}

func TestATrialFollowsAtOnceOnlyWithALowerTipOrAfterALeap(t *testing.T) {
	for name, c := range map[string]struct {
		tips    []uint64
		every   time.Duration
		tooMany bool
	}{
		"ever lower":    {[]uint64{1024, 256, 64, 16, 4, 1}, time.Second, false},
		"the same":      {[]uint64{16, 16, 16, 16}, time.Second, true},
		"up and down":   {[]uint64{16, 4, 16, 4, 16, 4, 16}, time.Second, true},
		"after a leap":  {[]uint64{16, 16, 16, 64}, time.Second, false},
		"with a pause":  {[]uint64{16, 16, 16, 16}, 15 * time.Second, false},
		"without a tip": {[]uint64{0, 0, 0, 0}, time.Second, true},
	} {
		var trials []Trial
		for i, tip := range c.tips {
			trials = append(trials, Trial{moment(0, 0).Add(time.Duration(i) * c.every), tip})
		}
		if _, got := TooManyTrials(trials, blockTime, func(time.Time) int { return 0 }); got != c.tooMany {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestARestartExplainsNoNoopAMinuteLater(t *testing.T) {
	w := &world{faults: []Fault{{Start: moment(1, 0).Add(-2 * GapLimit), End: moment(1, 0).Add(-GapLimit), Restarts: true}}}
	w.probe("fence-a-0", 30, 31)
	if report := must.Get(Check(w.record(t))); report.ByRule[wrongKind.name] != 1 {
		t.Error(report)
	}
}

func TestARestartExplainsNoopsOnlyUntilTheLanesNextCall(t *testing.T) {
	fault := func(block uint64, restarts bool) []Fault {
		return []Fault{{Start: moment(block, 0), End: moment(block+2, 0), Restarts: restarts}}
	}
	for name, c := range map[string]struct {
		faults []Fault
		wrong  int
	}{
		"after a restart":     {fault(20, true), 0},
		"after another fault": {fault(20, false), 2},
		"before the restart":  {fault(40, true), 2},
		"after the next call": {fault(2, true), 2},
	} {
		w := &world{faults: c.faults}
		o := w.accept("k", 10)
		w.sign(o, original, 10)
		o.mine(11, client.Confirmed, "")
		w.probe("fence-a-0", 30, 31)
		w.probe("fence-b-0", 30, 31)
		if report := must.Get(Check(w.record(t))); report.ByRule[wrongKind.name] != c.wrong {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}
