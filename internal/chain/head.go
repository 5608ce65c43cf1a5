package chain

import "github.com/kestrel-perps/kestrel/internal/order"

// ToFollow returns the head that a follower is to reach. If that is Backed, only its number and hash are known.
func (h Head) ToFollow() Head {
	if h.Backed == (order.BlockRef{}) {
		return h
	}
	return Head{BlockRef: h.Backed}
}
