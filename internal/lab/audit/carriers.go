package audit

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// A lane's journal holds a carrier as one call at one nonce, so every rule for a lane applies to it as it stands.
// This file holds each carrier, as the chain had it, against all that its members show of it.

// carrier is a call of a guard's carry.
type carrier struct {
	*carried.Carrier
	guard common.Address
}

// carrierIn returns nil for any other transaction.
func carrierIn(tx *history.Tx) *carrier {
	if !carried.IsCarrier(tx.Data()) {
		return nil
	}
	decoded, err := carried.Decode(bytes.Clone(tx.Data()))
	if err != nil {
		return nil
	}
	return &carrier{decoded, tx.To}
}

// recordsIn returns what a guard has logged of a carrier's members, or of its updates.
func recordsIn(r *history.Receipt, ofUpdates bool) (records []carried.Record) {
	if !carried.IsCarrier(r.Data()) {
		return nil
	}
	for _, log := range r.Logs {
		if log.Address != r.To || len(log.Topics) > 0 {
			continue
		}
		if record, err := carried.DecodeRecord(bytes.Clone(log.Data)); err == nil && record.OfUpdate == ofUpdates {
			records = append(records, record)
		}
	}
	return records
}

// isCarrier reports whether a key is a carrier's.
func (s *story) isCarrier() bool { return strings.HasPrefix(s.key, "carrier/0x") && len(s.slots) > 0 }

// booking is what one try shows of its carrier.
type booking struct {
	key string
	*view
	// limited means that the order has a max_fee, and stopped that it gives cause for the carrier's no-op.
	limited, stopped bool
}

type slotID struct {
	lane  Lane
	nonce uint64
}

// ticketID is one bit of one guard.
type ticketID struct {
	chainID uint64
	guard   common.Address
	ticket  carried.Ticket
}

// book hands a member to the checks of its carrier and of its tickets.
func (j *judge) book(s *story) {
	slot := slotID{s.last.lane(), s.last.Nonce}
	j.bookings[slot] = append(j.bookings[slot], booking{s.key, s.last, s.spec.MaxFee != common.Hash{}, j.explainsNoop(s)})
	m := s.member()
	if m == nil {
		return
	}
	j.claimTicket(ticketID{s.chain.ID, s.last.Seat.Guard, m.Ticket}, s.key)
	if m.Set != (carried.Ticket{}) {
		j.claimTicket(ticketID{s.chain.ID, s.last.Seat.Guard, m.Set}, "the oco set "+s.spec.OCO+" of "+tagOf(s.key))
	}
}

func (j *judge) claimTicket(id ticketID, owner string) {
	if former, taken := j.tickets[id]; taken && former != owner {
		j.violate(sharedTicket, owner, "its ticket %x on chain %d also serves %s", id.ticket, id.chainID, former)
	}
	j.tickets[id] = owner
}

// checkTickets checks that no ticket serves keys of two judges.
func (j *judge) checkTickets() {
	for _, other := range j.keyJudges {
		for id, owner := range other.tickets {
			j.claimTicket(id, owner)
		}
	}
}

// checkCarriers takes a lane's journal.
func (j *judge) checkCarriers(lane Lane, journal map[uint64]claim) {
	booked := map[uint64][]booking{}
	for _, other := range j.keyJudges {
		for slot, bookings := range other.bookings {
			if slot.lane == lane {
				booked[slot.nonce] = append(booked[slot.nonce], bookings...)
			}
		}
	}
	for nonce, bookings := range booked {
		for _, b := range bookings {
			c, place := journal[nonce], int(b.Seat.Place)
			if len(c.members) != int(b.Seat.Size) || place >= len(c.members) || c.members[place] != b.key || !samePrefix(c.attempts, b.Attempts) {
				j.violate(journalChanged, b.key, "it shows place %d in a carrier at %s, which that lane's journal does not", place, b.slot())
			}
		}
	}
	for nonce, c := range journal {
		j.checkCarrier(lane, c, booked[nonce])
	}
}

func (j *judge) checkCarrier(lane Lane, c claim, bookings []booking) {
	chain := j.chains[lane.ChainID]
	var sent *carrier
	for _, seen := range chain.lanes[lane.Signer].sent[c.nonce] {
		if c.has(seen.hash) {
			sent = cmp.Or(sent, seen.carrier)
		}
		held := 0
		if seen.carrier != nil {
			held = len(seen.carrier.Members)
		}
		if !seen.noop && held != len(c.members) && c.has(seen.hash) {
			j.violate(wrongCall, slotName(lane, c.nonce), "%s carries %d members, and the journal shows %d", seen.hash, held, len(c.members))
		}
	}
	if len(c.members) == 0 {
		return
	}
	if sent != nil {
		j.checkUpdates(slotName(lane, c.nonce), sent)
	}
	j.Carriers++
	j.Members += len(c.members)
	if len(bookings) < len(c.members) {
		j.checkStowaways(lane, c, bookings)
		return
	}
	j.checkCarriersNoop(lane, c, bookings)
	var shares uint64
	for _, b := range bookings {
		shares += b.Seat.Share
	}
	settled := !slices.ContainsFunc(bookings, func(b booking) bool { return !b.State.ended() })
	limited := slices.ContainsFunc(bookings, func(b booking) bool { return b.limited })
	lapsed := slices.ContainsFunc(bookings, booking.lapsed)
	if lapsed || limited && c.ended {
		shares, settled = shares+c.unshared, settled && c.ended
	}
	restUnknown := limited && !c.ended
	if r, mined := chain.receipt(lane.Signer, c.nonce); mined && settled && c.has(r.hash) && (shares > r.paid || shares < r.paid && !restUnknown) {
		j.violate(wrongShares, slotName(lane, c.nonce), "its members' shares add up to %d wei, and it paid %d", shares, r.paid)
	}
	if r, mined := chain.receipt(lane.Signer, c.nonce); mined && settled && c.has(r.hash) && sent != nil {
		j.checkUpdateFees(slotName(lane, c.nonce), sent, r.updates, bookings, c.updateFee)
	}
}

// explainsNoop reports whether a try's carrier has a no-op for which the try gives cause. Its order was stopped,
// or the carrier met the trouble that a plain call's no-op needs.
func (j *judge) explainsNoop(s *story) bool {
	i := slices.IndexFunc(s.last.Attempts, func(a attempt) bool { return a.Kind == noop })
	if i < 0 {
		return false
	}
	at, whole := s.last.Attempts[i].SignedAt, cmp.Or(s.whole, s)
	stopped := whole.last.State == failed && !slices.Contains(carriersTroubles, whole.last.Reason) || j.cancelAsked(whole) || s.deadline() <= at+j.slack(at)
	tooLarge := j.inSight(s, at, func(b block) bool { return b.gasLimit < s.gas() })
	replaced := slices.ContainsFunc(whole.replies, func(e *entry) bool {
		return e.Spec != nil && e.Spec.Revision > s.spec.Revision && (succeeded(e.Status) || e.unknown()) && e.Start <= at+j.slack(at)
	})
	return stopped || replaced || j.barredByAnotherTry(s, at+j.slack(at)) || tooLarge || s.last.Reason == "fenced" || j.forbidden(s, s.sentAt, at) || j.objectToGivingUp(s) == ""
}

func (j *judge) checkCarriersNoop(lane Lane, c claim, bookings []booking) {
	hasNoop := slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.Kind == noop })
	shown := !slices.ContainsFunc(bookings, func(b booking) bool { return len(b.Attempts) < len(c.attempts) })
	if hasNoop && shown && !slices.ContainsFunc(bookings, func(b booking) bool { return b.stopped }) {
		j.violate(falseReason, slotName(lane, c.nonce), "its carrier got a no-op, though it was not stuck, and none of its members was stopped")
	}
}

// checkStowaways takes a carrier of which some members do not show their tries. Each must be another client's, or have too many to list.
func (j *judge) checkStowaways(lane Lane, c claim, bookings []booking) {
	for _, key := range c.members {
		shows := slices.ContainsFunc(bookings, func(b booking) bool { return b.key == key })
		if !shows && !j.Setup.Used && !slices.ContainsFunc(j.keyJudges, func(other *judge) bool { return other.forgetful[key] }) {
			j.violate(secondSlot, key, "it is in the carrier at %s, which is none of its tries", slotName(lane, c.nonce))
		}
	}
}

func (c *claim) has(hash common.Hash) bool {
	return slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.Hash == hash })
}
