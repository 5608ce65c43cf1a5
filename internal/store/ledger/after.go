package ledger

import (
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// An order with After depends on the newest order of that key's line, its prerequisite. It waits until that has confirmed.
// On a chain with AfterIncluded it waits only for a success in an agreed block. Until that block is final it may then only take
// a later nonce of the same lane, so that no reorg can swap the two. Behind a member of a carrier a guarded one always goes on at that success,
// but until the block is final only through the same guard, which keeps the two in turn.

// reviewsPerApply bounds a command's time when one order has very many dependents.
const reviewsPerApply = 4096

// plainSettlesFrom is the version from which an order that was accepted as a plain one waits for a member's finality as for any other.
const plainSettlesFrom = 7

// dependents indexes the resident orders that have a Dependency.
type dependents struct {
	byPrerequisite map[string]map[order.ID]struct{}
	// stale holds all that a review would change. It may hold more, and does after a restart, so only changes count against the limit.
	stale btree.Set[order.ID]
	// unagreed has the prerequisites that are in a block which is not agreed yet. Their dependents go stale once it is.
	unagreed map[string]struct{}
	// revoked means that this command has changed an order whose end is undone. Those that were to follow it have left the index.
	revoked bool
}

func depends(o *order.Order) bool { return resident(o) && o.Dependency != order.Met }

func succeeded(o *order.Order) bool {
	return o.Inclusion != nil && o.Inclusion.Outcome == order.CallSucceeded
}

func settling(o *order.Order) bool { return depends(o) && o.Dependency == order.Settling }

// changed takes any change of an order. old may be nil.
func (d *dependents) changed(old, fresh *order.Order) {
	if depends(old) {
		set := d.byPrerequisite[old.Spec.After]
		delete(set, old.ID)
		if len(set) == 0 {
			delete(d.byPrerequisite, old.Spec.After)
		}
	}
	if after := fresh.Spec.After; depends(fresh) {
		if d.byPrerequisite[after] == nil {
			d.byPrerequisite[after] = map[order.ID]struct{}{}
		}
		d.byPrerequisite[after][fresh.ID] = struct{}{}
		d.stale.Insert(fresh.ID)
	}
	if len(d.byPrerequisite) > 0 && (fresh.Inclusion != nil || fresh.Failure != nil || old != nil && old.Inclusion != nil || settling(old) != settling(fresh)) {
		d.spoil(d.byPrerequisite[order.FirstKey(fresh.Spec.Key)])
	}
}

func (d *dependents) spoil(ids map[order.ID]struct{}) {
	for id := range ids {
		d.stale.Insert(id)
	}
}

// spoilAll follows a change of the rule.
func (d *dependents) spoilAll() {
	for _, ids := range d.byPrerequisite {
		d.spoil(ids)
	}
}

func (l *Ledger) setAfterRule(rule *AfterRule) {
	if c := l.chains[rule.ChainID]; c != nil && l.version >= 5 {
		c.AfterIncluded = rule.Included
		l.dependents.spoilAll()
	}
}

// spoilAgreed follows an observation.
func (l *Ledger) spoilAgreed() {
	d := &l.dependents
	for key := range d.unagreed {
		if !l.inUnagreedBlock(l.newest(key)) {
			d.spoil(d.byPrerequisite[key])
			delete(d.unagreed, key)
		}
	}
}

// prerequisite returns the order that a spec depends on, or nil, and how far that has come.
func (l *Ledger) prerequisite(spec *order.Spec) (*order.Order, order.Dependency) {
	if spec.After == "" {
		return nil, order.Met
	}
	switch p := l.newest(spec.After); {
	case settling(p) && spec.Revision == 0: // Only a revision could close a ring of these, which would then never expire.
		return p, order.Settling
	case p == nil || !succeeded(p) || l.inUnagreedBlock(p) || amends(p).Undone:
		return p, order.Unmet
	case p.State == order.Confirmed:
		return p, order.Met
	case p.IsMember() && p.Spec.ChainID == spec.ChainID && spec.Carriable(p.Seat.Guard) == nil && (spec.Guarded || l.version < plainSettlesFrom):
		if l.version < plainSettlesFrom {
			return p, order.Provisional
		}
		return p, order.Ticketed
	case !p.IsMember() && p.Spec.ChainID == spec.ChainID && spec.Allows(p.Signer) && (l.version < 5 || l.chains[spec.ChainID].AfterIncluded):
		return p, order.Provisional
	case l.version < 5:
		return p, order.Unmet
	default:
		return p, order.Settling
	}
}

// inUnagreedBlock reports whether an open order's inclusion rests on one endpoint's word.
func (l *Ledger) inUnagreedBlock(o *order.Order) bool {
	if o == nil || o.Inclusion == nil || o.Ended() {
		return false
	}
	c, number := l.chains[o.Spec.ChainID], o.Inclusion.Block.Number
	if b := c.block(number); b != nil {
		return b.Tentative
	}
	return number > c.Final || l.version < 5 // A leap forgets final blocks before their orders have ended.
}

// skipIdleReviews is for a ledger that has just been opened. Before version 5 a review takes a block that a leap has forgotten
// for unagreed. Replicas that ran on review no dependent because of a leap, so this one must not because of its restart.
func (l *Ledger) skipIdleReviews() {
	if l.Version() >= 5 {
		return
	}
	for key, ids := range l.dependents.byPrerequisite {
		p := l.newest(key)
		if p == nil || p.Ended() || !succeeded(p) {
			continue
		}
		if b := l.chains[p.Spec.ChainID].block(p.Inclusion.Block.Number); b != nil && b.Tentative {
			continue
		}
		for id := range ids {
			if l.order(id).Dependency == order.Provisional {
				l.dependents.stale.Delete(id)
			}
		}
	}
}

// dependencyFailure returns why an unsigned order can never run, or nil.
func (l *Ledger) dependencyFailure(p *order.Order) *order.Failure {
	if p == nil || p.State != order.Failed || l.Recovering() { // A recovery may yet find that it has run.
		return nil
	}
	return &order.Failure{Reason: order.DependencyFailed, Detail: fmt.Sprintf("it was to follow %s, which failed as %s", p.Spec.Key, p.Failure.Reason)}
}

// reviewDependents ends a command. A failure passes down a chain of orders without recursion.
func (l *Ledger) reviewDependents() {
	if l.dependents.revoked {
		l.legally(l.waitAgain)
		l.legally(l.stopUndoneDependents)
	}
	stale := &l.dependents.stale
	for left := reviewsPerApply; left > 0 && stale.Len() > 0; {
		id, _ := stale.PopMin()
		if e := l.orders.byID.get(id); e != nil {
			o, reviewed := e.order, e.order
			if depends(o) && !l.legally(func() { reviewed = l.review(o) }) {
				stale.Insert(id)
				return
			} else if reviewed != o {
				left--
			}
		}
	}
}

// waitAgain restarts the unsigned orders whose dependency was met and no longer is. One that is held restarts when it is released.
func (l *Ledger) waitAgain() {
	l.dependents.revoked = false
	for _, o := range l.residents(func(o *order.Order) bool {
		return o.Spec.After != "" && !depends(o) && !o.HasSlot() && o.Hold == 0 && !l.awaitsHold(o)
	}) {
		if _, dependency := l.prerequisite(o.Spec); dependency != order.Met {
			l.update(o, l.start)
		}
	}
}

// review returns an order as its prerequisite leaves it. One that is held is reviewed when it is released.
func (l *Ledger) review(o *order.Order) *order.Order {
	if o.Failure != nil || o.Hold != 0 || l.awaitsHold(o) {
		return o
	}
	p, dependency := l.prerequisite(o.Spec)
	unagreed := l.inUnagreedBlock(p)
	if unagreed {
		l.dependents.unagreed[o.Spec.After] = struct{}{}
	}
	switch failure := l.dependencyFailure(p); {
	case o.IsMember(): // The guard skips it.
	case o.HasSlot():
		// It would be mined right behind whatever takes that nonce, so it cannot wait to see which.
		if (dependency == order.Unmet || settling(p)) && !unagreed && !amends(p).Undone && (p.State != order.Sent || p.Failure != nil || p.Inclusion != nil) {
			return l.stop(o, prerequisiteUndone(o))
		}
	case failure != nil:
		return l.stop(o, failure)
	case dependency == o.Dependency:
	case dependency.Waits() || o.Dependency.Waits():
		return l.update(o, l.start)
	default:
		return l.update(o, func(o *order.Order) { depend(o, dependency) })
	}
	return o
}

// depend edits an unsigned order's dependency.
func depend(o *order.Order, dependency order.Dependency) {
	if o.Dependency = dependency; liftsDeadline(dependency) {
		o.Deadline = o.Spec.ExpiresAt
	}
}

func liftsDeadline(d order.Dependency) bool { return d == order.Settling || d == order.Ticketed }

func prerequisiteUndone(o *order.Order) *order.Failure {
	return &order.Failure{Reason: order.DependencyFailed, Detail: "a reorg undid " + o.Spec.After + ", which then failed or was stopped"}
}

// Stranded reports whether a reorg has undone the success on which an order was signed, and no block has brought it back.
func (l *Ledger) Stranded(o *order.Order) bool {
	return o.Dependency != order.Met && !o.Ended() && !succeeded(l.Prerequisite(o))
}

// noteTurn edits a signed order whose inclusion has changed. Receipts are applied in turn, so what became of its prerequisite by then is known.
func (l *Ledger) noteTurn(o *order.Order) {
	revoked := func() bool {
		return l.version >= 5 && o.Spec.After != "" && (o.Failure != nil || slices.ContainsFunc(l.sortedChains(), func(c *chain) bool { return l.Reopened(c.ID) })) && l.runsEarly(o)
	}
	if succeeded(o) && (l.Stranded(o) || revoked()) {
		o.Dependency = order.OutOfTurn
	} else if o.Dependency == order.OutOfTurn {
		o.Dependency = order.Provisional
	}
}

// ranFirst reports whether an outside transaction made a spec's call without its prerequisite, which may still be adopted too.
func (l *Ledger) ranFirst(spec *order.Spec, tx *Outside) bool {
	p, _ := l.prerequisite(spec)
	if spec.After == "" {
		return false
	}
	if p != nil && succeeded(p) {
		slot := p.Slot()
		if p.Adoption != nil {
			slot = p.Adoption.Slot
		}
		return !amends(p).Undone && l.mustFollow(slot, p.Inclusion.Block, tx)
	}
	before := func(other *Outside) bool {
		return other.Slot.Lane.ChainID != spec.ChainID || other.Inclusion.Block.Number <= tx.Inclusion.Block.Number
	}
	specs := l.specsOf(spec.After, p)
	for _, known := range specs {
		for other := range l.making(known) {
			if !before(other) && known.Append == nil { // They come in the order of their blocks.
				break
			} else if other != tx && other.succeeded() && before(other) && !l.mustFollow(other.Slot, other.Inclusion.Block, tx) && l.maySend(known, other) {
				return false
			}
		}
	}
	for _, c := range l.chains { // A key that nobody has replayed may have had any call.
		for other := range c.calls.succeeded {
			if specs != nil || !before(other) {
				break
			} else if other != tx && !l.mustFollow(other.Slot, other.Inclusion.Block, tx) {
				return false
			}
		}
	}
	return true
}

// mustFollow reports whether a slot's transaction, in a block, is known to have run after an outside one. That counts from version 5.
func (l *Ledger) mustFollow(slot order.Slot, block order.BlockRef, tx *Outside) bool {
	return l.version >= 5 && slot.Lane.ChainID == tx.Slot.Lane.ChainID &&
		(block.Number > tx.Inclusion.Block.Number || slot.Lane == tx.Slot.Lane && slot.Nonce > tx.Slot.Nonce)
}

// slotToFollow returns the slot of a spec's prerequisite for as long as a reorg could undo it. That is so again once one has undone a final block.
func (l *Ledger) slotToFollow(spec *order.Spec) []order.Slot {
	if p, _ := l.prerequisite(spec); p != nil && p.HasSlot() && p.Adoption == nil && p.Spec.ChainID == spec.ChainID {
		return l.notFinal([]order.Slot{p.Slot()})
	}
	return nil
}

// followsPrerequisite reports whether an order may get a slot in a lane, on a check of a block.
func (l *Ledger) followsPrerequisite(o *order.Order, ln *lane, checked order.BlockRef) bool {
	p, dependency := l.prerequisite(o.Spec)
	if p != nil && l.version >= 5 && l.mayBeUndone(p) {
		return false
	}
	return dependency == order.Met || !dependency.Waits() &&
		p.Signer == ln.ID.Signer && checked.Number >= p.Inclusion.Block.Number && !l.Orphaned(ln.ID.ChainID, checked)
}

// Prerequisite returns the order that one with After waits for, or nil if its key is unknown.
func (l *Ledger) Prerequisite(o *order.Order) *order.Order { return l.newest(o.Spec.After) }
