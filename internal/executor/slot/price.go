package slot

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// usualHeadroom is how many times the base fee a cap covers, unless the lane is rich enough for more.
	usualHeadroom = 4
	// maxHintStep bounds how far one endpoint's suggestion can lift a tip beyond a raise.
	maxHintStep = 16
)

// Tip returns what a new order offers.
func (v *View) Tip(priority order.Priority) uint64 {
	return max(v.Prices.Tip[priority], v.Profile.MinTip)
}

// offer returns the market's tip, or as much of the suggested one as a call's limits leave room for. It is for an order, or
// with no ID for a no-op that opens a slot. The one that makes the trial offers less.
func (v *View) offer(priority order.Priority, id order.ID, spec *order.Spec, gas uint64) uint64 {
	least, suggested := v.Tip(priority), v.Prices.Suggested
	if priority == order.Urgent {
		suggested = times(suggested, wire.UrgentMargin)
	} else if v.Prices.TrialTip != 0 && v.Prices.Trial == id {
		least, suggested = min(least, v.Prices.TrialTip), v.Prices.TrialTip
	}
	return max(least, min(suggested, above(min(v.ownLimit(spec, gas), v.Ceilings.Call)/4*3, v.nextBaseFee())))
}

// tipAt returns what a slot should offer: no less than any that waits behind it.
func (v *View) tipAt(o *order.Order) uint64 {
	id, gas := o.ID, o.Newest().Fees.Gas
	if o.FillsFence() {
		id = 0
	}
	tip := v.offer(o.Spec.Priority, id, o.Spec, gas)
	for priority, end := range v.Ends {
		if o.Nonce < end {
			tip = max(tip, v.offer(order.Priority(priority), id, o.Spec, gas))
		}
	}
	return tip
}

// Price returns the least that a normal order must be able to pay now.
func (v *View) Price() uint64 { return add(v.Head.BaseFee, v.Tip(order.Normal)) }

// PriceToMeet returns what a normal order's max_fee must allow for a gas now, unless there is a backlog.
func (v *View) PriceToMeet() uint64 { return add(v.nextBaseFee(), v.Tip(order.Normal)) }

// TooHigh reports whether the ceiling prices every call out.
func (v *View) TooHigh() bool { return v.Price() > v.Ceilings.Call }

// nextBaseFee returns the most that the next block's base fee can be.
func (v *View) nextBaseFee() uint64 { return add(v.Head.BaseFee, v.Head.BaseFee/8) }

// nodeFeeCap returns the most wei that nodes let one transaction offer for gas.
func (v *View) nodeFeeCap() uint64 { return max(v.Profile.NodeFeeCap, params.Ether) }

// TrialPrice returns the price at which to simulate a call with this gas limit, which is zero if it is not known yet.
// It returns zero if the call may not be signed at the market's price, since it then waits for a lower one.
func (v *View) TrialPrice(spec *order.Spec, gas uint64) uint64 {
	if v.Price() > min(v.Ceilings.Call, v.ownLimit(spec, gas)) || gas == 0 && !spec.MaxFee.IsZero() {
		return 0
	}
	return v.Price()
}

// ownLimit returns the highest cap that an order's max_fee allows with this gas limit.
func (v *View) ownLimit(spec *order.Spec, gas uint64) uint64 {
	return v.limitBeside(v.Surcharge.of(spec, v.withMark(gas)), spec, gas)
}

// limitBeside is ownLimit with so many wei kept for other fees.
func (v *View) limitBeside(kept uint64, spec *order.Spec, gas uint64) uint64 {
	budget := v.nodeFeeCap()
	if !spec.MaxFee.IsZero() && spec.MaxFee.LtUint64(budget) {
		budget = above(spec.MaxFee.Uint64(), kept)
	}
	return budget / v.withMark(gas)
}

// NoopLimit returns the highest cap for a no-op that is to replace a call with callCap. No lowered ceiling
// keeps it from replacing that call, or any that is allowed now: the gap would never be filled.
func (v *View) NoopLimit(gas, callCap uint64) uint64 {
	ceiling := min(max(v.Ceilings.Noop, order.ReplacementCeiling(v.Ceilings.Call)), v.Configured.Noop)
	return min(max(ceiling, order.ReplacementCeiling(callCap)), v.nodeFeeCap()/v.withMark(gas))
}

// capFor returns a cap for a tip. Only the block's base fee is paid, so it is generous, but it leaves room under
// the limit for replacements unless the next two blocks need that room.
func (v *View) capFor(gas, tip, limit uint64) uint64 {
	base, headroom := v.Head.BaseFee, v.Profile.FeeHeadroom
	generous := min(add(times(base, headroom), tip), limit/4, v.Share/v.withMark(gas))
	usual := min(add(times(base, min(headroom, usualHeadroom)), tip), limit/4*3)
	return max(generous, usual, add(add(base, base/4), tip))
}

// fit brings an attempt's fees under a limit, and keeps them at least or above. It leaves room for one more replacement if the
// next block allows. Otherwise nothing can outbid it, so it offers the whole limit as its tip: tips that rise later cannot leave it behind.
func (v *View) fit(fees, least order.Fees, limit uint64) order.Fees {
	roomy := underbid(limit)
	switch {
	case fees.Cap <= roomy:
	case max(least.Cap, add(v.nextBaseFee(), fees.Tip)) <= roomy:
		fees.Cap = roomy
	case v.Profile.Replacement: // Past a ceiling that has been lowered, signers allow only the tip that it takes to replace.
		fees.Cap, fees.Tip = limit, min(max(least.Tip, v.Configured.Noop), limit)
	default:
		fees.Cap, fees.Tip = limit, min(fees.Tip, limit)
	}
	return fees
}

// outbid returns the least that pools take in place of a tip or a cap.
func outbid(price uint64) uint64 { return add(price, price/10+1) }

// underbid returns the most that can still be outbid within a limit.
func underbid(limit uint64) uint64 { return limit - limit/11 - min(limit, 1) }

// Delay is why an order cannot be signed now.
type Delay struct {
	Detail string
	// Needs, unless zero, means that the order's own limit is the cause, and is the highest price that it can meet, or wire.NoKnownPrice.
	Needs uint64
}

// First prices an order's first attempt, which may offer funds wei for its gas.
func (v *View) First(item *wire.Item, gas, funds uint64) (order.Fees, *Delay) {
	spec := item.Spec
	base, own, forGas := v.Head.BaseFee, v.ownLimit(spec, gas), v.limitBeside(0, spec, gas)
	tip := v.Tip(spec.Priority)
	least := min(tip, v.Tip(order.Normal))
	price, limit := add(base, least), min(own, v.Ceilings.Call)
	mayMeet := add(price, base/8)
	if spec.Priority != order.Urgent {
		mayMeet = max(mayMeet, v.Prices.Foreseen)
	}
	switch {
	case gas > v.Head.GasLimit:
		return order.Fees{}, &Delay{Detail: fmt.Sprintf("it needs %d gas, and a block holds %d", gas, v.Head.GasLimit), Needs: wire.NoKnownPrice}
	case price > v.Ceilings.Call:
		return order.Fees{}, &Delay{Detail: v.describe(least, limit)}
	case v.Surcharge.Unread && !spec.MaxFee.IsZero():
		return order.Fees{}, &Delay{Detail: "its max_fee must cover the L1 fee, and the chain's fee oracle could not be read"}
	case forGas < v.Ceilings.Call && mayMeet > forGas:
		// One full block, or the backlog's next few, would leave it in the way of orders that can pay.
		needs := min(forGas-(forGas-min(least, forGas))/9, price-1)
		return order.Fees{}, &Delay{Detail: v.describe(least, limit) + ", where it may meet " + order.Gwei(mayMeet), Needs: max(needs, 1)}
	case own < v.Ceilings.Call && mayMeet > own: // It names no price to wake at, since the leader does not see those fees fall.
		return order.Fees{}, &Delay{Detail: fmt.Sprintf("%s, since %s of its max_fee is kept for the L1 and operator fees", v.describe(least, limit), order.Gwei(v.Surcharge.of(spec, v.withMark(gas)))), Needs: wire.NoKnownPrice}
	}
	offer := v.offer(spec.Priority, item.Order, spec, gas)
	if item.Ahead { // Blocks take equal tips as they came, so it would be left out before any of the flood.
		tip, offer = tip+1, offer+1
	}
	fees, funded := v.first(gas, offer, limit, funds)
	if !funded {
		fees, funded = v.first(gas, tip, limit, funds)
	}
	if !funded {
		return fees, &Delay{Detail: wire.Unaffordable}
	}
	return fees, nil
}

// Reach returns the highest price that a call with so much gas could be bumped to, with so many wei for it.
func (v *View) Reach(spec *order.Spec, gas, funds uint64) uint64 {
	return min(v.Ceilings.Call, v.ownLimit(spec, gas), funds/v.withMark(gas))
}

// FirstNoop prices a no-op that opens a slot, or reports that the ceiling or the funds do not allow one.
func (v *View) FirstNoop(funds uint64) (order.Fees, bool) {
	limit := v.NoopLimit(v.NoopGas, 0)
	if v.Price() > limit {
		return order.Fees{}, false
	}
	if fees, funded := v.first(v.NoopGas, v.offer(order.Normal, 0, &order.Spec{}, v.NoopGas), limit, funds); funded {
		return fees, true
	}
	return v.first(v.NoopGas, v.Tip(order.Normal), limit, funds)
}

func (v *View) first(gas, tip, limit, funds uint64) (fees order.Fees, funded bool) {
	base := v.Head.BaseFee
	tip = min(tip, limit-base)
	affordable := funds / v.withMark(gas)
	fees = v.fit(order.Fees{Gas: gas, MarkGas: v.markGas(gas), Tip: tip, Cap: min(v.capFor(gas, tip, limit), affordable)}, order.Fees{}, limit)
	return fees, affordable >= min(add(base+tip, base/4), limit) && affordable >= fees.Cap
}

func (v *View) describe(tip, limit uint64) string {
	return fmt.Sprintf("the base fee is %s and the tip %s, and its limit allows %s a gas", order.Gwei(v.Head.BaseFee), order.Gwei(tip), order.Gwei(limit))
}

// replacement prices an attempt that outbids last and offers at least want, as far as limit allows.
// It reports whether there is one, and whether a block could take it.
func (v *View) replacement(last, want order.Fees, limit uint64) (order.Fees, bool) {
	least := order.Fees{Tip: outbid(last.Tip), Cap: outbid(last.Cap)}
	fees := order.Fees{Gas: want.Gas, MarkGas: v.markGas(want.Gas), Tip: max(want.Tip, least.Tip)}
	fees.Cap = max(want.Cap, least.Cap, v.capFor(want.Gas, fees.Tip, limit))
	fees = v.fit(fees, least, limit)
	return fees, fees.Cap >= least.Cap && fees.Cap >= v.Head.BaseFee
}

// reissue prices an attempt with other bytes than any that an order has had, which it does not outbid. That is enough for a
// node that holds none of them: one that has refused the last, or has dropped it and may call it "already known" for ever.
func (v *View) reissue(o *order.Order, want order.Fees, limit uint64) (order.Fees, bool) {
	last := o.Newest().Fees
	fees := order.Fees{Gas: want.Gas, MarkGas: v.markGas(want.Gas), Cap: min(last.Cap, limit)}
	used := func(a order.Attempt) bool { return a.Fees.Cap == fees.Cap }
	for ; slices.ContainsFunc(o.Attempts, used); fees.Cap-- {
		if fees.Cap == 0 {
			return fees, false
		}
	}
	fees.Tip = min(max(want.Tip, last.Tip), fees.Cap)
	return fees, fees.Cap >= add(v.Head.BaseFee, v.Profile.MinTip)
}

// afford lowers the cap of a slot's next attempt to what its funds pay for, and reports whether it is still worth signing.
// Beyond what it must offer, a call takes only its part of what is spare, since the other slots may need bumps too.
func (s *Slot) afford(kind order.Kind, fees order.Fees, v *View) (order.Fees, bool) {
	least := min(max(outbid(s.highest().Cap), add(v.Head.BaseFee, fees.Tip)), fees.Cap)
	funds, gas := s.funds(kind, v), max(fees.Limit(), 1)
	part := funds
	if kind != order.Noop {
		part = min(add(s.reserved(), v.Spare/max(uint64(v.Next-v.Mined), 1)), funds)
	}
	fees.Cap = max(min(fees.Cap, part/gas), least)
	return fees, least <= funds/gas
}

// raised returns the tip to try after one that was refused or passed over. The base fee gives the first step a size
// that matters, and meets Besu's rule that a replacement pays a tenth more in all.
func (v *View) raised(tip uint64) uint64 {
	tip = max(add(times(tip, 2), 1), v.Head.BaseFee/8, v.Profile.MinTip)
	return max(tip, min(add(v.Hint, v.Hint/2), times(tip, maxHintStep)))
}

// raisedCap returns the cap for a raise. Some nodes want it doubled too. Until one says so, it leaves room for twenty more raises,
// since the last that a limit allows has to tip all of it.
func (s *Slot) raisedCap(limit uint64) uint64 {
	most := limit/2 + 1
	if s.isCall() && s.Complaint <= chain.Acknowledged {
		most = limit / 8
	}
	return min(add(times(s.highest().Cap, 2), 1), most)
}

// towards returns the first of so many equal multiples that lead from a tip to most.
func towards(tip, most uint64, steps int) uint64 {
	if steps <= 1 || tip >= most {
		return most
	}
	from := float64(max(tip, 1))
	return uint64(from * math.Pow(float64(most)/from, 1/float64(steps)))
}

// replacementsLeft returns how many more attempts can outbid a cap within a limit, up to most.
func replacementsLeft(feeCap, limit uint64, most int) (count int) {
	for ; count < most && outbid(feeCap) <= limit; count++ {
		feeCap = outbid(feeCap)
	}
	return count
}

func add(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func above(a, b uint64) uint64 { return a - min(a, b) }

func times(a, b uint64) uint64 {
	if high, low := bits.Mul64(a, b); high == 0 {
		return low
	}
	return math.MaxUint64
}
