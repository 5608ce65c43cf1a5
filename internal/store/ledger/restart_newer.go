package ledger

import "slices"

// A chain that the stores first hear of as they all restart may have been added, and traded on, by a history that they have lost.

func (c *chain) hasStarted() bool {
	return slices.ContainsFunc(c.lanes, func(ln *lane) bool { return ln.Started })
}

// extendRestart has such a chain share a restart that another has yet to clear, so that it is fenced too.
func (l *Ledger) extendRestart() {
	chains := l.sortedChains()
	i := slices.IndexFunc(chains, func(c *chain) bool { return c.Restarted && !c.RestartVouched && c.hasStarted() })
	if i < 0 || l.version < RestartFenceFrom {
		return
	}
	for _, c := range chains {
		if !c.hasStarted() {
			c.Restarted, c.FoundInRestart, c.RestartVouched = true, true, false
			c.RestartedIn, c.BeforeRestart = chains[i].RestartedIn, chains[i].BeforeRestart
		}
	}
}

// weighStart halts such a chain if a lane's key has been used on it. Following begins at the head, so nothing will show by whom.
func (l *Ledger) weighStart(c *chain, ln *lane) {
	if c.FoundInRestart && !c.RestartVouched && ln.First > 0 && !l.Recovering() {
		c.Halts.prove(c.lostInRestart())
	}
}
