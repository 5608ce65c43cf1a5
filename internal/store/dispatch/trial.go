package dispatch

import "github.com/kestrel-perps/kestrel/internal/wire"

// askForProbe has a lane with no open slot send a no-op, which tries a lower tip.
func (ln *laneState) askForProbe() {
	m := ln.header()
	m.Probe = true
	ln.holder.Send(&wire.Message{LaneState: m})
}
