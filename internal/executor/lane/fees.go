package lane

import (
	"fmt"
	"math"
	"math/bits"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	plainGas = params.TxGas
	// delegatedNoopGas is for a signer with code whose no-op cannot be estimated because it reverts.
	delegatedNoopGas = 100_000
	// nodeFeeCap is the most wei that nodes let one transaction offer for gas.
	nodeFeeCap = params.Ether
	// tipLifetime ends a suggestion when no block does: a chain may make none while its tip is too high for us.
	tipLifetime = time.Second
)

// market is what the chain last suggested.
type market struct {
	tip uint64
	// block is the head at which tip was asked for, at askedAt.
	block   order.BlockRef
	askedAt time.Duration
	noopGas uint64
	// slotPrice is the gas for filling a storage slot, which is next read at slotPriceAt.
	slotPrice   uint64
	slotPriceAt time.Duration
	// proven is a tip that miners took when they would not take the suggestion. It holds for the
	// nonces below provenBelow, which were open then.
	proven      uint64
	provenBelow order.Nonce
	// head is the newest seen, and rise how fast the base fee was climbing then.
	head chain.Head
	rise uint64
}

// prices are what a transaction must offer now, in wei per gas.
type prices struct {
	base, tip uint64
	// rise is how much base has lately climbed from one head to the next.
	rise uint64
	// headroom is how many times base a generous cap covers.
	headroom uint64
}

func (p prices) String() string {
	return fmt.Sprintf("the base fee is %d wei and the suggested tip %d", p.base, p.tip)
}

func (l *Lane) prices() prices {
	tip := max(l.market.tip, l.cfg.Profile.MinTip)
	return prices{base: l.head.BaseFee, tip: tip, rise: l.market.rise, headroom: l.cfg.Profile.FeeHeadroom}
}

// pricesFor raises the tip to the proven one if that holds for a slot. The evidence for it is thin,
// so it never pushes a call past its ceiling and into a no-op. A no-op follows it up to its own ceiling,
// and one that is running out of time offers all that it may.
func (l *Lane) pricesFor(s *slot) prices {
	usual, last := l.prices(), s.attempt.Fees
	raised, ceiling := usual, uint64(0)
	switch {
	case l.needsLastOffer(s):
		ceiling = l.noopCeiling(last.Gas, lastCallCap(s.order))
		raised.tip = ceiling - min(usual.base, ceiling)
	case s.order.Nonce >= l.market.provenBelow:
	case s.attempt.Kind == order.Noop:
		ceiling = l.noopCeiling(last.Gas, lastCallCap(s.order))
		raised.tip = min(l.market.proven, ceiling-min(usual.base, ceiling))
	default:
		ceiling, raised.tip = l.callCeiling(s.order.Spec, last.Gas), l.market.proven
	}
	if raised.tip <= usual.tip {
		return usual
	}
	if _, allowed := raised.replace(last, last.Gas, ceiling, false); !allowed {
		return usual
	}
	return raised
}

// see follows the base fee. A rise fades by half with each block, since one flat block does not end a rush.
func (m *market) see(head chain.Head) {
	if m.head.BlockRef == head.BlockRef {
		return
	}
	if m.rise /= 2; m.head.BaseFee != 0 && head.BaseFee > m.head.BaseFee {
		m.rise = max(m.rise, head.BaseFee-m.head.BaseFee)
	}
	m.head = head
}

func (m *market) note(answer *chain.Answer, at order.BlockRef, now time.Duration) {
	if m.block, m.askedAt = at, now; answer.Status == chain.Answered {
		m.tip = answer.Number.Uint64()
	}
}

// noteSlotPrice asks again soon after a failure, but not in every batch: a chain may forbid creating contracts.
func (m *market) noteSlotPrice(answer *chain.Answer, now time.Duration) {
	if m.slotPriceAt = now + relearnAfter/10; answer.Status == chain.Answered {
		m.slotPrice, m.slotPriceAt = answer.Number.Uint64(), now+relearnAfter
	}
}

// modest returns prices whose cap only covers the next few blocks, for a lane short of funds.
func (p prices) modest() prices {
	p.headroom = 0
	return p
}

func (p prices) covered(fees order.Fees) bool {
	return fees.Cap >= add(p.base, p.tip) && fees.Tip >= p.tip
}

// ampleTip adds a margin to the suggestion, which is only what past blocks paid: half of it, and the
// base fee's rise, because that shows blocks filling before the suggestion does. The margin ends at a
// quarter of the base fee. Where blocks are full of our own transactions, one without a bound would
// compound until it reached the ceiling, and stay there.
func (p prices) ampleTip() uint64 { return max(p.tip, min(add(add(p.tip, p.tip/2), p.rise), p.base/4)) }

// thin reports whether a rush is about to overtake a tip: it is near the suggestion, and far below
// what a new transaction offers. With a steady base fee, no tip that is covered is thin.
func (p prices) thin(fees order.Fees) bool { return fees.Tip/2 < p.tip && fees.Tip < p.ampleTip()/2 }

// first prices a new transaction, or reports that the ceiling does not allow one now.
func (p prices) first(gas, ceiling uint64) (order.Fees, bool) {
	fees := p.offer(gas, p.ampleTip(), ceiling)
	return fees, p.covered(fees)
}

// offer caps generously, since only the base fee of the block is paid, but leaves half of the
// ceiling for replacements unless the next few blocks need it.
func (p prices) offer(gas, tip, ceiling uint64) order.Fees {
	generous := min(add(times(p.base, p.headroom), tip), ceiling/2)
	feeCap := min(max(generous, add(times(p.base, 2), tip)), ceiling)
	return order.Fees{Gas: gas, Tip: min(tip, feeCap), Cap: feeCap}
}

// replace prices a replacement, or reports that the ceiling does not allow one. It starts from
// the last attempt as well as from the market: pools want a tenth more on the tip and the cap, and
// Besu on the effective price. escalate doubles the tip.
func (p prices) replace(last order.Fees, gas, ceiling uint64, escalate bool) (order.Fees, bool) {
	outbid := func(price uint64) uint64 { return add(price, price/10+1) }
	tip := add(outbid(last.Tip), p.base/10)
	if escalate {
		tip = add(tip, last.Tip)
	}
	fees := p.offer(gas, max(tip, p.ampleTip()), ceiling)
	fees.Cap = max(fees.Cap, outbid(last.Cap))
	return fees, fees.Cap <= ceiling && fees.Tip >= outbid(last.Tip) && p.covered(fees)
}

func add(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func times(a, b uint64) uint64 {
	if high, low := bits.Mul64(a, b); high == 0 {
		return low
	}
	return math.MaxUint64
}

func (l *Lane) ceilings() order.Ceilings {
	return l.cfg.Policy.Ceilings.Lower(l.chain.Ceilings).Lower(l.state.Ceilings)
}

// callCeiling returns the highest cap for an order's call with this gas limit.
func (l *Lane) callCeiling(spec *order.Spec, gas uint64) uint64 {
	budget := uint64(nodeFeeCap)
	if !spec.MaxFee.IsZero() && spec.MaxFee.LtUint64(budget) {
		budget = spec.MaxFee.Uint64()
	}
	return min(l.ceilings().Call, budget/max(gas, 1))
}

// noopCeiling returns the highest cap for the no-op of a call that was signed with callCap. An
// operator cannot lower it to where it would not replace that call, or any that is allowed now:
// the gap would never be filled.
func (l *Lane) noopCeiling(gas, callCap uint64) uint64 {
	set := l.ceilings()
	call := max(set.Call, callCap)
	return min(max(set.Noop, add(call, call/4)), l.cfg.Policy.Ceilings.Noop, nodeFeeCap/max(gas, 1))
}

// lastCallCap returns the cap of an order's last attempt that was not a no-op.
func lastCallCap(o *order.Order) (feeCap uint64) {
	for i := 0; i < len(o.Attempts) && o.Attempts[i].Kind != order.Noop; i++ {
		feeCap = o.Attempts[i].Fees.Cap
	}
	return feeCap
}

func (l *Lane) gas(head *chain.Head) check.Gas {
	return check.Gas{Head: head, Most: l.cfg.Policy.MaxGas, SlotPrice: l.market.slotPrice}
}

// withMargin turns a no-op's estimate into a gas limit.
func (l *Lane) withMargin(estimate uint64, call order.Call) uint64 {
	return l.gas(&l.head).Margin(estimate, call.Data)
}

// cost is the balance to set aside for a slot: enough for its transaction, or for a no-op at the
// ceiling should that have to replace it.
func (l *Lane) cost(tx order.Tx) uint256.Int {
	cost, noop := tx.MaxCost(), order.Fees{Gas: l.market.noopGas, Cap: l.noopCeiling(l.market.noopGas, tx.Fees.Cap)}.MaxFee()
	if cost.Lt(&noop) {
		cost = noop
	}
	if _, overflow := cost.AddOverflow(&cost, uint256.NewInt(l.cfg.Profile.L1FeeReserve)); overflow {
		cost.SetAllOne()
	}
	return cost
}

// spare returns the balance that no slot needs.
func (l *Lane) spare() (spare uint256.Int) {
	if l.state.Balance.Gt(&l.reserved) {
		spare.Sub(&l.state.Balance, &l.reserved)
	}
	return spare
}

// priceWithin prices a call generously if the budget allows, or else modestly, and takes its cost
// from the budget. allowed is false if a ceiling is in the way, and funded if the budget is.
func (l *Lane) priceWithin(budget *uint256.Int, call order.Call, market prices, price func(prices) (order.Fees, bool)) (fees order.Fees, allowed, funded bool) {
	for _, p := range [...]prices{market, market.modest()} {
		if fees, allowed = price(p); !allowed {
			break
		}
		if cost := l.cost(order.Tx{Call: call, Fees: fees}); !cost.Gt(budget) {
			budget.Sub(budget, &cost)
			return fees, true, true
		}
	}
	return fees, allowed, false
}
