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
			notes = append(notes, fmt.Sprintf("of %d unsigned, %d would have gone (%d passed a check, %d due with no verdict), %d only failed theirs",
				n.Covered, n.WouldHaveGone, n.Passed, n.WouldHaveGone-n.Passed, n.Failing))
			if n.Runs > 0 {
				notes = append(notes, fmt.Sprintf("%d of those that would have gone are watches' runs, which go on after any lift", n.Runs))
			}
		}
		if s.Lifting {
			notes = append(notes, "it ends once those that would have gone are cancelled")
		}
		if s.Trouble != "" {
			notes = append(notes, s.Trouble)
		}
		t.row(s.Name, s.ChainID, covered(&s), s.Set, strings.Join(notes, "; "))
	}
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

// Rehearsal prints when each order would have been signed, the earliest first, and then the due orders that never would.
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
				t.row(o.Key, "no", "", o.State, "it is due, and no check has passed")
			}
		}
	})
}
