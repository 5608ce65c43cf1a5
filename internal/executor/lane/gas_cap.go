package lane

import (
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
)

// capLasts is how long the lane believes what it has read of the chain's cap on a transaction's gas.
const capLasts = 5 * time.Minute

// gasCap is what it knows of that. It asks only if max_gas and the blocks would allow more.
type gasCap struct {
	// until is how long the chain is believed to have the cap.
	until time.Duration
	// read, unless zero, is the ID of the read that is out. The next begins at readAt.
	read   uint64
	readAt time.Duration
}

func (l *Lane) stepGasCap() {
	c := &l.gasCap
	if min(l.cfg.Policy.MaxGas, l.head.GasLimit) > params.MaxTxGas && l.abreast && c.read == 0 && l.now >= c.readAt {
		c.read = l.nextID()
		l.world.Confirm(c.read, quota.Sweep, l.head.BlockRef, check.CapQueries(l.state.ID.Signer))
	}
}

// noteGasCap takes the answers to any read, and reports whether they were stepGasCap's.
func (l *Lane) noteGasCap(id uint64, answers []chain.Answer) bool {
	c := &l.gasCap
	if id != c.read {
		return false
	}
	c.read, c.readAt = 0, l.now+relearnAfter
	switch capped, known := check.HasCap(answers); {
	case capped:
		c.until, c.readAt = l.now+capLasts, l.now+capLasts/2
	case known:
		c.until, c.readAt = 0, l.now+capLasts/2
	}
	return true
}

// withinCap returns so much gas, or the cap if the chain is known to take no more.
func (l *Lane) withinCap(gas uint64) uint64 {
	if l.now < l.gasCap.until {
		return min(gas, params.MaxTxGas)
	}
	return gas
}
