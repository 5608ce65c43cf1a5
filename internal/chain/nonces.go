package chain

import "github.com/kestrel-perps/kestrel/internal/order"

// Nonces are the extremes of a signer's latest and pending nonces.
type Nonces struct{ Lowest, Highest order.Nonce }
