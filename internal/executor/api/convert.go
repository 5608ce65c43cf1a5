package api

import (
	"bytes"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// This file converts an order between the API's form and the store's. A new field needs a line in
// specOf and one in object.spec.

// specOf takes a request that has passed its rules.
func specOf(r *client.Request) *order.Spec {
	s := &order.Spec{
		Key:            r.Key,
		ChainID:        r.ChainID,
		Call:           order.Call{To: r.To, Data: r.Data, Value: wordOf(r.Value)},
		GasLimit:       r.GasLimit,
		MaxFee:         wordOf(r.MaxFee),
		Preconditions:  convertEach(r.Preconditions, storedCondition),
		MinBlock:       r.MinBlock,
		SkipSimulate:   r.Simulate != nil && !*r.Simulate,
		Exclusive:      r.Exclusive,
		OCO:            r.OCO,
		Revision:       r.Revision,
		NotBefore:      storedTime(r.NotBefore),
		ExpiresAt:      storedTime(r.ExpiresAt),
		Once:           r.Once,
		RetryReverts:   r.RetryReverts.Count(),
		Append:         (*order.Feed)(r.Append),
		After:          r.After,
		Postconditions: convertEach(r.Postconditions, storedCondition),
	}
	s.Priority, _ = order.ParsePriority(string(r.Priority))
	s.RetriesByDefault = r.RetryReverts == 0 && r.Trigger != nil && !r.Once
	s.NoRearm = r.Rearm == client.NoRearm
	if !s.NoRearm && !r.Once { // A client may spell out the default beside once.
		s.Rearm = uint8(r.Rearm)
	}
	if r.Signer != (common.Address{}) {
		s.Signer = new(r.Signer)
	}
	if r.Trigger != nil {
		s.Trigger = new(storedCondition(r.Trigger))
	}
	return s
}

func storedCondition(c *client.Condition) order.Condition {
	op, _ := order.ParseOp(string(c.Op))
	probe := order.Probe{To: c.To, Data: c.Data, Word: c.Word, Append: (*order.Feed)(c.Append), ViewGas: c.ViewGas}
	return order.Condition{Probe: probe, Op: op, Signed: c.Signed && isOrdering(c.Op), Value: wordOf(c.Value), Enforced: c.Enforced}
}

// spec writes the fields that client.Request describes.
func (o *object) spec(s *order.Spec) {
	o.number("chain_id", s.ChainID)
	o.hex("to", s.Call.To[:])
	o.hex("data", s.Call.Data)
	o.amount("value", &s.Call.Value, false)
	o.number("revision", s.Revision)
	if s.GasLimit != 0 {
		o.number("gas_limit", s.GasLimit)
	}
	if !s.MaxFee.IsZero() {
		o.amount("max_fee", &s.MaxFee, false)
	}
	if s.MinBlock != 0 {
		o.number("min_block", s.MinBlock)
	}
	if s.SkipSimulate {
		o.raw("simulate", "false")
	}
	if s.Exclusive {
		o.raw("exclusive", "true")
	}
	if s.OCO != "" {
		o.text("oco", s.OCO)
	}
	if s.Priority != order.Normal {
		o.text("priority", s.Priority.String())
	}
	if s.Rearm != 0 || s.NoRearm {
		o.number("rearm", uint64(s.Rearm))
	}
	if s.Once {
		o.raw("once", "true")
	}
	if s.RetryReverts != 0 || s.Trigger != nil && !s.Once && !s.RetriesByDefault {
		o.number("retry_reverts", uint64(s.RetryReverts))
	}
	if s.Signer != nil { // appendOrder writes the address.
		o.raw("signer_named", "true")
	}
	o.feed(s.Append)
	if s.After != "" {
		o.text("after", s.After)
	}
	o.time("not_before", s.NotBefore)
	o.time("expires_at", s.ExpiresAt)
	if s.Trigger != nil {
		*o = o.name("trigger")
		o.condition(s.Trigger)
	}
	o.conditions("preconditions", s.Preconditions)
	o.conditions("postconditions", s.Postconditions)
}

func (o *object) conditions(name string, conditions []order.Condition) {
	if len(conditions) == 0 {
		return
	}
	o.raw(name, "[")
	for i := range conditions {
		*o = separate(*o, i)
		o.condition(&conditions[i])
	}
	*o = append(*o, ']')
}

func (o *object) condition(c *order.Condition) {
	o.open()
	o.hex("to", c.Probe.To[:])
	o.hex("data", c.Probe.Data)
	o.number("word", uint64(c.Probe.Word))
	o.text("op", c.Op.String())
	o.raw("signed", strconv.FormatBool(c.Signed))
	o.amount("value", &c.Value, c.Signed)
	o.feed(c.Probe.Append)
	if c.Probe.ViewGas != 0 {
		o.number("view_gas", uint64(c.Probe.ViewGas))
	}
	if c.Enforced {
		o.raw("enforced", "true")
	}
	o.close()
}

func (o *object) feed(f *order.Feed) {
	if f != nil {
		o.raw("append", "{")
		o.text("source", f.Source)
		o.text("id", f.ID)
		o.close()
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
