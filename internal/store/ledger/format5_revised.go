package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// At version 5 a recovery only noted a replayed revision, which was saved when its client submitted it again after the end.
// The terms that it replaced did not end the order meanwhile.

// maxNamed is how many keys a refusal names.
const maxNamed = 20

// putOffDeadline edits an order that waits for a later revision, which may have a later deadline.
func (l *Ledger) putOffDeadline(o *order.Order) {
	outlives := func(c claim) bool {
		return c.Revision > o.Spec.Revision && (o.Spec.ExpiresAt != 0 || c.ExpiresAt != 0 || c.Trigger != nil || c.After != o.Spec.After)
	}
	if until := l.now.Add(replayGrace); l.version >= 5 && o.Deadline != 0 && o.Deadline < until && slices.ContainsFunc(l.recovery.claims[o.Spec.Key], outlives) {
		if amends(o).Deadline == 0 {
			amend(o, func(a *order.Amends) { a.Deadline = o.Deadline })
		}
		o.Deadline = until
	}
}

// onlySuperseded reports whether an order will fail at the end of the recovery, for no other reason than that its set is won.
func (l *Ledger) onlySuperseded(o *order.Order) bool {
	return l.version == 5 && l.Recovering() && heldInDoubt(o) && o.Failure != nil && o.Failure.Reason == order.Superseded && o.Disarmed == ""
}

// leftItsSet reports whether an order's last replayed revision is not in the set of the one that was kept.
func (l *Ledger) leftItsSet(o *order.Order) bool {
	return l.recovery.revised(o.Spec) && l.specsOf(o.Spec.Key, o)[0].OCO != o.Spec.OCO
}

// revisedOut returns the orders that a revision takes out of a set which is won. That revision may have been
// accepted in the lost history, or have come too late. Nothing here shows which, so the operator must say.
func (l *Ledger) revisedOut() []*order.Order {
	return l.residents(func(o *order.Order) bool { return l.onlySuperseded(o) && l.leftItsSet(o) })
}

// askOfRevised returns the question that the operator has yet to answer, or "".
func (l *Ledger) askOfRevised(choice wire.Revised) string {
	revised := l.revisedOut()
	if len(revised) == 0 || choice != 0 {
		return ""
	}
	var keys []string
	for _, o := range revised[:min(len(revised), maxNamed)] {
		keys = append(keys, o.Spec.Key)
	}
	return fmt.Sprintf("the oco sets of %d orders are won, but replayed revisions take them out of those sets: %s. "+
		"Cancel each whose revision was not accepted before its set was won, and let the rest go on with --revised keep, or end all as superseded with --revised fail",
		len(revised), strings.Join(keys, ", "))
}

func (l *Ledger) keepRevised() {
	for _, o := range l.revisedOut() {
		l.update(o, func(o *order.Order) { o.Failure = nil })
	}
}

// revisionsThatRan applies the operator's word on which of the revisions with a transaction's call ran.
func revisionsThatRan(a wire.Adopt, specs []*order.Spec, tx *Outside) (ran []*order.Spec, refused string) {
	switch {
	case a.Revision != nil:
		if specs = those(specs, func(s *order.Spec) bool { return s.Revision == *a.Revision }); specs == nil {
			return nil, fmt.Sprintf("no revision %d of the key is known with the transaction's call", *a.Revision)
		}
	case tx.succeeded() && !a.AnyRevision:
		if others := those(specs, func(s *order.Spec) bool { return s.OCO != specs[0].OCO }); others != nil {
			return nil, fmt.Sprintf("revisions %d and %d both make this call, and name the oco sets %q and %q: say which ran with --revision, "+
				"or fail the other members of both sets with --any-revision", others[0].Revision, specs[0].Revision, others[0].OCO, specs[0].OCO)
		}
	}
	return specs, ""
}
