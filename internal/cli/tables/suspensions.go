package tables

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
)

// Suspensions prints a line for each.
func Suspensions(w io.Writer, list *client.SuspensionList) error {
	return write(w, func(t table) { t.suspensions(list.Suspensions) })
}

func (t table) suspensions(all []client.Suspension) {
	t.row("SUSPENSION", "CHAIN", "COVERS", "SET", "NOTE")
	for _, s := range all {
		var notes []string
		if n := s.Stopped; n != nil {
			notes = append(notes, counted(n)...)
		}
		if s.Lifting {
			notes = append(notes, "it ends once those that have been due are cancelled")
		}
		if s.Trouble != "" {
			notes = append(notes, s.Trouble)
		}
		t.row(s.Name, s.ChainID, covered(&s), s.Set, strings.Join(notes, "; "))
	}
}

func counted(n *client.Stopped) []string {
	due := n.WouldHaveGone + n.Failing // An executor of version 8 gives no Due.
	notes := []string{fmt.Sprintf("of %d unsigned, %d have been due (%d passed a check, %d only failed theirs, %d have no verdict)",
		n.Covered, due, n.Passed, n.Failing, n.WouldHaveGone-n.Passed)}
	if n.Runs > 0 {
		notes = append(notes, fmt.Sprintf("%d of those are watches' runs, which go on after any lift", n.Runs))
	}
	notes = append(notes, fmt.Sprintf("--cancel takes %d", due-n.Runs))
	if n.Dependents > 0 {
		notes = append(notes, fmt.Sprintf("%d more are after those, and would fail with them", n.Dependents))
	}
	return notes
}

func covered(s *client.Suspension) string {
	var parts []string
	if s.Contract != (common.Address{}) {
		parts = append(parts, "calls to "+s.Contract.Hex())
	}
	if len(s.Selector) > 0 {
		parts = append(parts, "function "+s.Selector.String())
	}
	if s.Prefix != "" {
		parts = append(parts, fmt.Sprintf("keys from %q", s.Prefix))
	}
	return cmp.Or(strings.Join(parts, ", "), "all orders")
}

// Rehearsal prints when each order would have been signed, the earliest first, and then the others that have been due.
func Rehearsal(w io.Writer, orders []*client.Order) error {
	passed := slices.DeleteFunc(slices.Clone(orders), func(o *client.Order) bool { return o.WouldHaveGone == nil })
	slices.SortStableFunc(passed, func(a, b *client.Order) int { return a.WouldHaveGone.At.Compare(b.WouldHaveGone.At) })
	return write(w, func(t table) {
		t.row("KEY", "WOULD HAVE GONE", "CHECKED BLOCK", "STATE", "NOTE")
		for _, o := range passed {
			t.row(o.Key, o.WouldHaveGone.At, o.WouldHaveGone.BlockNumber, o.State, o.Failure)
		}
		for _, o := range orders {
			if o.WouldHaveGone == nil {
				t.row(o.Key, "not seen", "", o.State, "it has been due, and no check has passed")
			}
		}
	})
}
