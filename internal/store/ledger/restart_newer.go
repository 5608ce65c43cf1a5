package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A chain that the stores first hear of as they all restart may have been added, and traded on, by a history that they have lost.

func (c *chain) isInRestart() bool { return c.Restarted && !c.RestartVouched }

func (c *chain) isRemoved() bool {
	return !slices.ContainsFunc(c.lanes, func(ln *lane) bool { return ln.Key != order.Retired })
}

// fencesUnstartedFrom is the first version in which a restart marks every chain, and so each that is added on any later day.
const fencesUnstartedFrom = 8

// inheritRestart has new chains fenced if the shard has ever restarted, since nothing says how late a lost history's chain is put back.
// Nobody can vouch for a restart that has been cleared, or have outlived it, so that is passed on without its term.
func (l *Ledger) inheritRestart(added []uint64) {
	chains := l.sortedChains()
	cleared := slices.IndexFunc(chains, func(c *chain) bool { return c.RestartWindowEnd != 0 })
	open := slices.IndexFunc(chains, (*chain).isInRestart)
	for _, id := range added {
		switch c := l.chains[id]; {
		case cleared >= 0:
			c.Restarted, c.BeforeRestart = true, chains[cleared].BeforeRestart
		case open >= 0:
			c.Restarted, c.RestartedIn, c.BeforeRestart = true, chains[open].RestartedIn, chains[open].BeforeRestart
		}
	}
}

// extendRestart has such a chain share a restart that another has yet to clear, so that it is fenced too.
// So does one whose lanes were added, but had yet to start. added are the chains that the ledger has just heard of.
// A removed chain never clears a restart, so it counts only until another has.
func (l *Ledger) extendRestart(added []uint64) {
	if l.version >= fencesUnstartedFrom {
		l.inheritRestart(added)
		return
	}
	chains := l.sortedChains()
	cleared := slices.ContainsFunc(chains, func(c *chain) bool { return c.hasStarted() && !c.isInRestart() })
	i := slices.IndexFunc(chains, func(c *chain) bool { return c.hasStarted() && c.isInRestart() && (!cleared || !c.isRemoved()) })
	if i < 0 || l.version < RestartFenceFrom {
		return
	}
	for _, c := range chains {
		if !c.hasStarted() {
			c.Restarted, c.RestartVouched, c.FoundInRestart = true, false, c.FoundInRestart || slices.Contains(added, c.ID)
			c.RestartedIn, c.BeforeRestart = chains[i].RestartedIn, chains[i].BeforeRestart
		}
	}
}

// weighStart serves version 7, in which no operator is asked. It halts such a chain if a lane's key has been used on it.
func (l *Ledger) weighStart(c *chain, ln *lane) {
	if c.FoundInRestart && !c.RestartVouched && ln.First > 0 && !l.Recovering() {
		c.Halts.prove(c.lostInRestart())
	}
}
