package chain

import "github.com/kestrel-perps/kestrel/internal/order"

// Pools has the pending nonces of some signers, over all endpoints but those whose places are Unheard.
type Pools struct {
	// Highest is each signer's on any of them. Seconded is the highest that a quorum of them reaches, or zero.
	Highest, Seconded []order.Nonce
	Unheard           []int
}
