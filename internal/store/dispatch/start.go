package dispatch

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// awaitsOperator reports whether a lane cannot start before a nonce is accepted. That may take days, so its pools are not read meanwhile.
func (l *Leader) awaitsOperator(ln *laneState) bool {
	_, waits := l.ledger.AwaitedLane(ln.id)
	return waits
}

// whyUnstarted returns the health of a lane that has no first nonce.
func (l *Leader) whyUnstarted(ln *laneState) (_ wire.Health, detail string) {
	const together = "a chain's first lanes start together, and lane %s %s"
	awaited, waits := l.ledger.AwaitedLane(ln.id)
	busy, isBusy := l.ledger.BusyLane(ln.id)
	switch {
	case waits && awaited == ln.id:
		return wire.UsedKey, fmt.Sprintf("its nonce is %d. To accept that: %s", l.ledger.UsedNonce(ln.id), l.acceptCommand(ln.id))
	case waits: // That lane shows no command if it is paused or removed.
		return wire.Starting, fmt.Sprintf(together, awaited, "waits for an operator to accept its nonce: "+l.acceptCommand(awaited))
	case isBusy && busy == ln.id:
		return wire.Starting, "a transaction of its key is pending"
	case isBusy:
		return wire.Starting, fmt.Sprintf(together, busy, "has a transaction pending")
	}
	return wire.Starting, ""
}

func (l *Leader) acceptCommand(id order.LaneID) string {
	return fmt.Sprintf("kestrel key accept %d %#x --nonce %d", id.ChainID, id.Signer, l.ledger.UsedNonce(id))
}

// awaitsStart reports whether a restart waits for a lane to start. A key that has been removed counts until it has its tombstone.
func (l *Leader) awaitsStart(ln *laneState) bool {
	return (ln.configured || ln.state.Key != order.Retired) && l.ledger.HoldsUpRestart(ln.id)
}
