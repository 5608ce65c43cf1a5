package lane

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// held reports whether a pause keeps a slot's call from going out, as no node is known to have had it.
func (l *Lane) held(s *slot) bool {
	return s.order.Nonce >= l.broadcast.reached && s.attempt.Kind != order.Noop && !s.order.Ended() && !s.stopping() && l.state.ModeOn(&l.chain) == order.Paused
}

// lastUnheld returns the highest nonce that a pause does not hold, or zero. Every held one below it is in its way.
func (l *Lane) lastUnheld() (nonce order.Nonce) {
	if l.state.ModeOn(&l.chain) == order.Paused {
		for s := range l.unmined(l.state.Mined) {
			if !l.held(s) {
				nonce = s.order.Nonce
			}
		}
	}
	return nonce
}

// hindrance returns what keeps a call from the chain through no fault of its order, or "". It may
// pass, so the call gets the time of any that blocks its lane. A line of such calls waits that time together.
func (l *Lane) hindrance(s *slot, lastUnheld order.Nonce) string {
	switch {
	case l.held(s) && s.order.Nonce < lastUnheld:
		return "it was held by a pause, and later nonces were waiting"
	case l.held(s):
	case s.doubt.Strength == evidence.Senders:
		return fmt.Sprintf("the call reverts from %s, which signed it, and not from another address", l.state.ID.Signer)
	case s.attempt.Fees.Gas > l.head.GasLimit:
		return fmt.Sprintf("its gas limit is %d, and a block holds %d", s.attempt.Fees.Gas, l.head.GasLimit)
	case s.due && (s.complaint == chain.BadGas || s.complaint == chain.NodeLimit):
		return complaints[s.complaint]
	}
	return ""
}

// missized reports whether the gas limit that we chose for a call may no longer suit it.
func (l *Lane) missized(s *slot) bool {
	return s.order.Spec.GasLimit == 0 && (s.reverted || s.complaint == chain.BadGas || s.attempt.Fees.Gas > l.head.GasLimit)
}
