package dispatch

import (
	"errors"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// An entry that the log refused would end the term, and then the next leader's. So whatever is proposed is cut to size here,
// whoever made it. See journal/bug-830-an-entry-that-outgrew-the-log.md.

// maxEntryBytes is the most that an entry's operations may have together. It is well within what the log takes.
const maxEntryBytes = 6 << 20

// errTooLarge is the outcome of an operation that has no parts, and fits no entry.
var errTooLarge = errors.New("it is too large for the log")

// inParts returns operations that have the effect of one, each within a size unless it cannot be halved.
func inParts(op ledger.Op, limit int) []ledger.Op {
	first, second := op, op
	if op.Msgsize() <= limit || !halve(&first, &second) {
		return []ledger.Op{op}
	}
	return append(inParts(first, limit), inParts(second, limit)...)
}

// halve takes two copies of an operation, and reports whether it has given each a half of its list.
// Submissions are cut before they are proposed, and observations, writes and answers by those who send them.
func halve(first, second *ledger.Op) bool {
	switch {
	case len(first.Rulings) > 1:
		share(&first.Rulings, &second.Rulings)
		first.Holdups, second.Holdups = holdupsAmong(first.Holdups, first.Rulings), holdupsAmong(second.Holdups, second.Rulings)
		return true
	case first.Wake != nil:
		first.Wake, second.Wake = new(*first.Wake), new(*first.Wake)
		return share(&first.Wake.Orders, &second.Wake.Orders)
	case first.Shrink != nil:
		first.Shrink, second.Shrink = new(*first.Shrink), new(*first.Shrink)
		return share(&first.Shrink.Orders, &second.Shrink.Orders)
	case first.Holdups != nil && first.Journal == nil && first.Rulings == nil && len(first.Holdups.Orders) > 0:
		first.Holdups, second.Holdups = new(*first.Holdups), new(*first.Holdups)
		return share(&first.Holdups.Orders, &second.Holdups.Orders)
	}
	return share(&first.Cancel, &second.Cancel) || share(&first.Stuck, &second.Stuck) ||
		share(&first.Overtaking, &second.Overtaking) || share(&first.Oversized, &second.Oversized)
}

// share takes two copies of a list, and reports whether it has left each with a half.
func share[T any](first, second *[]T) bool {
	half := len(*first) / 2
	if half > 0 {
		*first, *second = (*first)[:half], (*first)[half:]
	}
	return half > 0
}

// holdupsAmong keeps the timesheets of some rulings' orders.
func holdupsAmong(all *ledger.Holdups, rulings []ledger.Ruling) *ledger.Holdups {
	if all == nil {
		return nil
	}
	ruled := make(map[order.ID]bool, len(rulings))
	for i := range rulings {
		ruled[rulings[i].Order] = true
	}
	kept := *all
	kept.Orders = slices.DeleteFunc(slices.Clone(all.Orders), func(w ledger.Waited) bool { return !ruled[w.Order] })
	return &kept
}

// afterParts returns what to call with the outcome of each of so many parts. then hears of them together, after the last.
func afterParts(count int, then func(ledger.Outcome)) func(ledger.Outcome) {
	var whole ledger.Outcome
	return func(out ledger.Outcome) {
		whole.Results, whole.Shrunk = append(whole.Results, out.Results...), whole.Shrunk+out.Shrunk
		if count--; count == 0 {
			then(whole)
		}
	}
}
