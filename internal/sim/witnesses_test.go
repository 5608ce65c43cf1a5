package sim

import (
	"github.com/kestrel-perps/kestrel/internal/dispatch"
	"github.com/kestrel-perps/kestrel/internal/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
	"github.com/kestrel-perps/kestrel/internal/witness"
)

// newPanel signs nothing, since no simulated witness makes a commit up.
func (w *world) newPanel() *witness.Panel {
	panel := &witness.Panel{Nonce: w.rand.Uint64(), Sign: func(*wire.Commit) {}}
	for _, h := range w.hosts {
		if h.Role == pki.Executor || h.Role == pki.Signer {
			panel.Expected = append(panel.Expected, h.Name)
		}
	}
	return panel
}

func (s *store) hear(from *end, commit *wire.Commit, panel *witness.Panel) {
	panel.Hear(from.other.owner.Name, *commit, s.monotonic())
	s.lead(func(dispatch.Clock) {})
}
