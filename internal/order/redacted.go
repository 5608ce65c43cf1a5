package order

import (
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// Redacted is an order without its signatures, for anyone but its lane's holder. Every reply carries its
// orders as this type, and only Redact makes one, so no reply can give out a signature by omission.
// The zero Redacted is no order.
type Redacted struct{ order *Order }

// Redact blanks the signatures in a copy of an order, as far as it is Seconded. One that is nil or unsigned needs no copy.
func Redact(o *Order) Redacted {
	if o == nil || !o.HasSlot() && len(o.Tries) == 0 {
		return Redacted{o}
	}
	o = o.Seconded()
	blanked := *o
	blanked.Attempts, blanked.Tries = WithoutSignatures(o.Attempts), slices.Clone(o.Tries)
	for i := range blanked.Tries {
		blanked.Tries[i].Attempts = WithoutSignatures(o.Tries[i].Attempts)
	}
	return Redacted{&blanked}
}

// WithoutSignatures returns a copy of attempts that cannot be sent.
func WithoutSignatures(attempts []Attempt) []Attempt {
	attempts = slices.Clone(attempts)
	for i := range attempts {
		clear(attempts[i].Signature[:])
	}
	return attempts
}

// Order returns the order, or nil.
func (r Redacted) Order() *Order { return r.order }

// MarshalMsg implements msgp.Marshaler.
func (r Redacted) MarshalMsg(b []byte) ([]byte, error) {
	if r.order == nil {
		return msgp.AppendNil(b), nil
	}
	return r.order.MarshalMsg(b)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (r *Redacted) UnmarshalMsg(b []byte) ([]byte, error) {
	r.order = nil
	if msgp.IsNil(b) {
		return msgp.ReadNilBytes(b)
	}
	r.order = new(Order)
	return r.order.UnmarshalMsg(b)
}

// Msgsize implements msgp.Sizer.
func (r Redacted) Msgsize() int {
	if r.order == nil {
		return msgp.NilSize
	}
	return r.order.Msgsize()
}
