package order

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// A carrier is one transaction to a guard. The ledger keeps it as an order of its own, which has the slot, so lanes treat it
// like any call. Each member is a try of a client's order, which shows that slot as its own.

// CarrierName is what the mark of a carrier's transaction says. Its members have marks of their own.
var CarrierName = Name{Revision: 1}

// carrierPrefix has a slash, as no client's key does, and then no successor's number.
const carrierPrefix = "carrier/0x"

// CarrierKey returns the key of the carrier whose original has a hash.
func CarrierKey(original common.Hash) string { return carrierPrefix + common.Bytes2Hex(original[:]) }

// IsCarrierKey reports whether a key has that form.
func IsCarrierKey(key string) bool { return strings.HasPrefix(key, carrierPrefix) }

// IsCarrier reports whether the order is a carrier, and so no client's.
func (o *Order) IsCarrier() bool { return o.Manifest != nil }

// IsMember reports whether the order's current try is in a carrier.
func (o *Order) IsMember() bool { return o.Seat != nil }

// OwnsSlot reports whether the order has a slot that carries its own call or no-op. Whatever counts transactions asks this.
func (o *Order) OwnsSlot() bool { return o.HasSlot() && !o.IsMember() }

// HasOpenTry reports whether an earlier try is in a carrier whose slot is not final.
func (o *Order) HasOpenTry() bool {
	for i := range o.Tries {
		if o.Tries[i].Open {
			return true
		}
	}
	return false
}

// RanInVain reports whether the call was made, and so paid for, and then reverted or was undone by a postcondition.
func (in *Inclusion) RanInVain() bool {
	undone := in.Record != nil && (in.Record.Outcome == contracts.PostconditionFalse || in.Record.Outcome == contracts.PostconditionUnread)
	return undone || in.Outcome == CallReverted
}

// RunsFirst reports whether nothing of its transaction comes before a try's call, so that a revert is its own. A plain try's seat is nil.
func (s *Seat) RunsFirst() bool { return s == nil || s.Place == 0 }

// IsZero reports whether there is no ticket.
func (t Ticket) IsZero() bool { return t == Ticket{} }

// Next returns the ticket after this one.
func (t Ticket) Next() Ticket {
	if t.Number == math.MaxUint32 {
		return Ticket{Series: t.Series + 1}
	}
	return Ticket{Series: t.Series, Number: t.Number + 1}
}

// GiveTickets gives one to each member and each oco set that has none, from next on. It returns the first that is left.
// specs are the members', in their order.
func (m *Manifest) GiveTickets(specs []*Spec, next Ticket) Ticket {
	for i := range m.Members {
		tickets := &m.Members[i].Tickets
		if tickets.Own.IsZero() {
			tickets.Own, next = next, next.Next()
		}
		if tickets.Set.IsZero() && specs[i].OCO != "" {
			tickets.Set, next = next, next.Next()
		}
	}
	return next
}

// Carriable returns why no carrier to a guard can hold the order, or nil.
func (s *Spec) Carriable(guard common.Address) error {
	switch {
	case s.Call.To == guard:
		return errors.New("its call is addressed to the guard")
	case s.Signer != nil:
		return errors.New("it names a signer")
	}
	return nil
}

// usedGas is ample for the guard's view of a ticket, which reads one storage slot.
const usedGas = 30_000

// Meaning returns what a member's record says. The condition after the client's own is that on Tickets.Second.
func (s *Spec) Meaning(outcome contracts.Outcome, condition int) contracts.Outcome {
	own := len(s.Preconditions)
	if s.Trigger != nil {
		own++
	}
	if outcome == contracts.ConditionFalse && s.Place(condition, false) == own {
		return contracts.PrerequisiteUnmet
	}
	return outcome
}

// Carrier returns what the guard is sent in a slot. specs are the members', in their order.
func (m *Manifest) Carrier(specs []*Spec, secret *MarkSecret, slot Slot) (*contracts.Carrier, error) {
	carrier := &contracts.Carrier{Opened: m.Opened, Reserve: m.Reserve, Members: make([]contracts.Member, len(m.Members))}
	for i, spec := range specs {
		needs, err := m.addUpdates(carrier, spec)
		if err = cmp.Or(spec.Carriable(m.Guard), err); err != nil {
			return nil, fmt.Errorf("%s: %w", spec.Key, err)
		}
		tickets, member, appended := m.Members[i].Tickets, &carrier.Members[i], m.Bytes(spec.Append)
		*member = contracts.Member{
			Mark:   contracts.Mark(secret.MemberMark(spec, slot, appended)),
			Ticket: contracts.Ticket(tickets.Own), Set: contracts.Ticket(tickets.Set), Prerequisite: contracts.Ticket(tickets.Prerequisite),
			Until: m.Until, Needs: needs,
			Call:  contracts.Call{To: spec.Call.To, Gas: m.Members[i].Gas, Data: spec.Call.Data, Tail: appended},
			Value: spec.Call.Value,
		}
		if deadline := cmp.Or(spec.ExpiresAt, m.Members[i].Deadline); deadline != 0 {
			member.Until = min(m.Until, uint64(max(deadline.Std().Unix(), 0)))
		}
		if spec.Trigger != nil {
			member.Conditions = m.appendViews(make([]contracts.Condition, 0, 1+len(spec.Preconditions)), *spec.Trigger)
		}
		member.Conditions = m.appendViews(member.Conditions, spec.Preconditions...)
		if !tickets.Second.IsZero() { // It comes last, so that the client's conditions keep their places.
			used := contracts.Call{To: m.Guard, Gas: usedGas, Data: contracts.Used(contracts.Ticket(tickets.Second))}
			member.Conditions = append(member.Conditions, contracts.Condition{Call: used, Accepts: contracts.Greater})
		}
		member.Postconditions = m.appendViews(nil, spec.Postconditions...)
	}
	return carrier, nil
}

// Call is Carrier as a transaction makes it.
func (m *Manifest) Call(specs []*Spec, secret *MarkSecret, slot Slot) (Call, error) {
	carrier, err := m.Carrier(specs, secret, slot)
	if err != nil {
		return Call{}, err
	}
	data, err := carrier.Encode()
	return Call{To: m.Guard, Value: carrier.Value(), Data: data}, err
}

var accepted = map[Op]contracts.Accepts{
	Eq: contracts.Equal, Ne: contracts.Less | contracts.Greater,
	Lt: contracts.Less, Lte: contracts.Less | contracts.Equal,
	Gt: contracts.Greater, Gte: contracts.Greater | contracts.Equal,
}

// appendViews leaves out the conditions that the venue enforces.
func (m *Manifest) appendViews(views []contracts.Condition, conditions ...Condition) []contracts.Condition {
	views = slices.Grow(views, len(conditions))
	for i := range conditions {
		if c := &conditions[i]; !c.Enforced {
			views = append(views, m.view(c, m.ViewGas))
		}
	}
	return views
}

// view returns a condition as the guard reads it, with an allowance for the case that it states none.
func (m *Manifest) view(c *Condition, allowance uint32) contracts.Condition {
	view := contracts.Condition{
		Call: contracts.Call{To: c.Probe.To, Gas: uint64(cmp.Or(c.Probe.ViewGas, allowance)), Data: c.Probe.Data, Tail: m.Bytes(c.Probe.Append)},
		Word: c.Probe.Word, Accepts: accepted[c.Op], Bound: c.Value,
	}
	if c.Signed {
		view.Accepts |= contracts.Signed
	}
	return view
}

// MemberMark returns the mark of an order's try in the carrier that has a slot. It is the one that a plain call would have there.
func (s *MarkSecret) MemberMark(spec *Spec, slot Slot, appended []byte) Mark {
	return s.Seal(s.Name(spec), slot, spec.Call.Extended(appended).Digest())
}
