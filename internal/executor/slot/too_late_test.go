package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOnlyABlockThatCouldHaveTakenACallHasItFollowTheTip(t *testing.T) {
	for name, c := range map[string]struct {
		blockTime time.Duration
		// passed is how many blocks came between its check and its journal entry.
		passed   uint64
		manifest *order.Manifest
		want     Verb
	}{
		"a block came as it was signed":       {fast, 1, nil, Wait},
		"a carrier does not wait":             {fast, 1, &order.Manifest{}, Replace},
		"a new holder finds it":               {fast, 3, nil, Replace},
		"a new holder finds it a slow one on": {slow, 1, nil, Replace},
	} {
		r := newRig(c.blockTime)
		s := r.open(order.Spec{})
		o := *s.Order
		o.Manifest, *s = c.manifest, Slot{}
		r.Head.Number, r.Cursor, r.Prices.Tip[order.Normal] = c.passed, c.passed, gwei/100
		r.line.Take(s, &o, &r.View)
		s.Sent = true
		if got := Decide(s, &r.line, &r.View).Verb; got != c.want {
			t.Errorf("%s: the verb is %d", name, got)
		}
		if r.block(); s.Attempt.Fees.Tip < gwei/100 {
			t.Errorf("%s: a block later it still offers %d", name, s.Attempt.Fees.Tip)
		}
	}
}

func TestABlockThatComesBeforeTheFirstAnswerHasNoCallFollowTheTip(t *testing.T) {
	for name, c := range map[string]struct {
		blockTime time.Duration
		// passed is how many blocks have come since the journal entry.
		passed   uint64
		answered bool
		want     Verb
	}{
		"its send is on its way":  {fast, 1, false, Wait},
		"a node has had it":       {fast, 1, true, Replace},
		"its send takes too long": {fast, 2, false, Replace},
		"blocks are slow":         {slow, 1, false, Replace},
	} {
		r := newRig(c.blockTime)
		s := r.open(order.Spec{})
		o := *s.Order
		*s = Slot{}
		r.line.Take(s, &o, &r.View)
		r.Head.Number, r.Cursor, r.Prices.Tip[order.Normal], s.Sent = c.passed, c.passed, gwei/100, c.answered
		s.OnItsWay(r.Head.Number)
		s.Sent = true
		if got := Decide(s, &r.line, &r.View).Verb; got != c.want {
			t.Errorf("%s: the verb is %d", name, got)
		}
	}
}
