package schedule

import (
	"github.com/kestrel-perps/kestrel/internal/chain/halving"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// One member's trouble stays its own. A member whose check fails changes no state, so any number of those can share the head of a
// carrier, and each is checked as if it stood first. That takes no call of its own. See journal/one-members-trouble.md.

const (
	// An order rides alone once aloneAfterLost of its carriers have stuck, or aloneAfterFailed of its checks have failed behind a member that ran.
	aloneAfterLost, aloneAfterFailed = 2, 3
)

// ridesAlone reports whether company must cost an order no more. Any other member can get a carrier its no-op by being a call that no
// miner takes, and any member ahead can make a check fail. An order that the ledger keeps refusing costs the others.
func (t *Ticket) ridesAlone() bool {
	lost := 0
	for i := range t.order.Tries {
		if try := &t.order.Tries[i]; wasLost(try) && !try.Seat.Excused {
			lost++
		}
	}
	isLastTry := !t.order.MayTryAfterNoop()
	return lost >= aloneAfterLost || isLastTry || t.isSuspect() || t.failedBehind >= aloneAfterFailed || t.survived < 0
}

// mostCompany returns how many members an order's next carrier may have: half as many as the last that never brought it into a block.
// That holds for one that a member's cancellation stopped too, since anyone can cancel on purpose.
func (t *Ticket) mostCompany() int {
	most := halving.None
	for i := range t.order.Tries {
		if try := &t.order.Tries[i]; wasLost(try) {
			most = min(most, halving.Half(try.Seat.Members))
		}
	}
	return most
}

func wasLost(try *order.Try) bool { return try.Seat != nil && try.Inclusion.Record == nil }

// mayFollow reports whether a rider may be the next member after another. One that has failed behind others needs the head.
// It makes its updates even if it fails again, so only those that need the same may follow it.
func (r *rider) mayFollow(ahead *rider) bool {
	switch {
	case r.item.Leads, r.class == solitary, r.class != ahead.class, r.failedBehind > ahead.failedBehind:
		return false
	}
	return ahead.failedBehind == 0 || r.feeds == ahead.feeds
}

// Moves reports whether blocks are still taking a lane's slots. Its carriers then only stand in a queue, however late one send is.
// The block that took the last slot is one of those that a call may wait for.
func (ln *Lane) Moves() bool {
	return ln.flowing && ln.BlocksSinceMove() < max(int(ln.chain.profile.InclusionBlocks)-1, 1)
}
