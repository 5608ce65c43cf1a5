package treasury

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

const (
	// lead is how far ahead a key's pace is paid for. It covers a top-up that loses its nonce to a no-op, and the next.
	lead = 2 * time.Minute
	// A treasury keeps one part in gasPart of its balance for fees. Its lane keeps a fifth for bumps, and would not sign more.
	gasPart = 4
	// No top-up is less than one part in dustPart of the usual one.
	dustPart = 10
)

// Key is one that may be topped up, and has no top-up on its way.
type Key struct {
	Address common.Address
	Balance uint256.Int
	// PerSecond is its pace, and Due the expected cost of its unmined slots and its share of the queue. Both are in wei.
	PerSecond, Due float64
}

// Purse is what a treasury has to pay with.
type Purse struct {
	// Balance is its own, of which Unmined is promised to top-ups on their way.
	Balance, Unmined uint256.Int
	// CapLeft is what its nonces have left of the daily cap, of which Unsigned is promised to top-ups that have none yet.
	CapLeft, Unsigned uint256.Int
}

// Promise counts an open top-up.
func (p *Purse) Promise(o *order.Order) {
	if o.State < order.Included {
		p.Unmined = plus(p.Unmined, o.Spec.Call.Value)
	}
	if o.State < order.Sent {
		p.Unsigned = plus(p.Unsigned, o.Spec.Call.Value)
	}
}

// Shortage is why a key gets less than it is due.
type Shortage uint8

// The shortages.
const (
	None Shortage = iota
	OfCap
	OfFunds
)

// Plan returns the transfers to make now. A key is due one if what it is expected to spend would leave it under rules.Below,
// and gets what would leave it with rules.Target. If there is too little, as many of the poorest as can share it evenly.
func Plan(rules *policy.Treasury, purse Purse, keys []Key) (transfers []order.Call, short Shortage) {
	keys = slices.SortedStableFunc(slices.Values(keys), func(a, b Key) int { return a.Balance.Cmp(&b.Balance) })
	var wanted uint256.Int
	for _, key := range keys {
		ahead := wei(key.Due + key.PerSecond*lead.Seconds())
		if mark := plus(rules.Below, ahead); key.Balance.Lt(&mark) {
			value := less(plus(rules.Target, ahead), key.Balance)
			transfers, wanted = append(transfers, order.Call{To: key.Address, Value: value}), plus(wanted, value)
		}
	}
	allowed, funds := less(purse.CapLeft, purse.Unsigned), less(purse.Balance, plus(purse.Unmined, divided(purse.Balance, gasPart)))
	budget := smaller(allowed, funds)
	if !wanted.Gt(&budget) {
		return transfers, None
	}
	short = OfFunds
	if budget == allowed {
		short = OfCap
	}
	return share(budget, transfers, divided(less(rules.Target, rules.Below), dustPart)), short
}

// share cuts transfers to fit a budget. It drops the last ones until each of the others can have more than dust.
func share(budget uint256.Int, transfers []order.Call, dust uint256.Int) []order.Call {
	for len(transfers) > 0 && !new(divided(budget, len(transfers))).Gt(&dust) {
		transfers = transfers[:len(transfers)-1]
	}
	slices.SortStableFunc(transfers, func(a, b order.Call) int { return a.Value.Cmp(&b.Value) })
	for i := range transfers {
		transfers[i].Value = smaller(transfers[i].Value, divided(budget, len(transfers)-i))
		budget = less(budget, transfers[i].Value)
	}
	return transfers
}
