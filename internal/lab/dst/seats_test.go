package dst

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// This is what the checker knows of carriers from their bytes and from the chains. It outlasts any loss of history,
// since a miner may have kept whatever was signed.

// carriages holds every carrier that was ever journaled.
type carriages struct {
	carriers map[order.Slot][]*carrierRecord
	// ticketOwners names the key or the oco set that each ticket has served.
	ticketOwners map[carried.Ticket]string
	// groupSeats holds the seats of each oco set and exclusive tag.
	groupSeats map[string][]*seat
	// byHash finds the signature of an attempt, which a member shows without it.
	byHash map[common.Hash][65]byte
}

func newCarriages() carriages {
	return carriages{map[order.Slot][]*carrierRecord{}, map[carried.Ticket]string{}, map[string][]*seat{}, map[common.Hash][65]byte{}}
}

type carrierRecord struct {
	*carried.Carrier
	chain    *modelChain
	slot     order.Slot
	call     order.Call
	original *signature
	seats    []*seat
	// bytesOf has what it appends for each feed that its members name.
	bytesOf map[order.Feed]string
}

// seat is one try of a key, in a carrier.
type seat struct {
	*carried.Member
	carrier *carrierRecord
	place   int
	spec    *order.Spec
	// wasBarred means that its order should at some time not have run, for a reason that the guard could not know.
	wasBarred bool
}

var noTicket carried.Ticket

// receiptIn returns the carrier's receipt in a block or its ancestors, or nil.
func (c *carrierRecord) receiptIn(b *block) *receipt {
	if mined := b.receipt(c.slot.Lane.Signer, c.slot.Nonce); mined != nil && mined.call.Equal(c.call) {
		return mined
	}
	return nil
}

// outcomeIn returns what the guard did with the member, in a block or its ancestors.
func (s *seat) outcomeIn(b *block) carried.Outcome {
	if mined := s.carrier.receiptIn(b); mined != nil && !mined.reverted {
		return mined.served[s.place].Outcome
	}
	return carried.None
}

func (s *seat) ranIn(b *block) bool { return s.outcomeIn(b) == carried.Succeeded }

// voidIn reports whether the member has taken no effect by a block, and can take none after it.
func (s *seat) voidIn(b *block) bool {
	slot := s.carrier.slot
	return !s.ranIn(b) && (b.nonces[keyOf(slot.Lane.Signer)] > slot.Nonce || b.Time > s.Until || b.tickets[s.Ticket] || b.tickets[s.Set])
}

func (s *seat) void() bool { return slices.ContainsFunc(s.carrier.chain.finals(), s.voidIn) }

// carrierOf returns the record of the carrier with this original, or nil.
func (k *checker) carrierOf(slot order.Slot, original *order.Attempt) *carrierRecord {
	for _, c := range k.carriers[slot] {
		if c.original == k.w.signatureAt(original.Signature[:]) {
			return c
		}
	}
	return nil
}

// noteCarrier reads a carrier that has just been journaled.
func (k *checker) noteCarrier(o *order.Order) {
	decoded, err := carried.Decode(o.Spec.Call.Data)
	require(err == nil && len(decoded.Members) > 0 && o.Spec.Call.To == guard, "%s is no carrier to the guard", o.Spec.Key)
	require(decoded.Opened == (o.SignedIn >= 8), "%s of version %d has the wrong layout", o.Spec.Key, o.SignedIn)
	c := &carrierRecord{
		Carrier: decoded, chain: k.w.chain(o.Spec.ChainID), slot: o.Slot(), call: o.Spec.Call,
		original: k.w.signatureAt(o.Attempts[0].Signature[:]), seats: make([]*seat, len(decoded.Members)), bytesOf: map[order.Feed]string{},
	}
	k.carriers[c.slot] = append(k.carriers[c.slot], c)
	k.w.counts["carriers"]++
	k.w.counts["carriers' members"] += len(c.seats)
}

// takeSeat holds a new member's bytes against its order, and against every other try that can still run.
func (k *checker) takeSeat(r *record, c *carrierRecord, place int) *seat {
	if s := c.seats[place]; s != nil { // A disk held the write before it was committed, and then again.
		require(k.rollbacks > 0 && s.spec.Equal(r.order().Spec), "%s takes the seat of %s", r.key, s.spec.Key)
		return s
	}
	s := &seat{Member: &c.Members[place], carrier: c, place: place, spec: r.order().Spec}
	require(k.version < 8 || !r.barred(), "%s is carried again, though it should not run", r.key)
	s.auditBytes()
	s.auditSources()
	require(s.second() == noTicket || s.spec.After != "" && k.ticketOwners[s.second()] == s.spec.After, "%s needs a ticket that is not its prerequisite's", r.key)
	k.claimTicket(s.Ticket, r.key)
	for _, other := range r.seats {
		excluded := other.carrier.chain == c.chain && other.Ticket == s.Ticket
		require(excluded || other.void(), "%s is carried while its try at %v can run on another ticket", r.key, other.carrier.slot)
		if !other.void() {
			k.w.counts["tries beside an open one"]++
		}
	}
	if s.spec.OCO != "" {
		set := setOf(s.spec)
		k.claimTicket(s.Set, "the set "+set)
		for _, other := range k.groupSeats[set] {
			require(other.carrier.chain == c.chain && other.Set == s.Set || other.void(), "%s is carried while %s of its oco set can run on another ticket", r.key, other.spec.Key)
		}
		k.groupSeats[set] = append(k.groupSeats[set], s)
	}
	c.seats[place], r.seats = s, append(r.seats, s)
	return s
}

func (k *checker) claimTicket(ticket carried.Ticket, owner string) {
	k.ticketOwners[ticket] = cmp.Or(k.ticketOwners[ticket], owner)
	require(ticket != noTicket && k.ticketOwners[ticket] == owner, "ticket %x serves %s and %s", ticket, k.ticketOwners[ticket], owner)
}

func conditionsOf(spec *order.Spec) []order.Condition {
	if spec.Trigger == nil {
		return spec.Preconditions
	}
	return append([]order.Condition{*spec.Trigger}, spec.Preconditions...)
}

// auditBytes requires the guard to be told just what the client wrote.
func (s *seat) auditBytes() {
	spec, slot := s.spec, s.carrier.slot
	same := func(sent carried.Condition, c order.Condition) bool {
		return sent.To == c.Probe.To && stem(sent.Data) == string(c.Probe.Data) && sent.Word == uint64(c.Probe.Word) && sent.Op() == c.Op.String() &&
			sent.Signed == c.Signed && sent.Bound == c.Value.Bytes32() && (c.Probe.ViewGas == 0 || sent.Gas == uint64(c.Probe.ViewGas))
	}
	require(makes(spec, s.call()), "%s is carried with another call", spec.Key)
	own, _ := s.Split(guard)
	require(slices.EqualFunc(own, carriedConditions(spec), same) && slices.EqualFunc(s.Postconditions, spec.Postconditions, same), "%s is carried with other conditions", spec.Key)
	require(spec.ExpiresAt == 0 || s.Until <= uint64(spec.ExpiresAt.Std().Unix()), "%s is carried past its expiry", spec.Key)
	require(spec.GasLimit == 0 || s.Call.Gas == spec.GasLimit, "%s has a gas_limit of %d, and is carried with %d", spec.Key, spec.GasLimit, s.Call.Gas)
	require(spec.OCO != "" || s.Set == noTicket, "%s is carried in a set", spec.Key)
	require(spec.Signer == nil, "%s names its signer, and is carried", spec.Key)
	require(bytes.Equal(s.Mark[:], markOf(slot, s.call(), nameOf(spec))), "%s is carried with another's mark", spec.Key)
}

func (s *seat) second() carried.Ticket {
	_, second := s.Split(guard)
	return second
}

// meaningOf returns what a client must be told of a record. A second ticket is none of its own conditions.
func (s *seat) meaningOf(record carried.Record) carried.Outcome {
	if own, _ := s.Split(guard); record.Outcome == carried.ConditionFalse && record.Index == uint64(len(own)) {
		return carried.PrerequisiteUnmet
	}
	return record.Outcome
}

func (s *seat) call() order.Call { return callOf(&s.Call) }

func callOf(c *carried.Call) (call order.Call) {
	call.To, call.Data = c.To, c.Data
	call.Value.SetBytes(c.Value[:])
	return call
}

// auditNoSeatLeft requires that no carrier has run a key or can, when something is done or said that rests on that.
func (k *checker) auditNoSeatLeft(r *record, seats []*seat, deed string) {
	for _, s := range seats {
		require(s.void() || k.unknownYet(s), "%s %s while the carrier at %v can run %s, or has", r.key, deed, s.carrier.slot, s.spec.Key)
	}
}

// unknownYet reports whether the stores have lost a seat, and not yet recovered. Until then only its effects are judged.
func (k *checker) unknownYet(s *seat) bool { return k.lost[s.carrier.original] && k.doubting() }

// auditMembers holds each member that a block of any branch has run to the terms of its order.
func (c *modelChain) auditMembers(b *block) {
	for _, mined := range b.receipts {
		k := c.w.ownerOf(mined.from).checker
		for place, s := range mined.served {
			k.w.counts["members mined: "+s.Outcome.String()]++
			if s.Outcome != carried.Succeeded {
				continue
			}
			candidates := k.carriers[order.Slot{Lane: c.laneOf(keyOf(mined.from)), Nonce: mined.nonce}]
			carrier := candidates[slices.IndexFunc(candidates, func(carrier *carrierRecord) bool { return carrier.call.Equal(mined.call) })]
			k.auditTrade(carrier.seats[place], b, s.met)
		}
	}
}

func (k *checker) auditTrade(s *seat, b *block, met market) {
	spec, c := s.spec, s.carrier.chain
	isFalse := func(condition order.Condition) bool { return !met.satisfies(&condition) }
	require(!slices.ContainsFunc(conditionsOf(spec), isFalse), "%s trades on a false condition in block %d", spec.Key, b.Number)
	require(met.leavesTrue(spec), "%s leaves a postcondition false in block %d", spec.Key, b.Number)
	if slices.ContainsFunc(k.w.chains, (*modelChain).finalReorged) {
		return
	}
	ranToo := func(other *seat) bool {
		return other.carrier.chain == c && (other.carrier.slot != s.carrier.slot || other.place != s.place) && other.ranIn(b)
	}
	require(!slices.ContainsFunc(k.record(spec.Key).seats, ranToo), "%s runs twice on the branch of block %d", spec.Key, b.Number)
	require(spec.OCO == "" || !slices.ContainsFunc(k.groupSeats[setOf(spec)], ranToo), "%s runs against its oco set in block %d", spec.Key, b.Number)
	if s.second() != noTicket || spec.After != "" && s.Prerequisite != noTicket && !spec.Exclusive {
		ran := slices.ContainsFunc(k.record(spec.After).seats, func(p *seat) bool { return p.carrier.chain == c && p.ranIn(b) })
		require(ran, "%s runs in block %d without %s", spec.Key, b.Number, spec.After)
	}
}

// seatIn returns the key's seat in a transaction, or nil.
func (r *record) seatIn(tx *transaction) *seat {
	for _, s := range r.seats {
		if s.carrier.call.Equal(tx.call) {
			return s
		}
	}
	return nil
}

// narrow returns a receipt as it would be if the key's call had been made alone, if it is that of a carrier that made the call,
// or skipped its only try.
func (r *record) narrow(mined *receipt) *receipt {
	if mined == nil || mined.served == nil {
		return mined
	}
	s := r.seatIn(mined.transaction)
	if s == nil || !mined.served[s.place].Outcome.Called() && !s.spec.Once {
		return mined
	}
	alone := *mined.transaction
	alone.call = s.call()
	return &receipt{transaction: &alone, block: mined.block, reverted: mined.served[s.place].Outcome != carried.Succeeded}
}

// signedAs is signedFor, but gives a key's own spec for a carrier that holds it.
func (k *checker) signedAs(key string, hash common.Hash) *order.Spec {
	spec := k.signedFor(hash)
	if spec == nil {
		return nil
	}
	if s := k.record(key).seatIn(k.w.chain(spec.ChainID).transactions[hash]); s != nil {
		return s.spec
	}
	return spec
}
