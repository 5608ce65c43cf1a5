package ledger

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A carrier gets an order of its own in the write that journals it, so its slot is sent, bumped, replaced and settled like any other.
// Each thing that happens to that slot is then passed on to its members. See journal/carriers-in-the-ledger.md.

// memberError is the refusal of a carrier for one of its members.
type memberError struct {
	error
	place int
}

var carrierStopped = &order.Failure{Reason: order.Cancelled, Detail: "a member of the carrier was stopped"}

// carry journals a carrier's original, with a try for each member, or else changes nothing.
func (l *Ledger) carry(c *chain, ln *lane, signed *wire.Signed, checked order.BlockRef, proven *proof) error {
	tx, manifest := &signed.Tx, signed.Tx.Manifest
	wellFormed := tx.Order == 0 && tx.Kind == order.Original && len(manifest.Members) > 0 && manifest.Guard != (common.Address{})
	if l.version < 6 || !wellFormed || l.version < contracts.OpenedFrom && manifest.Opened {
		return ErrOrder
	}
	spec := &order.Spec{Key: order.CarrierKey(signed.Hash), ChainID: c.ID, GasLimit: tx.Fees.Gas, MaxFee: manifest.MaxFee, SkipSimulate: true, Once: true}
	carrier := &order.Order{Spec: spec, Manifest: manifest, Signer: ln.ID.Signer, Nonce: tx.Nonce, Indexed: true, SignedIn: l.version}
	if err := l.admitSlot(c, ln, spec, tx); err != nil {
		return err
	}
	if err := l.admitCall(c, ln, carrier, tx, checked); err != nil {
		return err
	}
	members, b := l.members(carrier), boarding{next: ln.NextTicket, taken: make(map[string]bool, len(manifest.Members))}
	specs, seats := make([]*order.Spec, len(members)), make([]*order.Seat, len(members))
	var err error
	for place, o := range members {
		if seats[place], err = l.admitMember(c, ln, o, tx, place, checked, &b); err != nil {
			return memberError{err, place}
		}
		specs[place] = o.Spec
	}
	call := l.callOf(ln.ID, signed, specs, proven)
	reading, err := manifest.ReadingData(specs)
	if call == nil || err != nil {
		return ErrCall
	}
	spec.Call, spec.Priority = *call, mostUrgent(specs)
	carrier.State, carrier.Attempts = order.Sent, []order.Attempt{l.attemptOf(ln, signed, checked)}
	ln.NextTicket = b.next
	if !l.legallyWithin(&ln.Halts, func() { l.recordCarrier(ln, carrier, members, seats, reading) }) {
		return ErrIllegal
	}
	return nil
}

// boarding is what the earlier members of a carrier have taken.
type boarding struct {
	next order.Ticket
	// taken has their keys, and their groups, each after a slash.
	taken map[string]bool
}

// take reports whether an order is the carrier's first of its key and of each of its groups.
func (b *boarding) take(spec *order.Spec) bool {
	names := []string{spec.Key}
	for _, name := range Groups(spec) {
		names = append(names, "/"+name)
	}
	for _, name := range names {
		if b.taken[name] {
			return false
		}
		b.taken[name] = true
	}
	return true
}

// admitMember returns the seat of an order, which may be nil, in the carrier that tx makes.
func (l *Ledger) admitMember(c *chain, ln *lane, o *order.Order, tx *wire.Unsigned, place int, checked order.BlockRef, b *boarding) (*order.Seat, error) {
	manifest := tx.Manifest
	m := &manifest.Members[place]
	if o == nil || o.Spec.ChainID != c.ID || o.Spec.Revision != m.Revision || !l.mayStartTry(o) || o.Spec.Carriable(manifest.Guard) != nil {
		return nil, ErrOrder
	}
	item, follows, blockedBy := l.guardedItem(o, manifest.Guard)
	switch {
	case blockedBy != "" || item.Turn != m.Turn || !b.take(o.Spec):
		return nil, ErrGroup
	case m.Deadline != item.Deadline:
		return nil, ErrOrder
	case !b.givesTickets(o.Spec, item.Tickets, m.Tickets), l.version < secondTicketFrom && !m.Tickets.Second.IsZero():
		return nil, ErrTicket
	case o.Spec.GasLimit != 0 && m.Gas != o.Spec.GasLimit && !l.squeezed(manifest, o):
		return nil, ErrCall
	case m.Raise != 0 && (o.Spec.GasLimit != 0 || !manifest.Opened || m.Raise > m.Gas):
		return nil, ErrCall
	}
	seat := &order.Seat{Place: place, Members: len(manifest.Members), Guard: manifest.Guard, Tickets: m.Tickets, Gas: m.Gas, Follows: follows}
	if l.paysSkips(o) && !o.Spec.MaxFee.IsZero() {
		seat.PaysSkips, seat.Price = true, m.Price
	}
	if o.Spec.CountsOverhead {
		seat.Overhead = cmp.Or(m.Overhead, &order.Overhead{})
		if seat.Overhead.CostAt(tx.Fees.Cap, m.Gas).Gt(o.Unreserved()) {
			return nil, ErrFees
		}
	}
	fees := order.Fees{Gas: m.Gas, Cap: tx.Fees.Cap}
	return seat, l.admitCall(c, ln, o, &wire.Unsigned{Fees: fees}, checked)
}

func mostUrgent(specs []*order.Spec) order.Priority {
	for _, priority := range []order.Priority{order.Urgent, order.Normal} {
		if slices.ContainsFunc(specs, func(s *order.Spec) bool { return s.Priority == priority }) {
			return priority
		}
	}
	return order.Low
}

func (l *Ledger) recordCarrier(ln *lane, carrier *order.Order, members []*order.Order, seats []*order.Seat, reading []byte) {
	signed := carrier.Manifest
	carrier.Manifest = new(*signed)
	carrier.Manifest.Members, carrier.Manifest.Supplies = slices.Clone(signed.Members), nil
	carrier.Manifest.EnforcedGas, carrier.Manifest.EnforcedReading = 0, reading
	for place, o := range members {
		m := &carrier.Manifest.Members[place]
		m.Key, m.Last = o.Spec.Key, !o.MayTryAfterNoop()
		m.Later = findTry(o, (*order.Try).CountsAsNoop) >= 0
	}
	l.create(carrier)
	ln.ids = append(ln.ids, carrier.ID)
	ln.Next++
	attempts := order.WithoutSignatures(carrier.Attempts)
	for place, o := range members {
		seat := seats[place]
		seat.Carrier = carrier.ID
		l.takeTurn(l.update(o, func(o *order.Order) {
			o.State, o.Signer, o.Nonce, o.Attempts, o.SignedIn = order.Sent, carrier.Signer, carrier.Nonce, attempts, l.version
			o.Seat, o.Ticket, o.Appended = seat, seat.Tickets.Own, signed.Bytes(o.Spec.Append)
		}))
	}
}

// members returns a carrier's orders, by their places.
func (l *Ledger) members(carrier *order.Order) []*order.Order {
	members := make([]*order.Order, 0, len(carrier.Manifest.Members))
	for run := range slices.Chunk(carrier.Manifest.Members, prefetch.Run) {
		ids := make([]order.ID, 0, prefetch.Run)
		for i := range run {
			ids = append(ids, run[i].Order)
		}
		l.fetch(ids)
		for _, id := range ids {
			members = append(members, l.order(id))
		}
	}
	return members
}

// showAttempts passes a carrier's new attempt on.
func (l *Ledger) showAttempts(carrier *order.Order) {
	attempts := order.WithoutSignatures(carrier.Attempts)
	for _, o := range l.members(carrier) {
		if isOpenIn(o, carrier.ID) || endedIn(o, carrier) {
			l.changeTry(o, carrier, func(try *order.Try) { try.Attempts = attempts })
		}
	}
}

// includeCarrier sets what the canonical chain did with a carrier's slot, which is nil once a reorg undoes it.
func (l *Ledger) includeCarrier(ln *lane, carrier *order.Order, in *order.Inclusion, receipt *wire.Receipt) {
	members := l.members(carrier)
	parts := make([]order.Inclusion, len(members))
	if in != nil {
		parts = splitInclusion(in, withMeanings(receipt, carrier, members), billsOf(carrier, receipt), len(members))
		l.spellReadings(parts, receipt)
		in = new(*in)
		in.Unshared = l.capShares(parts, members, carrier.ID)
	}
	// Only the reorg of a final block lets a try run that has lapsed.
	concerns := func(place int) bool {
		return takesPart(members[place], carrier.ID) || parts[place].Outcome == order.CallSucceeded
	}
	for place := range parts {
		if !concerns(place) {
			unshare(in, &parts[place])
		}
	}
	l.includeOwner(ln, carrier, in)
	for place, o := range members {
		if !concerns(place) {
			continue
		}
		if endedIn(o, carrier) {
			l.noteUndone(o, minedAs(&order.Try{Inclusion: parts[place]}))
			continue
		}
		if l.version < sumsTriesFrom {
			l.includeTry6(o, carrier, parts[place])
		} else {
			l.includeTry(o, carrier, place, parts[place])
		}
	}
}

// includeTry sets what the chain did with a try, unless its order has ended by it. Only the reorg of a final block has news of one that is closed.
func (l *Ledger) includeTry(o, carrier *order.Order, place int, part order.Inclusion) {
	if o.Forgotten != nil && !shows(o, carrier.ID) && tryIn(o, carrier.ID) < 0 {
		o = l.recallTry(o, carrier, place)
	}
	var revised *order.Terms
	if i := tryIn(o, carrier.ID); i >= 0 && !o.Tries[i].Open {
		void := l.standIn(o, &o.Tries[i])
		if !mayReopen(o, &o.Tries[i]) {
			l.noteUndone(void, minedAs(&order.Try{Inclusion: part}))
			return
		}
		if void.Spec.Revision != o.NewestSpec().Revision {
			revised = void.Terms()
		}
	}
	l.changeTry(o, carrier, func(try *order.Try) {
		try.Inclusion, try.Open = part, true
		if lapsed(try) {
			reseat(try).Lapsed = false
		}
		if revised != nil {
			try.Terms, reseat(try).GivenUp = revised, true
		}
	})
}

// closeMembers takes a carrier whose slot is final.
func (l *Ledger) closeMembers(carrier *order.Order) {
	for _, stale := range l.members(carrier) {
		o := l.order(stale.ID) // An earlier member's end may have stopped it.
		switch i := tryIn(o, carrier.ID); {
		case endedIn(o, carrier) && l.version < sumsTriesFrom:
			l.endAgain(l.keepConfirmed(o))
		case endedIn(o, carrier):
			l.endByAllTries(o)
		case l.version >= sumsTriesFrom && i >= 0 && !o.Tries[i].Open && (o.Tries[i].Undone || hasRun(&o.Tries[i])):
			o = l.markUndone6(o, i)
			l.endByAllTries(l.standIn(o, &o.Tries[i]))
		default:
			l.closeTry(o, carrier, func(try *order.Try) { try.Open = false })
		}
	}
}

// closeTry edits an order's try in a carrier that can no longer run it, unless that is closed already.
func (l *Ledger) closeTry(o, carrier *order.Order, edit func(*order.Try)) {
	if isOpenIn(o, carrier.ID) {
		l.changeTry(o, carrier, edit)
	} else {
		l.report(o, o) // Its groups may have waited for the slot.
	}
	l.lookUp(o.Spec.Key)
}

// endedIn reports whether an order has ended by its try in a carrier. Only the reorg of a final block has news of that.
func endedIn(o, carrier *order.Order) bool {
	return o.Ended() && shows(o, carrier.ID)
}

// maxStuckTries is how many unmined tries an order may have given up. A call that no miner takes so holds up only two lanes at a time.
const maxStuckTries = 1

// leaveCarriers lets the members of unmined carriers go on in others.
func (l *Ledger) leaveCarriers(ids []order.ID) {
	for _, id := range ids {
		carrier := l.order(id)
		if carrier == nil || !carrier.IsCarrier() || carrier.Inclusion != nil || l.Recovering() {
			continue
		}
		for _, o := range l.members(carrier) {
			if l.mayLeave(o, carrier) {
				l.changeTry(o, carrier, func(try *order.Try) { reseat(try).GivenUp = true })
			}
		}
	}
}

// MayLeave reports whether any member of an unmined carrier would go on without it.
func (l *Ledger) MayLeave(carrier *order.Order) bool {
	return slices.ContainsFunc(carrier.Manifest.Members, func(m order.Member) bool {
		e := l.orders.byID.get(m.Order)
		return e != nil && l.mayLeave(e.order, carrier)
	})
}

func (l *Ledger) mayLeave(o, carrier *order.Order) bool {
	stuck := countTries(o, func(t *order.Try) bool { return t.Open && minedAs(t) == nil })
	return waitsFor(o, carrier) && o.Failure == nil && o.MayTryAfterNoop() && stuck < maxStuckTries && l.affordsToLeave(o)
}

func waitsFor(o, carrier *order.Order) bool {
	return o.State == order.Sent && shows(o, carrier.ID)
}

// squeezedFrom is the version from which a member that rides alone may get less than its gas_limit, so that its carrier fits max_gas.
const squeezedFrom = 7

func (l *Ledger) squeezed(manifest *order.Manifest, o *order.Order) bool {
	return l.version >= squeezedFrom && len(manifest.Members) == 1 && manifest.Members[0].Gas < o.Spec.GasLimit
}
