package lane

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// slowOracleRig has 12 s blocks, and a price that is good for so many seconds after the head.
func slowOracleRig(lasts uint64) *oracleRig {
	r := &oracleRig{signature: publisher, chainID: 1}
	r.start(true)
	r.ahead = func(timestamp uint64) chain.Answer {
		if timestamp > r.head.Time+lasts {
			return chain.Answer{Status: chain.Reverted, Agreed: true}
		}
		return chain.Answer{Status: chain.Answered, Agreed: true}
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
	if r := slowOracleRig(11); r.signs(pulledCall) || !r.ready.Verdicts[0].Unfed {
		t.Errorf("it does not wait for its source: %+v", r.ready.Verdicts)
	}
	if r := slowOracleRig(12); !r.signs(pulledCall) {
		t.Errorf("with a price that just lasts, the verdicts are %+v", r.ready.Verdicts)
	}
	if !slowOracleRig(0).signs(pulledCondition) {
		t.Error("an order waits for bytes that its call does not carry")
	}
}

// Bug 441.
func TestNoCallIsSignedWhileItsPriceGoesUntestedForWantOfAnAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		answer chain.Answer
		named  bool
	}{
		"a rate limit":            {answer: chain.Answer{Rationed: true}},
		"an outage":               {},
		"no endpoint that can":    {chain.Answer{Limit: chain.NoMethod, Detail: chain.TimeOverride}, true},
		"one endpoint that can":   {chain.Answer{Status: chain.Answered, Alone: true, Short: true}, true},
		"a second that is silent": {answer: chain.Answer{Status: chain.Answered, Earlier: &chain.Earlier{}}},
	} {
		r := slowOracleRig(12)
		answers := r.ahead
		r.ahead = func(uint64) chain.Answer { return c.answer }
		for offered := r.clock; r.clock-offered < time.Minute; r.run(time.Second) {
			if r.signs(pulledCall) {
				t.Fatalf("after %s of %s it is signed with an untested price", r.clock-offered, name)
			}
			if got := r.ready.Verdicts; c.named && !strings.Contains(got[0].Failure.Detail, chain.TimeOverride) {
				t.Fatalf("with %s the verdicts are %+v", name, got)
			}
		}
		if r.ahead = answers; !r.signs(pulledCall) {
			t.Errorf("after %s the verdicts are %+v", name, r.ready.Verdicts)
		}
	}
}
