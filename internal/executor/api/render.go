package api

import (
	"cmp"
	"encoding/hex"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// object is a JSON object being appended to a buffer. Orders and events are written by hand, since the
// JSON library would add over 1% to an order's whole cost: see journal/api-schema.md. The tests
// hold the result to client.Order and to the OpenAPI file.
type object []byte

func (o *object) open()  { *o = append(*o, '{') }
func (o *object) close() { *o = append(*o, '}') }

func (o *object) name(name string) []byte {
	b := *o
	if b[len(b)-1] != '{' {
		b = append(b, ',')
	}
	return append(append(append(b, '"'), name...), '"', ':')
}

func (o *object) raw(name, json string)        { *o = append(o.name(name), json...) }
func (o *object) number(name string, n uint64) { *o = strconv.AppendUint(o.name(name), n, 10) }

func (o *object) text(name, text string) {
	*o, _ = jsontext.AppendQuote(o.name(name), text) // Bad UTF-8, as in a contract's revert reason, is replaced.
}

func (o *object) hex(name string, data []byte) {
	*o = append(hex.AppendEncode(append(o.name(name), `"0x`...), data), '"')
}

func (o *object) amount(name string, n *uint256.Int, signed bool) {
	if !n.IsUint64() {
		o.text(name, order.Decimal(n, signed))
		return
	}
	*o = append(strconv.AppendUint(append(o.name(name), '"'), n.Uint64(), 10), '"')
}

func (o *object) time(name string, t order.Time) {
	if t != 0 {
		*o = append(t.Std().AppendFormat(append(o.name(name), '"'), time.RFC3339Nano), '"')
	}
}

// separate appends the comma that precedes an array's element.
func separate(b []byte, index int) []byte {
	if index > 0 {
		return append(b, ',')
	}
	return b
}

func appendOrder(b []byte, saved *order.Order) []byte {
	o := object(b)
	o.open()
	o.text("key", saved.Spec.Key)
	o.text("state", cmp.Or(saved.Void, saved).State.String())
	switch {
	case saved.Failure == nil || saved.State == order.Confirmed:
	case saved.State == order.Failed && saved.Void == nil:
		o.failure("failure", saved.Failure)
		o.close()
	default:
		o.failure("stopping", saved.Failure)
		o.close()
	}
	if whole := saved.Void; whole != nil && whole.State == order.Failed {
		o.failure("failure", whole.Failure)
		o.close()
	}
	if saved.CancelledInAdvance() {
		o.raw("unknown_key", "true")
	}
	if saved.Successor != "" {
		o.text("successor", saved.Successor)
	}
	if check := saved.LastCheck; check != nil {
		o.failure("last_check", &check.Failure)
		o.number("block_number", check.Block)
		o.time("at", check.At)
		o.close()
	}
	if r := saved.Rehearsal; r != nil && r.PassedIn != 0 {
		o.raw("would_have_gone", "{")
		o.time("at", r.PassedAt)
		o.number("block_number", r.Block)
		o.close()
	}
	if saved.Failure == nil && saved.Hold != 0 && saved.Hold != order.Wanted {
		o.raw("held", "true")
	}
	if saved.Amends != nil && saved.Amends.Undone || saved.HasUndoneTry() {
		o.raw("undone", "true")
	}
	if saved.Dependency == order.OutOfTurn {
		o.raw("out_of_turn", "true")
	}
	if adoption := saved.Adoption; adoption != nil {
		o.text("adopted_by", adoption.By)
		o.slot(saved, adoption.Slot)
	} else if saved.HasSlot() {
		o.slot(saved, saved.Slot())
	} else if named := saved.Spec.Signer; named != nil {
		o.hex("signer", named[:])
	}
	if saved.SubmittedBy != "" {
		o.text("submitted_by", saved.SubmittedBy)
	}
	if saved.CancelledBy != "" {
		o.text("cancelled_by", saved.CancelledBy)
	}
	if len(saved.Appended) > 0 && saved.Adoption == nil { // An adopted transaction is not the one that had these bytes.
		o.hex("appended", saved.Appended)
	}
	o.time("accepted_at", saved.AcceptedAt)
	o.time("deadline", saved.Deadline)
	o.time("ended_at", cmp.Or(saved.Void, saved).EndedAt)
	switch {
	case saved.Void != nil && saved.Spec != saved.Void.Spec: // A revision has replaced its call.
		o.number("chain_id", saved.Spec.ChainID)
		o.number("revision", saved.Spec.Revision)
	case saved.Shrunk != nil:
		o.shrunk(saved)
	case saved.Adoption != nil && saved.Adoption.Bare:
		o.number("chain_id", saved.Spec.ChainID)
		if saved.Adoption.Marked {
			o.number("revision", saved.Spec.Revision)
		}
	case !saved.CancelledInAdvance():
		o.spec(saved.Spec)
	}
	o.story(saved)
	o.tries(saved)
	if saved.FeeIncomplete {
		o.raw("fee_incomplete", "true")
	}
	if saved.Void != nil {
		o.raw("void", "true")
	}
	o.guarded(saved)
	o.attempts(saved.Attempts)
	o.close()
	return o
}

func (o *object) tries(saved *order.Order) {
	if paid := saved.PaidBefore(); !saved.Inclusion.Ours() && (len(saved.Tries) > 0 || !paid.IsZero()) { // Otherwise slot has counted it in.
		o.amount("fee_paid", new(paid), false)
	}
	if len(saved.Tries) == 0 {
		return
	}
	o.raw("tries", "[")
	for i := range saved.Tries {
		try := &saved.Tries[i]
		*o = separate(*o, i)
		o.open()
		o.failure("failure", &try.Failure)
		o.close()
		o.number("revision", try.Revision)
		o.number("chain_id", try.Slot.Lane.ChainID)
		o.hex("signer", try.Slot.Lane.Signer[:])
		o.number("nonce", uint64(try.Slot.Nonce))
		if len(try.Appended) > 0 {
			o.hex("appended", try.Appended)
		}
		if try.Inclusion.Ours() {
			o.mined(&try.Inclusion, nil)
		}
		o.time("ended_at", try.EndedAt)
		if try.Undone {
			o.raw("undone", "true")
		}
		if try.Open {
			o.raw("open", "true")
		}
		o.seat(try.Seat)
		o.attempts(try.Attempts)
		o.close()
	}
	*o = append(*o, ']')
}

func (o *object) attempts(attempts []order.Attempt) {
	o.raw("attempts", "[")
	for i := range attempts {
		*o = separate(*o, i)
		o.attempt(&attempts[i])
	}
	*o = append(*o, ']')
}

// appendPlace adds a place in the queue, if there is one, to the order with which b ends.
func appendPlace(b []byte, place *wire.Place, now time.Time) []byte {
	if place == nil {
		return b
	}
	shown := client.Place{Ahead: uint64(place.Ahead), WaitingFor: string(place.WaitingFor)}
	if !place.Untimed && (place.WaitingFor == wire.ForRoom || place.WaitingFor == wire.ForCheck) {
		shown.ETA = now.Add(place.ETA).UTC().Truncate(time.Millisecond)
	}
	return appendField(b, "queue", shown)
}

// appendField adds a field to the object with which b ends.
func appendField(b []byte, name string, value any) []byte {
	o := object(b[:len(b)-1])
	return append(appendValue(o.name(name), value), '}')
}

// failure leaves its object open.
func (o *object) failure(name string, f *order.Failure) {
	o.raw(name, "{")
	o.text("reason", cmp.Or(string(f.Reason), client.Delayed)) // Only a last check has none.
	if f.Detail == "" && f.Reason == order.Reverted {
		o.text("detail", "the call reverted; a receipt holds no reason, and none was read by running the call again")
	} else {
		o.text("detail", f.Detail)
	}
	o.revertData(f.RevertData)
}

func (o *object) slot(saved *order.Order, slot order.Slot) {
	o.hex("signer", slot.Lane.Signer[:])
	o.number("nonce", uint64(slot.Nonce))
	switch in := saved.Inclusion; {
	case in.Ours():
		paidBefore := saved.PaidBefore()
		o.mined(in, &paidBefore)
	case saved.Adoption != nil && in != nil: // A reorg has undone the transaction that it adopted.
		o.hex("tx_hash", in.Hash[:])
	default:
		o.hex("tx_hash", saved.Newest().Hash[:])
	}
}

// mined adds what earlier tries paid, if that is not nil, to the fee.
func (o *object) mined(mined *order.Inclusion, paidBefore *uint256.Int) {
	paid := mined.Fee
	if paidBefore != nil {
		paid.Add(&paid, paidBefore)
	}
	o.hex("tx_hash", mined.Hash[:])
	o.text("outcome", mined.Outcome.String())
	o.number("block_number", mined.Block.Number)
	o.hex("block_hash", mined.Block.Hash[:])
	o.number("gas_used", mined.GasUsed)
	o.amount("fee_paid", &paid, false)
	if mined.UpdateFee != nil {
		o.amount("update_fee", mined.UpdateFee, false)
	}
	if mined.Outcome == order.Skipped && mined.Record != nil {
		o.text("skip_reason", skipReasons[mined.Record.Outcome])
	} else if mined.Revert != "" {
		o.text("revert_reason", mined.Revert)
	}
	o.revertData(mined.RevertData)
}

func (o *object) revertData(data string) {
	if data != "" {
		o.hex("revert_data", []byte(data))
	}
}

func (o *object) attempt(a *order.Attempt) {
	o.open()
	o.text("kind", a.Kind.String())
	o.hex("tx_hash", a.Hash[:])
	o.number("epoch", uint64(a.Epoch))
	o.number("gas_limit", a.Fees.Limit())
	o.amount("max_fee_per_gas", uint256.NewInt(a.Fees.Cap), false)
	o.amount("max_priority_fee_per_gas", uint256.NewInt(a.Fees.Tip), false)
	checked := a.RestsOn()
	o.number("checked_block", checked.Number)
	o.hex("checked_block_hash", checked.Hash[:])
	o.time("at", a.At)
	o.close()
}

func appendEntry(b []byte, e *entry) []byte {
	o := object(b)
	o.open()
	o.text("key", e.spec.Key)
	o.number("status", uint64(e.code()))
	if e.refusal != nil {
		o = appendValue(o.name("error"), e.refusal)
	}
	if e.saved != nil {
		o = appendOrder(o.name("order"), e.saved)
	}
	o.close()
	return o
}

// stateOfEvent never repeats an end, which a receiver would book again.
func stateOfEvent(e *order.Event) string {
	if e.Moved {
		return client.Moved
	}
	return e.State.String()
}

func appendEvent(b []byte, e *order.Event, cursor string) []byte {
	o := object(b)
	o.open()
	o.text("key", e.Key)
	o.text("state", stateOfEvent(e))
	o.number("revision", e.Revision)
	o.time("at", e.At)
	if e.State == order.Failed || e.Reason != "" {
		o.text("reason", string(e.Reason))
	}
	if e.Tries > 0 {
		o.number("tries", uint64(e.Tries))
	}
	if e.OpenTries > 0 {
		o.number("open_tries", uint64(e.OpenTries))
	}
	if e.Mined == nil && e.PaidBefore != nil {
		o.amount("fee_paid", e.PaidBefore, false)
	}
	if e.Mined != nil {
		o.number("chain_id", e.ChainID)
		o.mined(e.Mined, e.PaidBefore)
	} else if e.Outcome != 0 && e.Outcome != order.TakenByOutsideTx {
		o.text("outcome", e.Outcome.String())
	}
	if e.FeeIncomplete {
		o.raw("fee_incomplete", "true")
	}
	if e.OutOfTurn {
		o.raw("out_of_turn", "true")
	}
	if e.Successor != "" {
		o.text("successor", e.Successor)
	}
	if cursor != "" {
		o.text("cursor", cursor)
	}
	o.close()
	return o
}
