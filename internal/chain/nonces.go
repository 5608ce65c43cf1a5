package chain

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Nonces are the extremes of a signer's latest and pending nonces.
type Nonces struct{ Lowest, Highest order.Nonce }

// Extremes combines the lists of the endpoints that are not wrong. It returns nil if there is none.
func Extremes(lists []agree.Vote[[]Nonces]) (extremes []Nonces) {
	for _, list := range lists {
		if list.By.Wrong() {
			continue
		}
		if extremes == nil {
			extremes = slices.Clone(list.Value)
		}
		for i, own := range list.Value {
			extremes[i] = Nonces{min(extremes[i].Lowest, own.Lowest), max(extremes[i].Highest, own.Highest)}
		}
	}
	return extremes
}
