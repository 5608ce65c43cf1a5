package ledger

import (
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A token that is confined to a tag does not cover a key that has the tag further on, such as risk{a}stop. In one oco set its
// order could end that one. Splitting the set would let both legs of a bracket trade, so whichever comes second is refused.

// teamMark names a group that no order is in. It is Won once a confined token has joined the set.
func teamMark(spec *order.Spec) string { return "team " + ocoGroup(spec) }

func startsWithItsTag(spec *order.Spec) bool { return strings.HasPrefix(spec.Key, "{") }

// saveApart is save, with that rule.
func (l *Ledger) saveApart(saved *order.Order, s Submission) wire.Result {
	if l.version < 5 || s.Spec.OCO == "" || s.Confined || !s.ByTeam && startsWithItsTag(s.Spec) {
		return l.save(saved, s)
	}
	mark, member := teamMark(s.Spec), saved != nil && saved.Spec.OCO == s.Spec.OCO
	marked := l.group(mark).Won
	teamJoinsOutsider := s.ByTeam && !marked && l.hasOutsider(ocoGroup(s.Spec))
	outsiderJoinsTeam := !s.ByTeam && !member && (marked || s.TeamsTag && l.hasUnvetted(ocoGroup(s.Spec)))
	if teamJoinsOutsider || outsiderJoinsTeam {
		allowed := s.Refusal != wire.Forbidden
		s.Refusal, s.Confined = wire.Forbidden, s.ByTeam
		result := l.save(saved, s)
		if allowed && result.Status == wire.Forbidden {
			result.Status = wire.SetTaken
		}
		return result
	}
	result := l.save(saved, s)
	if s.ByTeam && !marked && (result.Status.Accepted() || result.Status == wire.Recovering) {
		l.putGroup(mark, group{Won: true})
	}
	return result
}

// hasOutsider reports whether a set has an open member whose key does not start with its tag.
func (l *Ledger) hasOutsider(name string) (found bool) {
	if set := l.ocoSets[name]; set != nil {
		set.Scan(func(id order.ID) bool {
			found = !startsWithItsTag(l.order(id).Spec)
			return !found
		})
	}
	return found
}

// unvetted reports whether a confined token may have sent an order without marking its set, as it did before version 5. o may be nil.
func (l *Ledger) unvetted(o *order.Order) bool {
	if o == nil || l.meta.LastBefore5 == 0 || !startsWithItsTag(o.Spec) {
		return false
	}
	first := l.Order(order.FirstKey(o.Spec.Key)) // A successor was sent with that.
	return first != nil && first.ID <= l.meta.LastBefore5
}

// hasUnvetted reports whether such an order has won a set, or still can.
func (l *Ledger) hasUnvetted(name string) bool {
	g := l.group(name)
	found := g.Won && !g.Vetted || slices.ContainsFunc(l.notFinal(g.Slots), func(slot order.Slot) bool { return l.unvetted(l.At(slot)) })
	if set := l.ocoSets[name]; set != nil && !found {
		set.Scan(func(id order.ID) bool {
			found = l.unvetted(l.order(id))
			return !found
		})
	}
	return found
}
