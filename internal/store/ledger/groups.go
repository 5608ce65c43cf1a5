package ledger

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A group is the exclusive orders of one tag, or one oco set. Its orders take turns.

// supersededPerApply bounds a command's time when a very large oco set is won.
const supersededPerApply = 4096

// cachedGroup is a group that no saved checkpoint holds as it is.
type cachedGroup struct {
	group
	checkpoint uint64
}

var superseded = &order.Failure{Reason: order.Superseded, Detail: "another order of its oco set confirmed"}

func tagGroup(spec *order.Spec) string { return "{" + order.Tag(spec.Key) + "}" }
func ocoGroup(spec *order.Spec) string { return tagGroup(spec) + spec.OCO }

// Groups returns the names of the groups in which an order takes turns.
func Groups(spec *order.Spec) (names []string) {
	if spec.Exclusive {
		names = append(names, tagGroup(spec))
	}
	if spec.OCO != "" {
		names = append(names, ocoGroup(spec))
	}
	return names
}

func (l *Ledger) group(name string) (g group) {
	if cached := l.groups[name]; cached != nil {
		return cached.group
	}
	if value := l.disk.Get(groupKey(name)); value != nil {
		mustDecode(value, &g)
	}
	return g
}

func (l *Ledger) putGroup(name string, g group) {
	if l.version >= 8 {
		g.ChangedAfter = l.meta.LastOrder
	}
	l.groups[name] = &cachedGroup{group: g, checkpoint: l.checkpoints + 1}
}

// Item returns what a lane needs to check a queued order's plain try, or else what it must wait for: a group, or ForFinality.
func (l *Ledger) Item(o *order.Order) (item wire.Item, blockedBy string) {
	item = wire.Item{Order: o.ID, Spec: o.SpecToSign(), LeftGuard: o.LeftGuard}
	if o.HasOpenTry() || l.followsMember(o.Spec) {
		return item, ForFinality
	}
	prerequisite := l.slotToFollow(o.Spec)
	if o.Spec.OCO != "" {
		// An included member may yet be reorged into its call, so only its end lets the next go.
		if g := l.group(ocoGroup(o.Spec)); g.Won || len(l.notFinal(g.Slots)) > 0 || l.doubtedMember(ocoGroup(o.Spec)) != nil {
			return item, ocoGroup(o.Spec)
		}
	}
	if o.Spec.Exclusive {
		g := l.group(tagGroup(o.Spec))
		item.Turn = g.Turns
		if l.InFlight(o.Spec) || l.Unagreed(o.Spec) || l.missed(g) != nil || l.lastCarried(g) != nil {
			return item, tagGroup(o.Spec)
		}
		for _, slot := range l.notFinal(g.Slots) {
			if slot.Lane.ChainID != o.Spec.ChainID {
				continue
			}
			// Only a later nonce of the same address is sure to stay behind it in a reorg.
			if !o.Spec.Allows(slot.Lane.Signer) || prerequisite != nil && prerequisite[0].Lane != slot.Lane {
				return item, tagGroup(o.Spec)
			}
			item.After = append(item.After, slot)
		}
	}
	item.After = append(item.After, prerequisite...)
	return item, ""
}

// InFlight reports whether an exclusive order of a tag is signed and not mined.
func (l *Ledger) InFlight(spec *order.Spec) bool {
	g := l.group(tagGroup(spec))
	if last := l.lastCarried(g); last != nil {
		return last.State == order.Sent
	}
	return slices.ContainsFunc(l.notFinal(g.Slots), func(slot order.Slot) bool {
		_, ln := l.lane(slot.Lane)
		return ln.Mined <= slot.Nonce
	})
}

// Unagreed reports whether an exclusive order of a tag is in a block that is only partly known, or only on one endpoint's word.
func (l *Ledger) Unagreed(spec *order.Spec) bool {
	return l.followsOnlySuccess() && slices.ContainsFunc(l.notFinal(l.group(tagGroup(spec)).Slots), func(slot order.Slot) bool {
		o := l.At(slot)
		return o != nil && (l.inUnagreedBlock(o) || blockOf(o).Number > l.chains[slot.Lane.ChainID].Cursor.Number)
	})
}

func (l *Ledger) followsOnlySuccess() bool { return max(l.version, l.Version()) >= 6 }

// missed returns an order of a tag whose nonce was used without its call succeeding, in a block that is not final, or nil.
// A reorg could still make it a trade that the next order's check has not seen.
func (l *Ledger) missed(g group) *order.Order {
	for _, slot := range l.notFinal(g.Slots) {
		if o := l.At(slot); l.followsOnlySuccess() && o != nil && isMiss(standing(o)) {
			return o
		}
	}
	return nil
}

func isMiss(in *order.Inclusion) bool { return in != nil && in.Outcome != order.CallSucceeded }

// noteMiss takes a slot's new inclusion. Its tag has forgotten the slot if that had succeeded before a reorg, and a later one followed.
func (l *Ledger) noteMiss(o *order.Order, in *order.Inclusion) {
	if !l.followsOnlySuccess() || !o.Spec.Exclusive || !isMiss(in) {
		return
	}
	if g := l.group(tagGroup(o.Spec)); !slices.Contains(g.Slots, o.Slot()) {
		g.Slots = append(slices.Clip(g.Slots), o.Slot())
		l.putGroup(tagGroup(o.Spec), g)
	}
}

// Sibling returns the order whose turn a queued one waits for, or nil. guard is as for ItemThrough.
func (l *Ledger) Sibling(o *order.Order, guard common.Address) (sibling *order.Order, ofOCO bool) {
	_, name := l.ItemThrough(o, guard)
	if name == "" || name == ForFinality {
		return nil, false
	}
	if last := l.lastCarried(l.group(name)); last != nil && name != tagGroup(o.Spec) {
		return last, true
	} else if last != nil {
		return l.lastInTurn(l.group(name)), false
	}
	sibling = l.missed(l.group(name))
	for _, slot := range l.notFinal(l.group(name).Slots) {
		if holder := l.At(slot); holder != nil && (sibling == nil || holder.State == order.Sent) {
			sibling = holder
		}
	}
	if sibling == nil {
		sibling = l.doubtedMember(name)
	}
	return sibling, name != tagGroup(o.Spec)
}

// notFinal returns those of slots that are not settled by a final block.
func (l *Ledger) notFinal(slots []order.Slot) (open []order.Slot) {
	for _, slot := range slots {
		if _, ln := l.lane(slot.Lane); ln.Final <= slot.Nonce && !l.hasLapsed(ln, slot.Nonce) {
			open = append(open, slot)
		}
	}
	return open
}

// takeTurn records an order's new slot in its groups. A lane's slots are consumed in order, and a turn comes only
// once the earlier ones have succeeded or are final, so only its newest matters.
func (l *Ledger) takeTurn(o *order.Order) {
	slot := o.Slot()
	for _, name := range Groups(o.Spec) {
		g := l.group(name)
		g.Turns++
		g.noteRoute(name, o)
		g.Slots = append(slices.DeleteFunc(l.notFinal(g.Slots), func(s order.Slot) bool { return s.Lane == slot.Lane }), slot)
		l.putGroup(name, g)
	}
}

// reopenTurn makes a tag wait again for an exclusive order whose final block was undone. The tag may
// have forgotten the slot, and would fail its next order on an effect that is no longer final.
func (l *Ledger) reopenTurn(o *order.Order) {
	if !o.Spec.Exclusive {
		return
	}
	name, slot := tagGroup(o.Spec), o.Slot()
	g := l.group(name)
	if i := slices.IndexFunc(g.Slots, func(s order.Slot) bool { return s.Lane == slot.Lane }); i < 0 {
		g.Slots = append(slices.Clip(g.Slots), slot)
	} else if g.Slots[i].Nonce < slot.Nonce {
		g.Slots = slices.Replace(slices.Clone(g.Slots), i, i+1, slot)
	}
	l.putGroup(name, g)
}

// winOCO fails the other members of a confirmed order's set, and all that come later. No member is signed from now on,
// so those of a very large set can wait for later commands.
func (l *Ledger) winOCO(winner *order.Order) {
	name := ocoGroup(winner.Spec)
	l.putGroup(name, group{Won: true, Vetted: l.version >= 5 && !l.unvetted(winner)})
	if !l.supersede(name) && !slices.Contains(l.meta.Superseding, name) {
		l.meta.Superseding = append(l.meta.Superseding, name)
	}
}

// supersede stops as many members of a set as the command still may, and reports whether that was all.
func (l *Ledger) supersede(name string) (all bool) {
	var members []*order.Order
	all = true
	if set := l.ocoSets[name]; set != nil {
		set.Scan(func(id order.ID) bool {
			// One that is signed or held stays in the set once it is stopped.
			if o := l.order(id); (o.Failure == nil || l.mayDisarm(o) || l.version >= 6 && outranks(order.Superseded, o)) && !l.keepsItsTerms(o) {
				if all = l.version < 5 || l.superseded < supersededPerApply; all {
					members, l.superseded = append(members, o), l.superseded+1
				}
			}
			return all
		})
	}
	for _, o := range members {
		l.stop(o, superseded)
	}
	return all
}

// keepSuperseding ends every command.
func (l *Ledger) keepSuperseding() {
	for len(l.meta.Superseding) > 0 && l.supersede(l.meta.Superseding[0]) {
		l.meta.Superseding = l.meta.Superseding[1:]
	}
}

// catchUp supersedes an order whose turn for that has not come, so that no revision takes it out of a set that is won. o may be nil.
func (l *Ledger) catchUp(o *order.Order) *order.Order {
	if len(l.meta.Superseding) > 0 && resident(o) && o.Spec.OCO != "" && l.group(ocoGroup(o.Spec)).Won && !l.keepsItsTerms(o) {
		return l.stop(o, superseded)
	}
	return o
}

// setIndex lists orders by their oco sets.
type setIndex map[string]*btree.Set[order.ID]

func (m setIndex) join(o *order.Order) {
	if o.Spec.OCO == "" {
		return
	}
	name := ocoGroup(o.Spec)
	if m[name] == nil {
		m[name] = new(btree.Set[order.ID])
	}
	m[name].Insert(o.ID)
}

func (m setIndex) leave(o *order.Order) {
	if o.Spec.OCO == "" {
		return
	}
	name := ocoGroup(o.Spec)
	m[name].Delete(o.ID)
	if m[name].Len() == 0 {
		delete(m, name)
	}
}

// holdsSet reports whether an order may have won its set as an outside transaction. o may be nil.
func holdsSet(o *order.Order) bool { return resident(o) && heldInDoubt(o) }

// doubtedMember returns an order of a set that may have run as an outside transaction, or nil.
func (l *Ledger) doubtedMember(name string) *order.Order {
	set := l.ocoDoubts[name]
	if set == nil || max(l.version, l.Version()) < 5 {
		return nil
	}
	id, _ := set.Min()
	return l.order(id)
}
