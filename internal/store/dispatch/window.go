package dispatch

import (
	"cmp"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A chain's window is the most unmined slots that each of its lanes may have. The ledger enforces it, and a
// recovery's fence must cover the widest that the lost history can have had. The ledger knows the windows
// before that history, and the configuration the one at its end. Only the witnesses know those between.

func (c *chainState) configuredWindow() uint64 {
	return uint64(cmp.Or(c.profile.Window, c.profile.MaxInFlightPerSigner))
}

// reviewRules brings the ledger's windows, and its rules for after and for privacy, into line with the configuration.
func (l *Leader) reviewRules() {
	l.warnOfUnlistedRelays()
	if l.rulesProposed > 0 {
		return
	}
	for _, c := range l.chains {
		change := func(op ledger.Op) {
			l.rulesProposed++
			l.propose(op, func(ledger.Outcome) {
				l.rulesProposed--
				l.streamChain(c)
			})
		}
		if window := c.configuredWindow(); window != 0 && window != c.state.Window {
			change(ledger.Op{Window: &wire.ChainWindow{ChainID: c.state.ID, Window: window}})
		}
		if included := c.profile.AfterIncluded; included != c.state.AfterIncluded {
			change(ledger.Op{AfterRule: &ledger.AfterRule{ChainID: c.state.ID, Included: included}})
		}
		if private := l.shouldBePrivate(c); private != c.state.Private {
			change(ledger.Op{Privacy: &ledger.Privacy{ChainID: c.state.ID, Private: private}})
		}
	}
}

// widestWindow returns the widest window that the ledger or any witness remembers for a chain.
func (l *Leader) widestWindow(c *chainState) uint64 {
	widest := l.ledger.WidestWindow(c.state.ID)
	if l.cfg.Witnesses == nil {
		return widest
	}
	attestations, _ := l.cfg.Witnesses.Attestations()
	for i := range attestations {
		for _, w := range attestations[i].Commit.Widest {
			if w.ChainID == c.state.ID {
				widest = max(widest, w.Window)
			}
		}
	}
	return widest
}

// widestWindows is what witnesses are shown. It takes the place of what they remembered, and so includes that.
func (l *Leader) widestWindows() (windows []wire.ChainWindow) {
	for _, c := range l.chains {
		if widest := l.widestWindow(c); widest != 0 {
			windows = append(windows, wire.ChainWindow{ChainID: c.state.ID, Window: widest})
		}
	}
	return windows
}

// windowToFence also covers a lost history that ran at another version than the state which is left.
func (l *Leader) windowToFence(c *chainState) uint64 {
	return max(l.widestWindow(c), uint64(c.profile.Window), uint64(c.profile.MaxInFlightPerSigner))
}
