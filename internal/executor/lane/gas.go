package lane

import (
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
)

const (
	plainGas = params.TxGas
	// delegatedNoopGas is for a signer with code whose no-op cannot be estimated because it reverts.
	delegatedNoopGas = 100_000
	// relearnAfter is how long the price of storage is believed, and that the endpoints cannot simulate coming blocks.
	relearnAfter = time.Minute
)

// gasFacts is what the lane has learnt for choosing gas limits.
type gasFacts struct {
	// slotPrice is the gas for filling a storage slot, which is next read at slotPriceAt.
	slotPrice   uint64
	slotPriceAt time.Duration
	// simulateAt is when to ask again of endpoints that could not simulate coming blocks.
	simulateAt time.Duration
}

func (l *Lane) gas(head *chain.Head) check.Gas {
	return check.Gas{Head: head, Most: l.cfg.Policy.MaxGas, SlotPrice: l.slotPrice}
}

// noteSlotPrice asks again soon after a failure, but not in every batch: a chain may forbid creating contracts.
func (g *gasFacts) noteSlotPrice(answer *chain.Answer, now time.Duration) {
	if g.slotPriceAt = now + relearnAfter/10; answer.Status == chain.Answered {
		g.slotPrice, g.slotPriceAt = answer.Number.Uint64(), now+relearnAfter
	}
}

// noteNoopGas takes the estimate of a transaction from the signer to itself.
func (l *Lane) noteNoopGas(estimate *chain.Answer) {
	switch estimate.Status {
	case chain.Answered:
		l.view.NoopGas = l.gas(&l.head).Margin(estimate.Number.Uint64(), nil)
	case chain.Reverted:
		l.view.NoopGas = delegatedNoopGas
	default:
	}
}
