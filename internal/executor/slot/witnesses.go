package slot

import (
	"math/bits"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// witnesses is what each endpoint last said of a slot's call. See journal/bug-582-one-nodes-cap.md.
type witnesses struct {
	// took and refused have a bit for each endpoint's place.
	took, refused uint64
	quorum        int
	// pooled means that the last to take it also counted it in its pending nonce.
	pooled bool
}

// isRefusal reports whether a node has turned a transaction down for what it holds.
func isRefusal(class chain.Class) bool {
	return class == chain.BadGas || class == chain.NodeLimit || class == chain.Reverts || class == chain.NoFunds
}

// Witnessed takes what an endpoint has said of the slot's attempt.
func (s *Slot) Witnessed(by chain.Witness, class chain.Class) {
	w, bit := &s.witnesses, uint64(1)<<(by.Place%64)
	switch {
	case !s.isCall():
	case isRefusal(class):
		w.took, w.refused, w.quorum = w.took&^bit, w.refused|bit, by.Quorum
	case class == chain.Acknowledged || class == chain.SlotHeld:
		w.took, w.refused, w.quorum = w.took|bit, w.refused&^bit, by.Quorum
	}
}

// AnsweredWith takes the pending nonce, or zero, that came with a node's answer for the slot's attempt.
func (s *Slot) AnsweredWith(class chain.Class, pending order.Nonce) {
	if class == chain.Acknowledged {
		s.witnesses.pooled = s.Order.Nonce < pending
	}
}

// restsOnOneWord reports whether the call has been refused, and no quorum has either refused or taken it. So it may have met only one
// node's own limit. If its last try ran out of time too, a node that keeps it counts with one that refuses it, or it would never end.
func (s *Slot) restsOnOneWord(v *View) bool {
	w := &s.witnesses
	words := max(bits.OnesCount64(w.took), bits.OnesCount64(w.refused))
	if s.followsOverdueTry(v) && (w.pooled || !v.ShowsPool) {
		words = bits.OnesCount64(w.took | w.refused)
	}
	return w.refused != 0 && words < w.quorum
}
