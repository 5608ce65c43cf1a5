package resolver

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// lastSecond ends the year 9999, which is the last that the API can show.
const lastSecond = 253_402_300_799

// Answer is what is owed for a subject.
type Answer struct {
	// Spec is nil if nothing is. It has only what a resolver gives, and has not met the rules for a client's order.
	Spec    *order.Spec
	Version uint256.Int
	// Intent, unless zero, stands for the terms that do not move by themselves.
	Intent uint256.Int
}

// Answer decodes a reply. Its error says why nothing is known of the subject.
func (r Reply) Answer() (Answer, error) {
	switch {
	case r.Outcome == OutOfGas:
		return Answer{}, errors.New("the resolver used all of its gas or nearly, or tried to change state")
	case r.Outcome == TooLong:
		return Answer{}, fmt.Errorf("the resolver returned more than %d bytes", MaxAnswer)
	case r.Outcome == Reverted && chain.RevertReason([]byte(r.Data)) == "":
		return Answer{}, errors.New("the resolver reverted with no reason, as one does that lacks resolve(bytes) or cannot decode the subject")
	case r.Outcome == Reverted:
		return Answer{}, errors.New("the resolver reverted: " + chain.RevertReason([]byte(r.Data)))
	case r.Data == "":
		return Answer{}, errors.New("the resolver returned no data, as an address with no code does")
	}
	d := decoder{data: r.Data}
	top := d.tuple(3)
	owed, version := top.flag("owed"), top.word("version")
	spec, intent := top.order(owed)
	if d.end != len(d.data) {
		d.refuse("the answer", "has bytes after its end")
	}
	switch {
	case d.err != nil:
		return Answer{}, fmt.Errorf("the resolver's answer is not as Watch.sol defines it: %w", d.err)
	case !owed:
		return Answer{}, nil
	}
	return Answer{spec, version, intent}, nil
}

// order reads one that is not owed for its layout alone, since its resolver may have left it half filled.
func (t *tuple) order(owed bool) (_ *order.Spec, intent uint256.Int) {
	in, s := t.tuple("order", 12), &order.Spec{}
	s.Call = order.Call{To: in.address("order.to"), Data: in.bytes("order.data"), Value: in.word("order.value")}
	s.GasLimit, s.MaxFee = in.number("order.gasLimit", math.MaxUint64), in.word("order.maxFee")
	s.Priority = order.Priority(in.number("order.priority", order.Priorities-1))
	if trigger := in.condition("order.trigger"); trigger.Op != 0 {
		s.Trigger = &trigger
	} else if owed && (trigger.Probe.To != [20]byte{} || trigger.Probe.Data != nil) {
		in.refuse("order.trigger", "has a call and no op") // Without its trigger, the order would go at once.
	}
	for list := in.list("order.preconditions"); list.more(); {
		c := list.condition("order.preconditions")
		if owed && c.Op == 0 {
			in.refuse("order.preconditions", "has one with no op")
		}
		s.Preconditions = append(s.Preconditions, c)
	}
	s.NotBefore, s.ExpiresAt, s.Append = in.time("order.notBefore", owed), in.time("order.expiresAt", owed), in.feed("order.append")
	return s, in.word("order.intent")
}

func (t *tuple) condition(name string) (c order.Condition) {
	in := t.tuple(name, 9)
	c.Probe = order.Probe{To: in.address(name), Data: in.bytes(name), Word: uint32(in.number(name, math.MaxUint16))}
	c.Op = order.Op(in.number(name, uint64(order.Gte)))
	c.Signed, c.Value = in.flag(name) && c.Op != order.Eq && c.Op != order.Ne, in.word(name)
	c.Probe.ViewGas = uint32(in.number(name, math.MaxUint32))
	c.Enforced, c.Probe.Append = in.flag(name), in.feed(name)
	return c
}

func (t *tuple) feed(name string) *order.Feed {
	in := t.tuple(name, 2)
	if feed := (order.Feed{Source: string(in.bytes(name)), ID: string(in.bytes(name))}); feed != (order.Feed{}) {
		return &feed
	}
	return nil
}

func (t *tuple) time(name string, owed bool) order.Time {
	if !owed {
		t.number(name, math.MaxUint64)
		return 0
	}
	return order.TimeOf(time.Unix(int64(t.number(name, lastSecond)), 0))
}
