package ledger

import (
	"encoding/binary"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// tableShrunk holds an order's ID → what is left of it, in place of its row of tableOrder. Deleting that row has the disk
// give its room back, and keeps the archive's passes short. The row is packed by hand, since there are hundreds of millions.
const tableShrunk = 'O'

func shrunkKey(id order.ID) []byte { return numberKey(tableShrunk, uint64(id)) }

// A row starts with these flags, which have the outcome above them.
const (
	shrunkConfirmed = 1 << iota
	shrunkRan
	shrunkExclusive
	shrunkOutOfTurn
	shrunkOutcomeAt = iota
)

const shrunkDetail = "the rest is in the archive"

func encodeShrunk(b []byte, o *order.Order) []byte {
	var flags uint64
	for bit, set := range [...]bool{o.State == order.Confirmed, callRan(o), o.Spec.Exclusive, o.Dependency == order.OutOfTurn} {
		if set {
			flags |= 1 << bit
		}
	}
	if o.Inclusion.Ours() {
		flags |= uint64(o.Inclusion.Outcome) << shrunkOutcomeAt
	}
	for _, n := range [...]uint64{flags, o.Spec.ChainID, o.Spec.Revision, uint64(o.EndedAt), uint64(o.EndedAt - o.AcceptedAt), uint64(len(o.Spec.Key))} {
		b = binary.AppendUvarint(b, n)
	}
	var content order.Content
	if o.Shrunk != nil {
		content = o.Shrunk.Content
	} else if !o.IsCarrier() {
		content = o.Spec.Content()
	}
	b = append(append(b, o.Spec.Key...), content[:]...)
	if in := o.Inclusion; in.Ours() {
		b = append(binary.AppendUvarint(b, in.Block.Number), in.Hash[:]...)
	}
	if o.State == order.Failed {
		b = append(b, o.Failure.Reason...)
	}
	return b
}

// shrunkHead is the numbers with which a row starts.
type shrunkHead struct {
	flags, chainID, revision, keyBytes uint64
	accepted, ended                    order.Time
}

func readShrunkHead(row []byte) (h shrunkHead, rest []byte) {
	var ended, lived uint64
	for _, into := range [...]*uint64{&h.flags, &h.chainID, &h.revision, &ended, &lived, &h.keyBytes} {
		*into, row = cutNumber(row)
	}
	h.accepted, h.ended = order.Time(ended-lived), order.Time(ended)
	return h, row
}

func cutNumber(b []byte) (uint64, []byte) {
	n, size := binary.Uvarint(b)
	return n, b[size:]
}

func decodeShrunk(id order.ID, row []byte) *order.Order {
	h, row := readShrunkHead(row)
	if len(row) < int(h.keyBytes)+len(order.Content{}) {
		panic("the store's disk is corrupt (an order has no row); empty its data directory and start it again")
	}
	o := &order.Order{
		ID: id, State: order.Confirmed, AcceptedAt: h.accepted, EndedAt: h.ended,
		Spec:   &order.Spec{Key: string(row[:h.keyBytes]), ChainID: h.chainID, Revision: h.revision, Exclusive: h.flags&shrunkExclusive != 0},
		Shrunk: &order.Shrunk{Ran: h.flags&shrunkRan != 0},
	}
	row = row[h.keyBytes:]
	row = row[copy(o.Shrunk.Content[:], row):]
	if outcome := order.Outcome(h.flags >> shrunkOutcomeAt); outcome != 0 {
		o.Inclusion = &order.Inclusion{Outcome: outcome}
		o.Inclusion.Block.Number, row = cutNumber(row)
		row = row[copy(o.Inclusion.Hash[:], row):]
	}
	if h.flags&shrunkConfirmed == 0 {
		o.State, o.Failure = order.Failed, &order.Failure{Reason: order.Reason(row), Detail: shrunkDetail}
	}
	if h.flags&shrunkOutOfTurn != 0 {
		o.Dependency = order.OutOfTurn
	}
	if order.IsCarrierKey(o.Spec.Key) {
		o.Manifest = new(order.Manifest)
	}
	return o
}
