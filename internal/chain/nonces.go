package chain

import "github.com/kestrel-perps/kestrel/internal/order"

// Nonces are the extremes of a signer's latest and pending nonces.
type Nonces struct{ Lowest, Highest order.Nonce }

// Pools has the Nonces of some signers, over all endpoints but those whose places are Unheard.
type Pools struct {
	Nonces  []Nonces
	Unheard []int
	// Seconded has, for each signer, the highest nonce that a quorum of them reaches, or zero.
	Seconded []order.Nonce
}
