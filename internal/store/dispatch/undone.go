package dispatch

import (
	"fmt"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// reviewUndone names the orders whose ends the reorg of a final block has put in doubt.
func (l *Leader) reviewUndone() {
	if l.now.Monotonic < l.undoneAt {
		return
	}
	l.undoneAt = l.now.Monotonic + symptomsPeriod
	var warnings []wire.Warning
	for _, c := range l.chains {
		var lanes []string
		for _, ln := range c.lanes {
			if keys := l.ledger.Undone(ln.id); keys != nil {
				lanes = append(lanes, fmt.Sprintf("lane %s from nonce %d, first %s", ln.id, ln.state.Final, strings.Join(keys, ", ")))
			}
		}
		if lanes != nil {
			warnings = append(warnings, wire.Warning{Kind: wire.EndsUndone, ChainID: c.state.ID, Detail: "the ends of orders are no longer final in " + strings.Join(lanes, "; ")})
		}
	}
	l.warnings.Set("undone", warnings...)
}
