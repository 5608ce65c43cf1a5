package ledger

import (
	"cmp"
	"slices"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A try in a carrier is open until a final block shows that it cannot run. Its order's success shows that, and so does a time past
// the carrier's. If either comes before its slot is final, which on a dead lane it may never be, the try lapses.
// It then never changes, so neither does an order that has ended. What its carrier still pays for it is the carrier's own.
// See journal/lapsed-tries.md.

// lapsesPerApply bounds a command's time when a lane has very many members.
const lapsesPerApply = 256

var (
	anotherTryRan = order.Failure{Reason: order.Delayed, Detail: "another try of the order ran first"}
	timeRanOut    = order.Failure{Reason: order.Delayed, Detail: "its carrier was not mined in time"}
)

// lapse edits an open try. What a block that is not final did with it could still change, so it is dropped.
func lapse(try *order.Try, why order.Failure, now order.Time) {
	try.Open, try.Inclusion, try.Failure, try.EndedAt = false, order.Inclusion{}, why, now
	reseat(try).Lapsed = true
}

func lapsed(try *order.Try) bool { return try.Seat != nil && try.Seat.Lapsed }

// closeOtherTries edits an order that has just confirmed, so that its ticket is used for good.
func (l *Ledger) closeOtherTries(o *order.Order) {
	for i := range o.Tries {
		switch try := &o.Tries[i]; {
		case !try.Open:
		case minedAs(try) != nil && try.Inclusion.Block.Number <= l.chains[try.Slot.Lane.ChainID].Final:
			try.Open, try.EndedAt = false, l.now
		default:
			lapse(try, *l.asKnown(anotherTryRan), l.now)
		}
	}
}

// returnShares gives carriers the shares that a change of an order has dropped.
func (l *Ledger) returnShares(old, fresh *order.Order) {
	for i := range old.Tries {
		was := &old.Tries[i]
		if !was.Open || was.Inclusion.Fee.IsZero() || takesPart(fresh, was.Seat.Carrier) {
			continue
		}
		l.update(l.order(was.Seat.Carrier), func(carrier *order.Order) {
			carrier.Inclusion = new(*carrier.Inclusion)
			unshare(carrier.Inclusion, &was.Inclusion)
		})
	}
}

func unshare(whole, part *order.Inclusion) {
	if part.UpdateFee != nil {
		whole.UpdateFee = new(uint256.Int).Add(cmp.Or(whole.UpdateFee, new(uint256.Int)), part.UpdateFee)
	}
	if share := &part.Fee; !share.IsZero() {
		whole.Unshared = new(uint256.Int).Add(cmp.Or(whole.Unshared, new(uint256.Int)), share)
	}
}

// takesPart reports whether an order still shows what becomes of one of its carriers.
func takesPart(o *order.Order, carrier order.ID) bool {
	i := tryIn(o, carrier)
	return shows(o, carrier) || i >= 0 && !lapsed(&o.Tries[i])
}

// isOpenIn reports whether a carrier can still run an order.
func isOpenIn(o *order.Order, carrier order.ID) bool {
	i := tryIn(o, carrier)
	return shows(o, carrier) && !o.Ended() || i >= 0 && o.Tries[i].Open
}

// lapseCarriers closes the tries in unmined carriers whose time has passed in a final block.
func (l *Ledger) lapseCarriers(c *chain) {
	if c.Reached == 0 || l.Recovering() || c.Halt != "" || c.Fork != 0 {
		return
	}
	for _, ln := range c.lanes {
		surelyUnmined := !ln.doubted() && ln.Halt == "" && ln.Halts.Doubt == none
		// A group remembers only its newest slot in each lane, so none may lapse while an earlier one is open.
		if surelyUnmined && ln.Final == ln.Mined {
			l.lapseInTurn(c, ln)
		}
	}
}

func (l *Ledger) lapseInTurn(c *chain, ln *lane) {
	for nonce, left := max(ln.LapsedTo, ln.Mined), lapsesPerApply; nonce < ln.Next && left > 0; nonce++ {
		if o := l.inSlot(ln, nonce); o != nil && o.IsCarrier() {
			reopened := o.Ended() // by the reorg of a final block
			if o.Manifest.Until >= c.Reached || reopened || l.worthWaitingFor(c, ln, o) {
				return
			}
			l.lapseMembers(o)
			left -= len(o.Manifest.Members)
		}
		ln.LapsedTo = nonce + 1
	}
}

// worthWaitingFor reports whether a lane can still send a carrier of which a member is due. What holds that up, such as high fees,
// would hold up the next too, and the member would pay for one after another.
func (l *Ledger) worthWaitingFor(c *chain, ln *lane, carrier *order.Order) bool {
	cost := carrier.Newest().Fees.MaxFee()
	cost.Add(&cost, &carrier.Spec.Call.Value)
	if ln.ModeOn(&c.Chain) == order.Paused || ln.Balance.Lt(&cost) {
		return false
	}
	return slices.ContainsFunc(carrier.Manifest.Members, func(m order.Member) bool {
		e := l.orders.byID.get(m.Order) // One that is due is in memory.
		return e != nil && (e.order.State == order.Queued || e.order.State == order.Sent) && e.order.Failure == nil
	})
}

func (l *Ledger) lapseMembers(carrier *order.Order) {
	why := *l.asKnown(timeRanOut)
	if blamesItsCall(carrier) {
		why.Reason = order.Unincludable
	}
	for _, stale := range l.members(carrier) {
		l.closeTry(l.order(stale.ID), carrier, func(try *order.Try) { lapse(try, why, l.now) })
	}
}

func (l *Ledger) hasLapsed(ln *lane, nonce order.Nonce) bool {
	if nonce >= ln.LapsedTo {
		return false
	}
	o := l.inSlot(ln, nonce)
	return o != nil && o.IsCarrier()
}

// forgetLapses follows the reorg of a final block.
func (c *chain) forgetLapses() {
	c.Reached = 0
	for _, ln := range c.lanes {
		ln.LapsedTo = 0
	}
}

// blamesItsCall reports whether a carrier has a no-op of the kind that counts against its members. Time alone counts against none,
// since an outage must end no order.
func blamesItsCall(carrier *order.Order) bool {
	return carrier.Failure != nil && carrier.Failure.Reason.MayPass() && carrier.Failure.Reason != order.Delayed
}
