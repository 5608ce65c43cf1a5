package order

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/tinylib/msgp/msgp"
)

// Ended reports whether the order is confirmed or failed.
func (o *Order) Ended() bool { return o.State >= Confirmed }

// Reached reports whether the order has come as far as a state, or ended.
func (o *Order) Reached(state State) bool { return o.Seconded().State >= state || o.Ended() }

// HasSlot reports whether the order has a current try. One that has none may have had earlier ones.
func (o *Order) HasSlot() bool { return len(o.Attempts) > 0 }

// Slot returns the slot of an order that has one.
func (o *Order) Slot() Slot { return Slot{Lane: LaneID{o.Spec.ChainID, o.Signer}, Nonce: o.Nonce} }

// Newest returns the last attempt of an order that has a slot.
func (o *Order) Newest() *Attempt { return &o.Attempts[len(o.Attempts)-1] }

// DearestCall returns the attempt with the highest cap that is not a no-op, or nil.
func (o *Order) DearestCall() (call *Attempt) {
	for i := range o.Attempts {
		if a := &o.Attempts[i]; a.Kind != Noop && (call == nil || a.Fees.Cap > call.Fees.Cap) {
			call = a
		}
	}
	return call
}

// ReplacementCeiling returns the cap that a no-op may always offer to replace a call with this one.
func ReplacementCeiling(callCap uint64) uint64 { return callCap + min(callCap/4, ^callCap) }

// CancelledInAdvance reports whether the key was cancelled before any order was saved under it.
func (o *Order) CancelledInAdvance() bool { return o.Spec.IsTombstone() }

// Tombstone returns the spec that bars a key which was cancelled in advance. It is stored as one without a chain.
func Tombstone(key string) *Spec { return &Spec{Key: key} }

// IsTombstone reports whether the spec only bars its key.
func (s *Spec) IsTombstone() bool { return s.ChainID == 0 }

// NeedsVersion returns the oldest version that can hold the spec, and a field that earlier ones lack.
func (s *Spec) NeedsVersion() (version uint8, field string) {
	switch {
	case s.Enforces():
		return 8, "enforced"
	case len(s.Postconditions) > 0:
		return 6, "postconditions"
	case s.HasView():
		return 6, "view_gas"
	case s.Once:
		return 6, "once"
	case s.RetryReverts != 0:
		return 6, "retry_reverts"
	case s.Guarded, s.Updated != nil:
		return 6, "guarded"
	case s.Priority != Normal:
		return 4, "priority"
	case s.Rearm != 0:
		return 4, "rearm"
	case s.Signer != nil:
		return 4, "signer"
	case s.After != "":
		return 4, "after"
	case s.Fetches():
		return 4, "append"
	}
	return 0, ""
}

// Plain returns a copy of the spec that every version can hold.
func (s *Spec) Plain() *Spec {
	plain := *s
	plain.Priority, plain.Rearm, plain.Signer, plain.Append, plain.After = Normal, 0, nil, nil, ""
	plain.Once, plain.NoRearm, plain.RetryReverts, plain.Postconditions = false, false, 0, nil
	plain.Guarded, plain.Updated, plain.RetriesByDefault, plain.CountsOverhead = false, nil, false, false
	plain.Preconditions = slices.Clone(s.Preconditions)
	for i := range plain.Preconditions {
		plain.Preconditions[i].Probe.Append, plain.Preconditions[i].Probe.ViewGas, plain.Preconditions[i].Enforced = nil, 0, false
	}
	if s.Trigger != nil {
		plain.Trigger = new(*s.Trigger)
		plain.Trigger.Probe.Append, plain.Trigger.Probe.ViewGas, plain.Trigger.Enforced = nil, 0, false
	}
	return &plain
}

// Allows reports whether an address may send the order.
func (s *Spec) Allows(signer common.Address) bool { return s.Signer == nil || *s.Signer == signer }

// ExpiredAt reports whether the call may no longer be signed at time now.
func (o *Order) ExpiredAt(now Time) bool { return o.Deadline != 0 && now > o.Deadline }

// Expiry is the failure of an order whose time has run out.
func (o *Order) Expiry() *Failure {
	unsigned := "not signed before its expiry"
	if o.TriesBefore() > 0 {
		unsigned = "its last try was given up, and no other was signed before its expiry"
	}
	switch {
	case o.HasSlot() && o.Failure != nil:
		return &Failure{Reason: Expired, Detail: "not mined before its expiry: " + cmp.Or(o.Failure.Detail, string(o.Failure.Reason))}
	case o.HasSlot():
		return &Failure{Reason: Expired, Detail: "not mined before its expiry"}
	case o.Dependency.Waits():
		return &Failure{Reason: Expired, Detail: unsigned + ": it was waiting for " + o.Spec.After}
	case o.LastCheck != nil:
		return &Failure{Reason: Expired, Detail: unsigned + ": " + o.LastCheck.Failure.Detail}
	}
	return &Failure{Reason: Expired, Detail: unsigned}
}

// Failure is that of a call which was mined and reverted.
func (in *Inclusion) Failure() *Failure {
	return &Failure{Reason: Reverted, Detail: in.Revert, RevertData: in.RevertData}
}

// Equal reports whether two specs say the same. It overlooks NoRearm: before version 6 that was not saved, and an order from then
// must still equal its own replay. It also overlooks Guarded, Updated and CountsOverhead, which no client writes.
func (s *Spec) Equal(t *Spec) bool {
	if s.NoRearm != t.NoRearm || s.Guarded != t.Guarded || s.Updated != t.Updated || s.CountsOverhead != t.CountsOverhead {
		t = new(*t)
		t.NoRearm, t.Guarded, t.Updated, t.CountsOverhead = s.NoRearm, s.Guarded, s.Updated, s.CountsOverhead
	}
	a, _ := s.MarshalMsg(nil) // Encoding to memory cannot fail.
	b, _ := t.MarshalMsg(nil)
	return bytes.Equal(a, b)
}

// Equal reports whether two calls do the same.
func (c Call) Equal(d Call) bool {
	return c.To == d.To && c.Value == d.Value && bytes.Equal(c.Data, d.Data)
}

// Read returns the probe's word of a call's result, if the result is long enough to have it.
func (p Probe) Read(result []byte) (word uint256.Int, ok bool) {
	start := int(p.Word) * common.HashLength
	if len(result) < start+common.HashLength {
		return word, false
	}
	word.SetBytes32(result[start:])
	return word, true
}

// Digest names the probe. The log holds these names, so that of an older probe must not change when Probe gains a field.
func (p Probe) Digest() common.Hash {
	var room [192]byte // Most fit, and so need no allocation.
	encoded := msgp.AppendBytes(msgp.AppendArrayHeader(room[:0], 3), p.To[:])
	encoded = msgp.AppendUint32(msgp.AppendBytes(encoded, p.Data), p.Word)
	if p.Append != nil {
		encoded = msgp.AppendString(msgp.AppendString(encoded, p.Append.Source), p.Append.ID)
	}
	if p.ViewGas != 0 {
		encoded = msgp.AppendUint32(encoded, p.ViewGas)
	}
	return sha256.Sum256(encoded)
}

// Holds reports whether the condition is true of word.
func (c *Condition) Holds(word *uint256.Int) bool {
	sign := Compare(word, &c.Value, c.Signed)
	switch c.Op {
	case Eq:
		return sign == 0
	case Ne:
		return sign != 0
	case Lt:
		return sign < 0
	case Lte:
		return sign <= 0
	case Gt:
		return sign > 0
	case Gte:
		return sign >= 0
	}
	return false
}

// Compare orders two words, read as two's complement if signed.
func Compare(a, b *uint256.Int, signed bool) int {
	if signed && (a.Sign() < 0) != (b.Sign() < 0) {
		return cmp.Compare(a.Sign(), b.Sign())
	}
	return a.Cmp(b)
}

// Decimal writes a word in base ten, read as two's complement if signed.
func Decimal(word *uint256.Int, signed bool) string {
	if signed && word.Sign() < 0 {
		return "-" + new(uint256.Int).Neg(word).Dec()
	}
	return word.Dec()
}

// Lower returns the stricter of two sets of ceilings.
func (c Ceilings) Lower(d Ceilings) Ceilings {
	lower := func(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
	return Ceilings{Call: lower(c.Call, d.Call), Noop: lower(c.Noop, d.Noop)}
}

// ModeOn returns the mode that a lane must obey on its chain.
func (l *Lane) ModeOn(c *Chain) Mode {
	if l.Halt != "" || c.Halt != "" {
		return Paused
	}
	return max(l.Mode, c.Mode)
}

// Unmined returns how many slots wait for a block.
func (l *Lane) Unmined() int { return int(l.Next - min(l.Mined, l.Next)) }

// WholeChain names a chain itself, for its follower's lease or its settings. It is stored as a lane without a signer.
func WholeChain(chainID uint64) LaneID { return LaneID{ChainID: chainID} }

// IsWholeChain reports whether the ID names a chain, and not one of its lanes.
func (l LaneID) IsWholeChain() bool { return l == WholeChain(l.ChainID) }

// Compare orders lanes by chain, then signer.
func (l LaneID) Compare(m LaneID) int {
	return cmp.Or(cmp.Compare(l.ChainID, m.ChainID), l.Signer.Cmp(m.Signer))
}

// FillsFence reports whether the order is no client's, and only holds a no-op of a recovery's fence.
func (o *Order) FillsFence() bool { return o.HasSlot() && o.Attempts[0].Kind == Noop }

// Ours reports whether there is an inclusion, and it names a transaction that counts as the order's.
func (in *Inclusion) Ours() bool {
	return in != nil && in.Outcome != TakenByOutsideTx && in.Hash != (common.Hash{})
}
