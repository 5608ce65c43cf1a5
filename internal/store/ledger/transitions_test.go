package ledger

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestIllegalChangesOfAnOrderAreCaught(t *testing.T) {
	spec := &order.Spec{Key: "a", ChainID: 1}
	at := func(state order.State, outcome order.Outcome, kinds ...order.Kind) *order.Order {
		o := &order.Order{ID: 1, Spec: spec, State: state}
		for i, kind := range kinds {
			o.Attempts = append(o.Attempts, order.Attempt{Kind: kind, Hash: common.Hash{byte(i)}})
		}
		if outcome != 0 {
			o.Inclusion = &order.Inclusion{Outcome: outcome}
		}
		return o
	}
	edited := func(o *order.Order, edit func(*order.Order)) *order.Order {
		fresh := *o
		edit(&fresh)
		return &fresh
	}
	adopted := func(o *order.Order) *order.Order {
		return edited(o, func(o *order.Order) {
			o.State, o.Adoption, o.Inclusion = order.Confirmed, new(order.Adoption), &order.Inclusion{Outcome: order.CallSucceeded}
		})
	}
	const call, bump, noop = order.Original, order.FeeBump, order.Noop
	queued, sent, failed := at(order.Queued, 0), at(order.Sent, 0, call), at(order.Failed, 0)
	included, confirmed := at(order.Included, order.CallSucceeded, call), at(order.Confirmed, order.CallSucceeded, call)
	cancelled, reverted := at(order.Failed, order.NoopMined, call, noop), at(order.Failed, order.CallReverted, call)
	for name, c := range map[string]struct {
		old, fresh *order.Order
		legal      bool
	}{
		"a reorg":         {included, sent, true},
		"a fence's no-op": {nil, at(order.Sent, 0, noop), true},
		"a no-op in an ended order's reopened slot": {confirmed, at(order.Confirmed, order.CallSucceeded, call, noop), true},
		"adopting a failed key":                     {failed, adopted(failed), true},
		"adopting after a no-op":                    {cancelled, adopted(cancelled), true},

		"adopting a key that may run":   {sent, adopted(sent), false},
		"adopting a key that has run":   {reverted, adopted(reverted), false},
		"born confirmed":                {nil, confirmed, false},
		"queued again":                  {sent, queued, false},
		"queued with a slot":            {queued, at(order.Queued, 0, call), false},
		"sent without one":              {queued, at(order.Sent, 0), false},
		"signed while waiting":          {at(order.Waiting, 0), sent, false},
		"signed after failing":          {failed, at(order.Failed, 0, call), false},
		"revived":                       {failed, queued, false},
		"failed while its call may run": {sent, at(order.Failed, 0, call), false},
		"failed though its call ran":    {included, at(order.Failed, order.CallSucceeded, call), false},
		"confirmed without a block":     {sent, confirmed, false},
		"failed after confirming":       {confirmed, reverted, false},
		"a call after a no-op":          {at(order.Sent, 0, call, noop), at(order.Sent, 0, call, noop, bump), false},
		"an attempt forgotten":          {at(order.Sent, 0, call, bump), sent, false},
		"another nonce":                 {sent, edited(sent, func(o *order.Order) { o.Nonce++ }), false},
		"another call":                  {sent, edited(sent, func(o *order.Order) { o.Spec = &order.Spec{Key: "a"} }), false},
		"another key":                   {queued, edited(queued, func(o *order.Order) { o.Spec = &order.Spec{Key: "b"} }), false},
	} {
		t.Run(name, func(t *testing.T) {
			l := &Ledger{orders: orderCache{byID: entries{}}, timers: NewTree(timer.before)}
			defer func() {
				stopped, _ := recover().(illegalChange)
				if (stopped == "") != c.legal {
					t.Errorf("legal is %t, and put said %q", c.legal, stopped)
				}
			}()
			l.put(c.old, c.fresh)
		})
	}
}
