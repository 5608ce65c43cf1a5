package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// signedStop is the story of a stop whose trigger is false from its signature on. Each time counts from then.
type signedStop struct {
	// The follower is short of the stop's block until lag, and takes that block for a removed one until orphaned.
	lag, orphaned time.Duration
	// pooled, unless zero, is when nodes drop it. A fee spike has it checked before that. Otherwise no node ever takes it.
	pooled time.Duration
	// Its trigger holds again from refires until unfires.
	refires, unfires time.Duration
	// staleFrom, unless zero, is when the pending nonce stops counting it. The pool holds it all along.
	staleFrom time.Duration
	// outbid has it stand first in a pool all along, under a base fee that stays above its cap.
	outbid bool
}

// noopAfter plays the story until a turn after any call may be given up, and returns when the stop got its no-op, or zero.
func (s signedStop) noopAfter() time.Duration {
	r := newRig(simulatedID)
	r.confirms = true
	r.run(time.Second)
	at := order.Nonce(1)
	if s.outbid {
		at = 0
	} else if s.pooled == 0 && s.staleFrom == 0 {
		r.node, at = r.answering(chain.NonceGap), 0
	}
	r.offer(2)
	signed, first, base := r.clock, r.orders[at].Attempts[0], r.head.BaseFee
	if pool := r.node; s.staleFrom != 0 {
		r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
			sent, hangs := pool(nonces)
			if r.clock-signed > s.staleFrom {
				sent.Pending = min(sent.Pending, at)
			}
			return sent, hangs
		}
	}
	r.orders[at].Spec.Trigger = &order.Condition{Probe: order.Probe{To: oracle}, Op: order.Gt}
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Call.To != oracle {
			return
		}
		*a = chain.Answer{Status: chain.Answered, Data: make([]byte, common.HashLength), Agreed: true}
		if age := r.clock - signed; s.refires <= age && age < s.unfires {
			a.Data[common.HashLength-1] = 1
		}
	}
	for age := time.Duration(0); age < 32*time.Second; age = r.clock - signed {
		r.state.Progress = &wire.Progress{Cursor: r.head.Number}
		if age < s.lag {
			r.state.Progress.Cursor = first.Checked.Number - 1
		} else if age < s.orphaned {
			r.state.Progress.Unfired = []order.Nonce{at}
		}
		if r.head.BaseFee = base; s.outbid || s.pooled != 0 && age < 800*time.Millisecond {
			r.head.BaseFee = first.Fees.Cap + 1
		}
		if s.pooled != 0 && age > s.pooled && r.state.Lane.Mined == 0 {
			r.state.Lane.Mined = 1
			r.node = r.answering(chain.NonceGap)
		}
		r.tell()
		if r.run(50 * time.Millisecond); r.hasNoop(at) {
			return r.clock - signed
		}
	}
	return 0
}

// Bug 479. No reading shows that every pool lacks a call, so nothing shortens a stop's patience.
func TestAStopWhoseTriggerIsFalseKeepsItsTryForAsLongAsAnyCall(t *testing.T) {
	const s, always, patience = time.Second, time.Hour, 25 * time.Second
	for name, story := range map[string]signedStop{
		"it has fired":                              {},
		"the follower is behind":                    {lag: 6 * s},
		"the follower was behind while it was held": {lag: s, pooled: 12 * s},
		"the follower was on another branch":        {orphaned: s, pooled: 12 * s},
		"it has unfired":                            {orphaned: always},
		"it unfired, and fired again while held":    {orphaned: always, pooled: 12 * s, refires: 2 * s, unfires: always},
		"it was unfired at two checks, far between": {orphaned: always, pooled: 12 * s, refires: 2 * s, unfires: 11 * s},
		"it has unfired, and a pending nonce lags":  {orphaned: always, staleFrom: 3 * s},
	} {
		if got := story.noopAfter(); got != 0 && got < patience-s/2 {
			t.Errorf("%s: its no-op came after %s", name, got)
		}
	}
	if got := (signedStop{orphaned: always}).noopAfter(); got == 0 || got > patience+s {
		t.Errorf("an unfired stop that stood first got its no-op after %s, where 0 is never", got)
	}
}

// Bug 778. No bump may be signed while its check fails, so a wait until its deadline would only hold up the lane.
func TestAnUnfiredStopThatIsOutbidGetsItsNoopAfter25s(t *testing.T) {
	if got := (signedStop{orphaned: time.Hour, outbid: true}).noopAfter(); got < 24500*time.Millisecond || got > 26*time.Second {
		t.Errorf("its no-op came after %s, where 0 is never", got)
	}
}
