package ledger

import (
	"slices"
)

// termsKept is how many of the newest terms are remembered. A witness of an earlier one proves nothing.
const termsKept = 256

// Version returns the version at which the shard runs. Nothing newer may be written or sent.
func (l *Ledger) Version() uint8 { return max(firstSummed, l.lineage.Raised) }

// Blank reports whether the shard has had no chain, no order and no version of its own, so that it may start at the newest.
func (l *Ledger) Blank() bool {
	return len(l.chains) == 0 && l.meta.LastOrder == 0 && l.lineage.Raised == 0 && len(l.lineage.Terms) == 0
}

// oldestReader returns the format of a command's entry. Only one that raises the version needs the
// new number: an older build stops there, and so reads none that follows.
func (c *Command) oldestReader() uint8 {
	format := uint8(firstSummed)
	for i := range c.Ops {
		format = max(format, c.Ops[i].Raise)
	}
	return format
}

func (l *Ledger) raise(to uint8) {
	l.lineage.Raised = max(l.lineage.Raised, to)
	l.dependents.spoilAll()
	l.drawTickets()
}

func (l *Ledger) beginTerm(id uint64) {
	if l.lineage.Terms = append(l.lineage.Terms, term{ID: id}); len(l.lineage.Terms) > termsKept {
		l.lineage.Terms = l.lineage.Terms[1:]
	}
	l.drawTickets()
}

// extendLineage adds a command to its term.
func (l *Ledger) extendLineage() {
	if l.version < firstSummed {
		return
	}
	if terms := l.lineage.Terms; len(terms) > 0 {
		terms[len(terms)-1].Last = l.meta.Applied
		l.date(&terms[len(terms)-1])
	}
}

// LastCommand returns the index of the newest command, and the ID of its term.
func (l *Ledger) LastCommand() (termID, index uint64) {
	if terms := l.lineage.Terms; len(terms) > 0 {
		return terms[len(terms)-1].ID, terms[len(terms)-1].Last
	}
	return 0, 0
}

// Lacks reports whether it is certain that this history has no command of a term at an index.
func (l *Ledger) Lacks(termID, index uint64) bool {
	terms := l.lineage.Terms
	if i := slices.IndexFunc(terms, func(t term) bool { return t.ID == termID }); i >= 0 {
		return index > terms[i].Last
	}
	return len(terms) < termsKept || index > terms[0].Last
}
