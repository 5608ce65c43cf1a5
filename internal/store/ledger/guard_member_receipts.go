package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// lacksRecords reports whether a block has a carrier that succeeded, and whose receipt does not say what became of each member.
// No guess is safe, so the block is not followed. If endpoints agree on it, the chain halts too.
func (l *Ledger) lacksRecords(c *chain, b *wire.Block, uses []use) bool {
	for _, u := range uses {
		if members := l.membersRun(u); members == 0 || tellsOfAll(u.receipt.Members, members) {
			continue
		}
		if !b.Tentative {
			c.Halts.prove(cause{Kind: recordsLacking, Hash: u.receipt.Hash})
		}
		return true
	}
	return false
}

// membersRun counts the members of a mined transaction, if it is a carrier of ours that has not reverted.
func (l *Ledger) membersRun(u use) int {
	if u.receipt.Reverted || u.attempt != nil && u.attempt.Kind == order.Noop {
		return 0
	}
	o, tx := l.inSlot(u.lane, u.nonce), u.receipt.Tx
	switch {
	case o != nil && o.IsCarrier() && (u.attempt != nil || o.Call().Digest() == tx.Call):
		return len(o.Manifest.Members)
	case u.attempt != nil:
		return 0
	}
	if name := l.openMark(u.lane, tx); name != nil && *name == order.CarrierName {
		return len(tx.Members)
	}
	return 0
}

func tellsOfAll(records []wire.MemberReceipt, members int) bool {
	stopped := len(records) > 0 && records[len(records)-1].Record.Outcome == contracts.NotReached
	return len(records) == members || len(records) < members && stopped
}

// withMeanings returns a receipt in which no member's own conditions are blamed for a second ticket that was unused.
func withMeanings(receipt *wire.Receipt, carrier *order.Order, members []*order.Order) *wire.Receipt {
	meant := receipt
	for place, o := range members[:min(len(members), len(receipt.Members))] {
		if carrier.Manifest.Members[place].Tickets.Second.IsZero() {
			continue
		}
		if meant == receipt {
			meant = new(*receipt)
			meant.Members = slices.Clone(receipt.Members)
		}
		record := &meant.Members[place].Record
		record.Outcome = termsIn(o, carrier.ID).Meaning(record.Outcome, record.Condition)
	}
	return meant
}

// termsIn returns the revision of an order that a carrier holds.
func termsIn(o *order.Order, carrier order.ID) *order.Spec {
	if i := tryIn(o, carrier); i >= 0 {
		return termsOf(o, &o.Tries[i])
	}
	return o.Spec
}

// splitInclusion returns what a block did with each member of a carrier. A member's share of the fee follows the gas that it used,
// its part of its updates', and an equal part of the rest. The shares add up to the wei.
func splitInclusion(whole *order.Inclusion, receipt *wire.Receipt, bills []wire.UpdateBill, members int) []order.Inclusion {
	parts, own := make([]order.Inclusion, members), uint64(0)
	for place := range parts {
		parts[place] = memberInclusion(whole, receipt.Members, place)
	}
	gas := shareUpdates(parts, receipt.Updates, bills)
	for _, used := range gas {
		own += used
	}
	// Refunds can leave the receipt with less gas than its members used, and a member with none.
	common := max((whole.GasUsed-min(own, whole.GasUsed))/uint64(members), 1)
	all, soFar := uint256.NewInt(own+common*uint64(members)), uint64(0)
	var shared, upToHere uint256.Int
	for place := range parts {
		soFar += gas[place] + common
		upToHere.MulDivOverflow(&whole.Fee, uint256.NewInt(soFar), all)
		parts[place].Fee.Sub(&upToHere, &shared)
		shared = upToHere
	}
	return parts
}

func memberInclusion(whole *order.Inclusion, records []wire.MemberReceipt, place int) order.Inclusion {
	part := order.Inclusion{Block: whole.Block, Hash: whole.Hash, Outcome: whole.Outcome, Unmarked: whole.Unmarked}
	if whole.Outcome != order.CallSucceeded && whole.Outcome != order.CallReverted {
		return part
	}
	receipt := wire.MemberReceipt{Record: order.Record{Outcome: contracts.NotReached}}
	if whole.Outcome == order.CallSucceeded && place < len(records) {
		receipt = records[place]
	}
	part.Record, part.GasUsed = new(receipt.Record), receipt.GasUsed
	switch {
	case whole.Outcome == order.CallReverted:
		part.Outcome, part.Revert = order.Skipped, "its whole carrier reverted"
	case receipt.Record.Outcome == contracts.Reverted:
		part.Outcome, part.Revert = order.CallReverted, receipt.Revert
		if len(receipt.Data) < contracts.MaxCopy { // A part would not decode.
			part.RevertData = receipt.Data
		}
	case receipt.Record.Outcome != contracts.Succeeded:
		part.Outcome, part.Revert = order.Skipped, whySkipped(&receipt)
	}
	return part
}

// refunded returns the value of a successful carrier that none of its calls and updates has kept, or nil. It takes any order.
func (l *Ledger) refunded(carrier *order.Order, whole *order.Inclusion, receipt *wire.Receipt) *uint256.Int {
	if l.version < 7 || !carrier.IsCarrier() || carrier.Spec.Call.Value.IsZero() {
		return nil
	}
	left, members := new(carrier.Spec.Call.Value), l.members(carrier)
	for place, part := range splitInclusion(whole, receipt, billsOf(carrier, receipt), len(members)) {
		left = order.Less(left, part.ValueSpent(termsIn(members[place], carrier.ID).Call.Value))
		if part.UpdateFee != nil {
			left = order.Less(left, part.UpdateFee)
		}
	}
	if left.IsZero() {
		return nil
	}
	return left
}

// capShares cuts each member's share to its max_fee. It returns the excess, or nil.
func (l *Ledger) capShares(parts []order.Inclusion, members []*order.Order, carrier order.ID) *uint256.Int {
	var excess uint256.Int
	for place, o := range members {
		if i := tryIn(o, carrier); i >= 0 {
			o = new(*o)
			o.Spec = termsOf(o, &o.Tries[i])
		}
		if o.Spec.MaxFee.IsZero() {
			continue
		}
		if most, share := l.mostToPay(o, &parts[place], place), &parts[place].Fee; share.Gt(&most) {
			excess.Add(&excess, share).Sub(&excess, &most)
			*share = most
		}
	}
	if excess.IsZero() {
		return nil
	}
	return &excess
}

var skips = map[contracts.Outcome]order.Failure{
	contracts.NotReached:          {Reason: order.Delayed, Detail: "its carrier ran out of gas before it"},
	contracts.NoCode:              {Reason: order.SimulationReverted, Detail: "its call is to an address without code"},
	contracts.Refused:             {Reason: order.Policy, Detail: "the guard refused it"},
	contracts.TicketUsed:          {Reason: order.Delayed, Detail: "its ticket was used, as by another of its tries"},
	contracts.SetWon:              {Reason: order.Superseded, Detail: "another order of its oco set had run"},
	contracts.PrerequisiteUnmet:   {Reason: order.Delayed, Detail: "after a reorg, its carrier was mined where the order that it follows had not run"},
	contracts.TimePassed:          {Reason: order.Delayed, Detail: "its carrier was mined too late"},
	contracts.UpdateFailed:        {Reason: order.PreconditionFailed, Detail: "its source's update failed"},
	contracts.ConditionFalse:      {Reason: order.PreconditionFailed, Detail: "its trigger or a precondition was false in its block"},
	contracts.ConditionUnread:     {Reason: order.PreconditionFailed, Detail: "its trigger or a precondition could not be read in its block"},
	contracts.PostconditionFalse:  {Reason: order.PreconditionFailed, Detail: "a postcondition was false, so its call was undone"},
	contracts.PostconditionUnread: {Reason: order.PreconditionFailed, Detail: "a postcondition could not be read, so its call was undone"},
}

// spellsReadingsFrom is the version from which a skip gives its reading in decimal too, as an order gives its threshold.
const spellsReadingsFrom = 8

func (l *Ledger) spellReadings(parts []order.Inclusion, receipt *wire.Receipt) {
	for place := range parts {
		r := parts[place].Record
		if l.version < spellsReadingsFrom || r == nil || r.Outcome != contracts.ConditionFalse && r.Outcome != contracts.PostconditionFalse {
			continue
		}
		word := new(uint256.Int).SetBytes([]byte(receipt.Members[place].Data))
		if parts[place].Revert += ", which is " + order.Decimal(word, true); word.Sign() < 0 {
			parts[place].Revert += " if signed"
		}
	}
}

func whySkipped(receipt *wire.MemberReceipt) string {
	switch outcome := receipt.Record.Outcome; {
	case outcome == contracts.ConditionFalse || outcome == contracts.PostconditionFalse:
		return fmt.Sprintf("%s: it read %s", skips[outcome].Detail, new(uint256.Int).SetBytes([]byte(receipt.Data)).Hex())
	case receipt.Revert != "":
		return skips[outcome].Detail + ": " + receipt.Revert
	default:
		return skips[outcome].Detail
	}
}

// callFailure is that of a call which reverted or was skipped.
func callFailure(in *order.Inclusion) *order.Failure {
	if in.Outcome == order.Skipped {
		return skipFailure(in)
	}
	return in.Failure()
}

func skipFailure(in *order.Inclusion) *order.Failure {
	return &order.Failure{Reason: cmp.Or(skips[in.Record.Outcome].Reason, order.Delayed), Detail: in.Revert}
}

// noteLostMembers takes a carrier that a lost history signed. Each member is a lost call, since even a skip is a try.
func (l *Ledger) noteLostMembers(c *chain, carrier *Outside, receipt *wire.Receipt) {
	calls := receipt.Tx.Members
	if receipt.Reverted || len(receipt.Members) < len(calls) {
		l.noteUnnamedFees()
	}
	if receipt.Reverted || len(calls) == 0 {
		return
	}
	parts := splitInclusion(&carrier.Inclusion, receipt, receipt.Tx.Updates, len(calls))
	l.spellReadings(parts, receipt)
	for place, in := range parts {
		if place >= len(receipt.Members) || l.version < sumsTriesFrom && !isLostCall6(&in, place) { // Only its record has its mark.
			continue
		}
		if name, ours := l.MarkSecret().Open(&receipt.Members[place].Mark, carrier.Slot, calls[place]); ours {
			tx := Outside{Slot: carrier.Slot, Inclusion: in, To: carrier.To, Call: calls[place], Start: receipt.Tx.Starts[place], MinedAt: carrier.MinedAt}
			l.noteLostCall(c, lostCall{Name: name, Tx: tx, Behind: place > 0 && l.version >= sumsTriesFrom})
		}
	}
}
