package api

import (
	"bytes"
	"math"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	orderShape = shape{required: 3, names: []string{
		"key", "chain_id", "to", "data", "value", "preconditions", "gas_limit", "max_fee", "exclusive",
		"expires_at", "min_block", "simulate", "not_before", "trigger", "oco", "revision",
	}}
	conditionShape = shape{required: 3, names: []string{"to", "op", "value", "data", "signed", "word"}}
	batchShape     = shape{required: 1, names: []string{"orders"}}
	prefixShape    = shape{required: 1, names: []string{"prefix"}}
	settingsShape  = shape{names: []string{"mode", "fee_ceiling", "noop_fee_ceiling", "settings_version"}}
)

// parseOrder returns equal specs for orders that mean the same. It applies only rules that never
// change, since an order that was once accepted must parse for ever.
func parseOrder(body []byte) (*order.Spec, *client.Problem) {
	spec := new(order.Spec)
	return spec, decode(body, func(d *decoder) { d.spec(spec) })
}

// parseBatch returns an entry for each order, already refused if the order is malformed.
func parseBatch(body []byte) (entries []*entry, refusal *client.Problem) {
	refusal = decode(body, func(d *decoder) {
		d.object(&batchShape, func(string) {
			d.array(maxBatch, func(int) {
				outer, e := d.refusal, &entry{spec: new(order.Spec)}
				d.refusal, d.at = nil, place{}
				d.spec(e.spec)
				e.refusal, d.refusal = d.refusal, outer
				entries = append(entries, e)
			})
		})
	})
	return entries, refusal
}

func (d *decoder) spec(s *order.Spec) {
	d.object(&orderShape, func(name string) { d.specField(s, name) })
	if order.Tag(s.Key) == "" {
		const needsTag = "needs a key with a tag, such as {account-17}stop-42"
		if s.Exclusive {
			d.blame("exclusive", client.CodeInvalidField, needsTag)
		}
		if s.OCO != "" {
			d.blame("oco", client.CodeInvalidField, needsTag)
		}
	}
	if s.NotBefore != 0 && s.ExpiresAt == 0 {
		d.blame("expires_at", client.CodeMissingField, "is required with not_before, so that an outage cannot fire the order long after its time")
	} else if s.NotBefore != 0 && s.ExpiresAt <= s.NotBefore {
		d.blame("expires_at", client.CodeInvalidField, "must be later than not_before")
	}
	if s.GasLimit != 0 && s.GasLimit < intrinsicGas(s.Call.Data) {
		d.blame("gas_limit", client.CodeInvalidField, "is below the %d gas that any transaction with this data needs", intrinsicGas(s.Call.Data))
	}
}

func (d *decoder) specField(s *order.Spec, name string) {
	switch name {
	case "key":
		s.Key = d.name(keyFault)
	case "chain_id":
		s.ChainID = d.count(1, math.MaxUint64)
	case "to":
		s.Call.To = d.address()
	case "data":
		s.Call.Data = d.data(maxCalldata)
	case "value":
		s.Call.Value = d.amount()
	case "preconditions":
		d.array(maxPreconditions, func(i int) {
			if i == 0 {
				s.Preconditions = make([]order.Condition, 0, 2) // Most orders have one or two.
			}
			s.Preconditions = append(s.Preconditions, d.condition(place{parent: name, listed: true, index: i}))
		})
	case "trigger":
		s.Trigger = new(d.condition(place{parent: name}))
	case "gas_limit":
		s.GasLimit = d.count(params.TxGas, math.MaxUint64)
	case "max_fee":
		if s.MaxFee = d.amount(); s.MaxFee.IsZero() {
			d.invalid("0 would pay for nothing; leave it out to apply only the chain's ceiling")
		}
	case "exclusive":
		s.Exclusive = d.boolean()
	case "simulate":
		s.SkipSimulate = !d.boolean()
	case "min_block":
		s.MinBlock = d.count(0, math.MaxInt64)
	case "revision":
		s.Revision = d.count(0, math.MaxUint64)
	case "oco":
		s.OCO = d.name(nameFault)
	case "not_before":
		s.NotBefore = d.time()
	case "expires_at":
		s.ExpiresAt = d.time()
	}
}

// intrinsicGas is the least that every chain charges. Some charge more, which only a node can tell.
func intrinsicGas(data []byte) uint64 {
	zeros := uint64(bytes.Count(data, []byte{0}))
	return params.TxGas + zeros*params.TxDataZeroGas + (uint64(len(data))-zeros)*params.TxDataNonZeroGasEIP2028
}

func (d *decoder) condition(at place) (c order.Condition) {
	var negative, signedGiven bool
	d.at = at
	d.object(&conditionShape, func(name string) {
		switch name {
		case "to":
			c.Probe.To = d.address()
		case "data":
			c.Probe.Data = d.data(maxProbeData)
		case "word":
			c.Probe.Word = uint32(d.count(0, maxWord))
		case "op":
			var known bool
			if c.Op, known = order.ParseOp(string(d.text())); !known {
				d.invalid("must be one of eq, ne, lt, lte, gt, gte")
			}
		case "signed":
			c.Signed, signedGiven = d.boolean(), true
		case "value":
			c.Value, negative = d.integer(true)
		}
	})
	if negative {
		c.Value.Neg(&c.Value)
	}
	equality := c.Op == order.Eq || c.Op == order.Ne
	c.Signed = c.Signed && !equality
	switch {
	case !equality && !signedGiven:
		d.blame("signed", client.CodeMissingField, "is required with %s: true if the word is an int, false if it is a uint", c.Op)
	case negative && !equality && !c.Signed:
		d.blame("value", client.CodeInvalidField, "is negative, but signed is false")
	case (negative || c.Signed) && negative != (c.Value.Sign() < 0):
		d.blame("value", client.CodeInvalidField, "is outside the range of a signed word, -2^255 to 2^255-1")
	}
	d.at = place{}
	return c
}

func parsePrefix(body []byte) (prefix string, refusal *client.Problem) {
	refusal = decode(body, func(d *decoder) {
		// An unset variable in a script must not cancel every order of every trader.
		d.object(&prefixShape, func(string) { prefix = d.name(nameFault) })
	})
	return prefix, refusal
}

func parseSettings(body []byte) (change settingsChange, refusal *client.Problem) {
	refusal = decode(body, func(d *decoder) {
		d.object(&settingsShape, func(name string) {
			switch name {
			case "mode":
				var known bool
				if change.Mode, known = order.ParseMode(string(d.text())); !known {
					d.invalid("must be active, draining or paused")
				}
			case "fee_ceiling":
				change.CallCeiling = new(d.count(0, math.MaxUint64))
			case "noop_fee_ceiling":
				change.NoopCeiling = new(d.count(0, math.MaxUint64))
			case "settings_version":
				var ok bool
				if change.seen, ok = parseVersion(string(d.text())); !ok {
					d.invalid("must be the text that the lane or chain shows")
				}
			}
		})
	})
	if refusal == nil && change.Configure == (wire.Configure{}) {
		refusal = problem(client.CodeMissingField, "give at least one of mode, fee_ceiling and noop_fee_ceiling")
	}
	return change, refusal
}
