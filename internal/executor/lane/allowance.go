package lane

import (
	"math"

	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// openPart is the part of an allowance that may be open at once. What is signed must be cleared, even if miners then want several times as much.
const openPart = 4

// allowance keeps a restart's fence to half of what a lane has beyond its reserve, so that it can still trade. An open call
// reserves about twice a no-op's price or more, so those no-ops cover as many as the lane could have had.
type allowance struct {
	// end is where the fence ends, and balance the lane's highest since it began.
	end     order.Nonce
	balance uint64
	// Its no-ops below counted were priced at cost in all, and those from there on at each.
	counted    order.Nonce
	cost, each uint64
	// spent means that the last pricing found no open slot, and no funds for a no-op.
	spent bool
}

// inRestartFence reports whether the lane has a restart's fence to get through. A recovery's has its chain halted.
func (l *Lane) inRestartFence() bool { return l.state.Fence > l.state.Mined && l.chain.Halt == "" }

// isFenceCutShort reports whether all is mined that the lane can afford of a restart's fence.
func (l *Lane) isFenceCutShort() bool {
	a := &l.fence.allowance
	return l.inRestartFence() && a.end == l.state.Fence && a.spent && len(l.slots) == 0 || l.line.CannotRaiseFence(&l.view)
}

// begin counts what an earlier holder has spent on the fence, at so many wei for each no-op.
func (a *allowance) begin(l *Lane, each uint64) {
	end := l.state.Fence
	from := min(l.state.Next, end-min(end, order.Nonce(min(l.window(), wire.CheapFence))))
	*a = allowance{counted: from, each: each, end: end, balance: l.balanceBehindCalls()}
	a.balance += min(each*uint64(max(l.state.Mined, from)-from), math.MaxUint64-a.balance)
}

// noopCost returns the wei that a new no-op would pay, which is never zero.
func (l *Lane) noopCost(v *slot.View) uint64 {
	fees, _ := v.FirstNoop(math.MaxUint64)
	fees.Cap = min(fees.Cap, v.Head.BaseFee+fees.Tip)
	return max(saturated(new(l.cost(order.Tx{Fees: fees}))), 1)
}

// balanceBehindCalls returns the least that is left once the calls ahead of the fence are mined.
func (l *Lane) balanceBehindCalls() uint64 {
	left := l.state.Balance
	for s := range l.unmined(l.state.Mined) {
		if !s.Order.FillsFence() {
			left = less(left, s.cost)
		}
	}
	return saturated(&left)
}

func (l *Lane) halfSpare(balance uint64) uint64 {
	return (balance - min(l.view.Reserve(), balance)) / 2
}

// room returns how many more no-ops may be opened now, at so many wei for each.
func (a *allowance) room(l *Lane, each uint64) int {
	v := &l.view
	if a.end != l.state.Fence {
		a.begin(l, each)
	}
	a.balance = max(a.balance, l.balanceBehindCalls())
	a.cost += a.each * uint64(l.state.Next-a.counted)
	a.counted, a.each = l.state.Next, each
	var open int
	for s := range l.unmined(l.state.Mined) {
		if s.Order.FillsFence() {
			open++
		}
	}
	count := func(wei uint64) int { return int(min(wei/each, math.MaxInt32)) }
	// The balance shows what bumps have cost, but may be older than the last block.
	half, spent := l.halfSpare(a.balance), max(a.cost, a.balance-min(v.Balance, a.balance)+each*uint64(open))
	if a.cost == 0 {
		return max(count(half/openPart), 1)
	}
	return min(count(half-min(spent, half)), max(count(half/openPart), 1)-open)
}
