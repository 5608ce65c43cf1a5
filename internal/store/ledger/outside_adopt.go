package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A transaction without a mark does not say which key it was for, and equal calls do not prove equal keys.
// So an operator says it, by adopting the transaction for the key.

func (l *Ledger) findOutside(hash common.Hash) *Outside {
	for _, c := range l.sortedChains() {
		if tx := l.OutsideByHash(c.ID, hash); tx != nil {
			return tx
		}
	}
	return nil
}

func (l *Ledger) outsideCount() (count int) {
	for _, c := range l.chains {
		count += len(c.outside)
	}
	return count
}

func (l *Ledger) isFinal(tx *Outside) bool {
	return !tx.Undone && tx.Inclusion.Block.Number <= l.chains[tx.Slot.Lane.ChainID].Final
}

const notFinal = "its block is not final yet"

func (l *Ledger) dismiss(hash common.Hash) wire.Resolution {
	tx := l.findOutside(hash)
	switch {
	case tx == nil:
		return wire.Resolution{Unknown: true}
	case !l.isFinal(tx) && !tx.Undone: // Nothing may ever use the nonce of that one.
		return wire.Resolution{Refused: notFinal}
	}
	if _, ln := l.lane(tx.Slot.Lane); l.Recovering() || ln.Halts.Proved != none { // Somebody else has used the key.
		l.keepHalted(ln, cause{Kind: usedOutside, Nonce: tx.Slot.Nonce, Hash: hash})
	}
	l.dropOutside(tx.Slot.Lane.ChainID, hash)
	return wire.Resolution{}
}

// adopt ends a key's order as an outside transaction did. A repeat changes nothing.
func (l *Ledger) adopt(a wire.Adopt, by string, others *rivals) wire.Resolution {
	if !l.owns(a.Key) {
		return wire.Resolution{Unknown: true}
	}
	saved := l.newest(a.Key)
	tx, final := l.findAnywhere(a.Hash)
	a.Key = order.FirstKey(a.Key)
	if saved != nil {
		a.Key = saved.Spec.Key
	}
	switch {
	case amends(saved).Undone && saved.Adoption != nil:
		return wire.Resolution{Refused: "a reorg has undone the transaction that the key adopted, whose nonce is not final again yet"}
	case saved != nil && saved.Adoption != nil && callRan(saved) && saved.Inclusion.Hash == a.Hash && l.version >= 5:
		return l.adopted(saved.Adoption.Slot, a) // The other shard may not have heard.
	case saved != nil && saved.Ended() && callRan(saved) && saved.Inclusion.Hash == a.Hash:
		return wire.Resolution{}
	case tx == nil:
		return wire.Resolution{Unknown: true}
	case a.OwnOnly && l.findOutside(a.Hash) == nil:
		return wire.Resolution{Unknown: true, Hearsay: true}
	case !final:
		return wire.Resolution{Refused: notFinal}
	case tx.For != "":
		return wire.Resolution{Refused: wire.Reserved(tx.For)}
	case saved != nil && callRan(saved):
		return wire.Resolution{Refused: "the key has already run, as transaction " + saved.Inclusion.Hash.Hex()}
	case l.successOf(a.Key) != nil:
		return wire.Resolution{Refused: "the key has already run, as transaction " + l.successOf(a.Key).Tx.Inclusion.Hash.Hex()}
	case !mayAdopt(saved):
		return wire.Resolution{Refused: "the key has a signed transaction of its own, which may still run: cancel it, and adopt once it has ended"}
	}
	known := l.specsOf(a.Key, saved)
	specs, refused := l.specsThatRan(a, known, tx)
	if known == nil && !a.OtherCall && l.version >= 5 {
		if a.OwnOnly && l.shards > 1 {
			return wire.Resolution{Unknown: true, Hearsay: true}
		}
		refused = cmp.Or(l.mistyped(a, tx, others), refused)
	}
	if refused != "" {
		return wire.Resolution{Refused: refused}
	}
	adoption := &order.Adoption{By: by, Slot: tx.Slot, Call: tx.Call, Bare: specs == nil, Start: tx.Start, Indexed: a.Indexed && l.version >= 4}
	adoption.Named, adoption.Listed = a.Revision != nil && l.version >= 5, l.version >= 5
	if saved != nil && saved.HasSlot() && adoption.Bare { // The journal rebuilds the slot's bytes from the spec.
		return wire.Resolution{Refused: fmt.Sprintf("the key was signed with another call, at nonce %d", saved.Nonce)}
	}
	spec := cmp.Or(cmp.Or(specs...), &order.Spec{Key: a.Key, ChainID: tx.Slot.Lane.ChainID})
	adopted := l.endAs(saved, spec, adoption, tx, tx.succeeded() && l.ranFirst(spec, tx))
	if adoption.Bare && l.version >= 5 {
		specs = known // The revision that ran is lost, and only these tell its set.
	}
	for _, set := range formerSets(saved) {
		specs = append(specs, &order.Spec{Key: a.Key, OCO: set})
	}
	l.settleOCO(adopted.State, specs...)
	return l.adopted(tx.Slot, a)
}

// endAs ends a key as an outside transaction did. saved may be nil.
func (l *Ledger) endAs(saved *order.Order, spec *order.Spec, adoption *order.Adoption, tx *Outside, outOfTurn bool) *order.Order {
	adopted := &order.Order{Spec: spec, State: order.Confirmed, Inclusion: new(tx.Inclusion), Adoption: adoption}
	amend(adopted, func(a *order.Amends) { a.LostPaid = l.lostPaid(spec.Key, tx) })
	if !tx.succeeded() {
		adopted.State, adopted.Failure = order.Failed, callFailure(&tx.Inclusion)
	} else if outOfTurn {
		adopted.Dependency = order.OutOfTurn
	}
	if saved == nil {
		l.create(adopted)
	} else {
		adopted.ID, adopted.AcceptedAt = saved.ID, saved.AcceptedAt
		adopted.SubmittedBy, adopted.CancelledBy, adopted.DueAt = saved.SubmittedBy, saved.CancelledBy, saved.DueAt
		adopted.Signer, adopted.Nonce, adopted.Attempts, adopted.Appended = saved.Signer, saved.Nonce, saved.Attempts, saved.Appended
		adopted.Indexed, adopted.Tries, adopted.SignedIn, adopted.Seat = saved.Indexed, saved.Tries, saved.SignedIn, saved.Seat
		if l.version >= 6 && spec.Revision != saved.Spec.Revision { // The token of the revision that ran is not known.
			adopted.SubmittedBy = ""
		}
		if saved.Shrunk != nil { // The archive looks for it under that day.
			adopted.EndedAt = saved.EndedAt
		}
		if l.put(saved, adopted); saved.Shrunk != nil {
			l.countShrunk(saved, -1)
		}
	}
	if c := l.chains[tx.Slot.Lane.ChainID]; c != nil && adoption.Listed {
		c.AdoptedIn = max(c.AdoptedIn, tx.Inclusion.Block.Number)
	}
	return adopted
}

func (l *Ledger) adopted(slot order.Slot, a wire.Adopt) (done wire.Resolution) {
	if l.dropAdopted(slot, a.Hash) {
		done.Elsewhere = a.Hash
		l.neighbours.noteTaken(wire.Adopt{Key: order.FirstKey(a.Key), Hash: a.Hash})
	}
	return done
}

func callRan(o *order.Order) bool {
	if o.Shrunk != nil {
		return o.Shrunk.Ran
	}
	if o.Inclusion == nil {
		return false
	}
	switch o.Inclusion.Outcome {
	case order.CallReverted:
		return o.Adoption != nil || o.Seat.RunsFirst()
	case order.Skipped:
		return o.Adoption != nil
	default:
		return succeeded(o)
	}
}

// specsOf returns every spec that a key is known with, the latest first.
func (l *Ledger) specsOf(key string, saved *order.Order) (specs []*order.Spec) {
	if saved != nil && !saved.CancelledInAdvance() {
		specs = append(specs, saved.Spec)
	}
	for _, c := range l.recovery.claims[key] {
		specs = append(specs, c.Spec)
	}
	slices.SortStableFunc(specs, func(a, b *order.Spec) int { return cmp.Compare(b.Revision, a.Revision) })
	return specs
}

// maySend reports whether Kestrel could have sent a spec's call from a transaction's address.
func (l *Ledger) maySend(spec *order.Spec, tx *Outside) bool {
	return l.version < 5 || spec.Allows(tx.sender())
}

// specsThatRan returns those of a key's specs that a transaction may have run, which are none if that revision is lost.
// It refuses where that would be a guess which the operator has not asked for.
func (l *Ledger) specsThatRan(a wire.Adopt, known []*order.Spec, tx *Outside) (specs []*order.Spec, refused string) {
	specs = those(known, func(s *order.Spec) bool { return s.ChainID == tx.Slot.Lane.ChainID && s.Makes(tx.Call, tx.Start) })
	switch sendable := those(specs, func(s *order.Spec) bool { return l.maySend(s, tx) }); {
	case sendable != nil:
		specs = sendable
	case known == nil || a.OtherCall:
	case specs == nil:
		return nil, "the transaction does not make the key's call"
	default:
		return nil, "the transaction is from another address than the key's signer"
	}
	if l.version == 5 {
		return revisionsThatRan(a, specs, tx)
	}
	return specs, ""
}

func those(specs []*order.Spec, chosen func(*order.Spec) bool) (found []*order.Spec) {
	for _, spec := range specs {
		if chosen(spec) {
			found = append(found, spec)
		}
	}
	return found
}

// settleOCO lets an adopted order win the set of each of its specs, since any of them may be the one that ran.
func (l *Ledger) settleOCO(state order.State, specs ...*order.Spec) {
	for _, spec := range specs {
		if state == order.Confirmed && spec.OCO != "" {
			l.winOCO(&order.Order{Spec: spec})
		}
	}
}

// repeatAdopted answers the submission of an adopted key. Only the call is known for certain, so
// any order that makes it is a repeat.
func (l *Ledger) repeatAdopted(saved *order.Order, spec *order.Spec) wire.Result {
	if saved.Adoption.Marked {
		return l.repeatLost(saved, spec)
	}
	adoption := *saved.Adoption
	makes := spec.ChainID == adoption.Slot.Lane.ChainID && spec.Makes(adoption.Call, adoption.Start)
	// This revision may be the one that ran. If that one is lost, any other tells the key's set.
	if l.version >= 5 && (adoption.Bare || makes && !adoption.Named && spec.OCO != saved.Spec.OCO) {
		l.settleOCO(saved.State, spec)
	}
	switch {
	case !makes && spec.Revision == saved.Spec.Revision:
		return wire.Result{Status: wire.Conflict, Order: order.Redact(saved)}
	case !makes:
		return wire.Result{Status: wire.TooLate, Order: order.Redact(saved)}
	case adoption.Bare:
		adoption.Bare = false
		saved = l.update(saved, func(o *order.Order) { o.Spec, o.Adoption = spec, &adoption })
		l.settleOCO(saved.State, spec)
	}
	return wire.Result{Status: wire.AlreadySaved, Order: order.Redact(saved)}
}
