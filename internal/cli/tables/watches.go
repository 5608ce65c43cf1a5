package tables

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// Watches prints a line for each watch, and then their troubles.
func Watches(w io.Writer, list *client.WatchList) error {
	return write(w, func(t table) { t.watches(list.Watches) })
}

func (t table) watches(watches []client.Watch) {
	t.row("WATCH", "CHAIN", "READ TO", "LAG", "RUNS", "SUBJECTS")
	for _, w := range watches {
		t.row(w.Definition.Name, w.Definition.ChainID, w.ReadToBlock, w.LagBlocks, w.Runs, subjectCounts(&w))
	}
	for _, w := range watches {
		if w.Trouble != "" || w.Bad != nil {
			t.row()
		}
		t.field(w.Definition.Name, w.Trouble)
		if w.Bad != nil {
			t.row(w.Definition.Name, fmt.Sprintf("%s is %s: %s", w.Bad.Subject, w.Bad.State, w.Bad.Detail))
		}
	}
}

func subjectCounts(w *client.Watch) string {
	if w.Removing {
		return "being removed"
	}
	n := w.Subjects
	parts := []string{fmt.Sprint(n.Armed, " armed")}
	for _, other := range []struct {
		count int
		name  string
	}{
		{n.Closed, "closed"}, {n.Traded, "traded"}, {n.Outdated, "outdated"}, {n.Cooling, "cooling"}, {n.Crowded, "crowded"},
		{n.Invalid, "invalid"}, {n.Unresolved, "unresolved"}, {int(n.Dropped), "dropped"},
	} {
		if other.count > 0 {
			parts = append(parts, fmt.Sprint(other.count, " ", other.name))
		}
	}
	return strings.Join(parts, ", ")
}

// Watch prints one watch with its definition.
func Watch(w io.Writer, watch *client.Watch) error {
	return write(w, func(t table) {
		d := &watch.Definition
		t.row("contract", d.Contract)
		for _, event := range d.Events {
			t.row("event", event)
		}
		t.row("subject", strings.Join(d.Subject, ", "))
		t.row("from block", d.FromBlock)
		t.row("resolver", fmt.Sprintf("%s, with %d gas", d.Resolver, d.ResolverGas))
		t.row("max runs", d.MaxRuns)
		t.row("round", time.Duration(d.RoundMS)*time.Millisecond)
		t.field("changed", watch.Changed)
		t.row()
		t.watches([]client.Watch{*watch})
	})
}

func (t table) subjects(subjects []client.Subject) {
	t.row("SUBJECT", "STATE", "VERSION", "SINCE BLOCK", "NOTE")
	for _, s := range subjects {
		if !s.Until.IsZero() {
			s.Detail += "; the next run is at " + text(s.Until)
		}
		t.row(s.Subject, s.State, s.Version, s.SinceBlock, s.Detail)
	}
}

// Subjects prints a line for each.
func Subjects(w io.Writer, subjects []client.Subject) error {
	return write(w, func(t table) { t.subjects(subjects) })
}

// Subject prints a subject and its runs.
func Subject(w io.Writer, s *client.SubjectRuns) error {
	if err := write(w, func(t table) { t.subjects([]client.Subject{s.Subject}); t.row() }); err != nil {
		return err
	}
	return Orders(w, s.Runs)
}

// Preview prints what a definition would make of some subjects.
func Preview(w io.Writer, p *client.Preview) error {
	return write(w, func(t table) {
		defer t.risks(p.Risks)
		if len(p.Subjects) == 0 {
			t.row("No recent log names a subject. Unless the contract is new or quiet, check its address and the events' types.")
			return
		}
		again := 0
		t.row(fmt.Sprintf("At block %d, the resolver says:", p.Block))
		t.row()
		t.row("SUBJECT", "WOULD BE", "VERSION", "ORDER")
		for _, s := range p.Subjects {
			state, owed := s.Subject.State, s.Subject.Detail
			if s.TradesAgain {
				state, again = state+", TRADES AGAIN", again+1
			}
			if o := s.Order; owed == "" && o != nil {
				owed = fmt.Sprintf("%s to %s, %s", abridge(o.Data), o.To, moment(o))
			}
			t.row(s.Subject.Subject, state, s.Subject.Version, owed)
		}
		for _, event := range p.UnseenEvents {
			t.row()
			t.row("No recent log is of this event. Unless it is rare, check its name and types: " + strings.Join(strings.Fields(event), " "))
		}
		if again+p.Unexamined > 0 {
			t.row()
			t.row(fmt.Sprintf("%d subjects that have traded would trade again, and %d that are traded or closed have not been examined.", again, p.Unexamined))
		}
	})
}

func (t table) risks(risks []client.WatchRisk) {
	for _, r := range risks {
		t.row()
		t.row(fmt.Sprintf("It would %s trades: %s.", strings.ToUpper(r.Risk), r.Detail))
		if len(r.Subjects) > 0 {
			t.row("Among the subjects: " + strings.Join(r.Subjects, " "))
		}
	}
}

func moment(o *client.Request) string {
	switch {
	case o.Trigger != nil:
		return "when " + condition(o.Trigger)
	case !o.NotBefore.IsZero():
		return "at " + text(o.NotBefore)
	}
	return "AT ONCE"
}
