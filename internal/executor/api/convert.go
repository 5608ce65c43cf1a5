package api

import (
	"bytes"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// This file converts an order between the API's form and the store's. A new field needs a line in
// specOf and one in requestOf.

// specOf takes a request that has passed its rules.
func specOf(r *client.Request) *order.Spec {
	s := &order.Spec{
		Key:           r.Key,
		ChainID:       r.ChainID,
		Call:          order.Call{To: r.To, Data: r.Data, Value: wordOf(r.Value)},
		GasLimit:      r.GasLimit,
		MaxFee:        wordOf(r.MaxFee),
		Preconditions: convertEach(r.Preconditions, storedCondition),
		MinBlock:      r.MinBlock,
		SkipSimulate:  r.Simulate != nil && !*r.Simulate,
		Exclusive:     r.Exclusive,
		OCO:           r.OCO,
		Revision:      r.Revision,
		NotBefore:     storedTime(r.NotBefore),
		ExpiresAt:     storedTime(r.ExpiresAt),
	}
	if r.Trigger != nil {
		s.Trigger = new(storedCondition(r.Trigger))
	}
	return s
}

func requestOf(s *order.Spec) client.Request {
	r := client.Request{
		Key:           s.Key,
		ChainID:       s.ChainID,
		To:            s.Call.To,
		Data:          s.Call.Data,
		Value:         client.Amount(s.Call.Value.Dec()),
		GasLimit:      s.GasLimit,
		Preconditions: convertEach(s.Preconditions, shownCondition),
		MinBlock:      s.MinBlock,
		Exclusive:     s.Exclusive,
		OCO:           s.OCO,
		Revision:      s.Revision,
		NotBefore:     shownTime(s.NotBefore),
		ExpiresAt:     shownTime(s.ExpiresAt),
	}
	if !s.MaxFee.IsZero() {
		r.MaxFee = client.Amount(s.MaxFee.Dec())
	}
	if s.SkipSimulate {
		r.Simulate = new(false)
	}
	if s.Trigger != nil {
		r.Trigger = new(shownCondition(s.Trigger))
	}
	return r
}

func storedCondition(c *client.Condition) order.Condition {
	op, _ := order.ParseOp(string(c.Op))
	return order.Condition{Probe: order.Probe{To: c.To, Data: c.Data, Word: c.Word}, Op: op, Signed: c.Signed && isOrdering(c.Op), Value: wordOf(c.Value)}
}

func shownCondition(c *order.Condition) client.Condition {
	return client.Condition{
		To: c.Probe.To, Data: c.Probe.Data, Word: c.Probe.Word,
		Op: client.Op(c.Op.String()), Signed: c.Signed, Value: client.Amount(order.Decimal(&c.Value, c.Signed)),
	}
}

// wordOf returns an amount in two's complement. One that was left out is zero.
func wordOf(a client.Amount) uint256.Int {
	digits, negative := bytes.CutPrefix([]byte(a), []byte("-"))
	word, _ := parseMagnitude(digits)
	if negative {
		word.Neg(&word)
	}
	return word
}

func storedTime(t time.Time) order.Time {
	if t.IsZero() {
		return 0
	}
	return order.TimeOf(t)
}

func shownTime(t order.Time) time.Time {
	if t == 0 {
		return time.Time{}
	}
	return t.Std()
}

// convertEach returns nil if there are no items.
func convertEach[From, To any](items []From, convert func(*From) To) []To {
	if len(items) == 0 {
		return nil
	}
	converted := make([]To, len(items))
	for i := range items {
		converted[i] = convert(&items[i])
	}
	return converted
}
