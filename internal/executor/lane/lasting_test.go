package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// slowOracleRig has 12 s blocks. By each endpoint's word, the price is good for so many seconds after the head.
func slowOracleRig(lasts ...uint64) *oracleRig {
	r := &oracleRig{signature: publisher, chainID: 1}
	r.start(true)
	r.simulation = func(s *chain.Series) chain.Answer {
		if len(lasts) == 0 {
			return chain.Answer{Limit: chain.NoMethod}
		}
		a := chain.Answer{Status: chain.Answered, Agreed: true, Runs: []chain.Run{{Succeeded: true}}}
		for source, seconds := range lasts {
			run := chain.Run{Succeeded: s.Start+1 <= r.head.Time+seconds}
			a.Voices, a.Runs[0].Succeeded = append(a.Voices, chain.Voice{Source: source, Run: run}), a.Runs[0].Succeeded && run.Succeeded
		}
		return a
	}
	return r
}

func (r *oracleRig) signs(spec order.Spec) bool {
	batch := r.ready.Batch + 1
	r.Work(&wire.Work{Batch: batch, Items: []wire.Item{{Order: 1, Spec: &spec}}}, r.clock)
	for r.ready.Batch != batch {
		r.run(tick)
	}
	return len(r.orders) > 0
}

// Bug 432.
func TestNoCallIsSignedWithAPriceThatTheNextBlockWouldRefuse(t *testing.T) {
	if r := slowOracleRig(11, 11); r.signs(pulledCall) || !r.ready.Verdicts[0].Unfed {
		t.Errorf("it does not wait for its source: %+v", r.ready.Verdicts)
	}
	for name, r := range map[string]*oracleRig{
		"it just lasts": slowOracleRig(12, 12), "one endpoint denies that": slowOracleRig(0, 12), "none can say": slowOracleRig(),
	} {
		if !r.signs(pulledCall) {
			t.Errorf("%s: the verdicts are %+v", name, r.ready.Verdicts)
		}
	}
	if !slowOracleRig(0, 0).signs(pulledCondition) {
		t.Error("an order waits for bytes that its call does not carry")
	}
}

// Bug 441.
func TestNoCallIsSignedWhileItsPriceGoesUntestedForWantOfAnAnswer(t *testing.T) {
	for name, silence := range map[string]chain.Answer{"a rate limit": {Rationed: true}, "an outage": {}} {
		r := slowOracleRig(12, 12)
		answers := r.simulation
		r.simulation = func(*chain.Series) chain.Answer { return silence }
		for offered := r.clock; r.clock-offered < time.Minute; r.run(time.Second) {
			if r.signs(pulledCall) {
				t.Fatalf("after %s of %s it is signed with an untested price", r.clock-offered, name)
			}
		}
		if r.simulation = answers; !r.signs(pulledCall) {
			t.Errorf("after %s the verdicts are %+v", name, r.ready.Verdicts)
		}
	}
}

func TestOpenBug441APriceIsTestedForTheNextBlockThoughNoEndpointRunsACallThere(t *testing.T) {
	knownbug.Expect(t, 441, "signed with an untested price")
	if slowOracleRig().signs(pulledCall) {
		t.Error("it is signed with an untested price")
	}
}
