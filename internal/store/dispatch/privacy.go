package dispatch

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// shouldBePrivate reports whether a chain's calls are to go only to relays. One node's file is enough for that. The ledger keeps it, since that
// node may die. It ends when no file lists a relay, an operator has drained the chain, and no call that was signed in private can be sent again.
func (l *Leader) shouldBePrivate(c *chainState) bool {
	if l.ledger.Version() < 6 {
		return false
	}
	mayEnd := l.files.settled && c.drained()
	return l.listsRelays(c) || c.state.Private && !mayEnd
}

// listsRelays reports whether any node's file does.
func (l *Leader) listsRelays(c *chainState) bool {
	for _, node := range l.files.byName {
		if wire.Digest(node.Parts, wire.PartRelays, c.state.ID) != 0 {
			return true
		}
	}
	return false
}

func (l *Leader) warnOfUnlistedRelays() {
	const detail = "the chain is private, and no node's file lists a relay. Put relays back, or drain the chain to make it public"
	var warnings []wire.Warning
	for _, c := range l.chains {
		if c.state.Private && l.files.settled && !l.listsRelays(c) {
			warnings = append(warnings, wire.Warning{Kind: wire.NoRelay, ChainID: c.state.ID, Detail: detail})
		}
	}
	l.warnings.Set("relays", warnings...)
}

func (c *chainState) drained() bool {
	return c.state.Mode == order.Draining && !slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return ln.state.Final < ln.state.Next })
}
