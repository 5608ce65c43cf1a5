package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A chain is followed from its head, so nothing shows who used a key before its lane started. It may have been a history that
// the stores have lost, whose orders would trade again. So such a lane starts only at a nonce that an operator has accepted,
// and a chain's first lanes start together, since an unused one could trade those orders as well. See journal/used-keys.md.

// acceptsNoncesFrom is the first version with that rule.
const acceptsNoncesFrom = 8

// asksOperator is false in a recovery, which has to fence every lane. It asks about those that were used before it ends.
func (l *Ledger) asksOperator() bool { return l.version >= acceptsNoncesFrom && !l.Recovering() }

func (ln *lane) startAt(n order.Nonce) {
	ln.Started, ln.First, ln.Base, ln.Final, ln.SettleTo, ln.Mined, ln.Next = true, n, n, n, n, n, n
	ln.Start, ln.Odd = laneStart{}, false
}

func (c *chain) hasStarted() bool {
	return slices.ContainsFunc(c.lanes, func(ln *lane) bool { return ln.Started })
}

// isSetAside reports whether other lanes start without this one. Neither a pause nor a removal is a word on who has used its key.
func (ln *lane) isSetAside() bool { return ln.Key == order.Retired && !ln.isUnaccepted() }

func (ln *lane) isUnaccepted() bool { return ln.Start.Used != 0 && ln.Start.Used != ln.Start.Accepted }

// startLanes takes the accounts at the cursor, for the lanes that have no first nonce.
func (l *Ledger) startLanes(c *chain, accounts []wire.Account) {
	var ready []*lane
	for i := range accounts {
		switch account, ln := &accounts[i], c.lane(accounts[i].Signer); {
		case ln == nil || ln.Started:
		case l.asksOperator():
			if c.noteUse(ln, account); account.Quiet && !ln.isUnaccepted() {
				ready = append(ready, ln)
			}
		case account.Quiet:
			ln.startAt(account.Nonce)
			l.weighStart(c, ln)
		}
	}
	if c.hasStarted() || !slices.ContainsFunc(c.lanes, func(ln *lane) bool { return !ln.isSetAside() && !slices.Contains(ready, ln) }) {
		for _, ln := range ready {
			ln.startAt(ln.Start.Used)
		}
	}
}

// noteUse takes a quiet account's nonce, which is agreed. Any other only shows that the nonce must be read again.
func (c *chain) noteUse(ln *lane, account *wire.Account) {
	switch ln.Start.Busy = account.Pending > account.Nonce; {
	case account.Quiet:
		ln.Start.UsedInRestart = ln.Start.UsedInRestart || ln.Start.Used == 0 && c.isInRestart()
		ln.Start.Used, ln.Odd = account.Nonce, false
	case account.Pending > ln.Start.Used:
		ln.Start.Used, ln.Odd = 0, false
	default:
		ln.Odd = ln.Start.Used != 0 && account.Nonce != ln.Start.Used
	}
}

// weighUse takes the agreed nonce of a lane that has not started.
func (ln *lane) weighUse(nonce order.Nonce) {
	if ln.Start.Used != 0 {
		ln.Start.Used, ln.Odd = nonce, false
	}
}

func (l *Ledger) acceptNonce(ln *lane, nonce order.Nonce) {
	isLate := nonce < ln.Start.Accepted && ln.Start.Accepted == ln.Start.Used
	if l.version >= acceptsNoncesFrom && !ln.Started && nonce != 0 && !isLate {
		ln.Start.Accepted = nonce
	}
}

// UsedNonce returns the agreed nonce of a lane that has not started. It is zero if that is unknown, or if the key is unused.
func (l *Ledger) UsedNonce(id order.LaneID) order.Nonce {
	_, ln := l.lane(id)
	return ln.Start.Used
}

// AwaitedLane returns the lane whose nonce an operator must accept before this one starts, which may be itself.
func (l *Ledger) AwaitedLane(id order.LaneID) (_ order.LaneID, waits bool) {
	c, ln := l.lane(id)
	switch {
	case ln.Started || l.Recovering():
	case ln.isUnaccepted():
		return id, true
	case !c.hasStarted():
		return c.awaited((*lane).isUnaccepted)
	}
	return order.LaneID{}, false
}

// BusyLane returns the lane whose key has a transaction pending that keeps this one from starting, which may be itself.
func (l *Ledger) BusyLane(id order.LaneID) (_ order.LaneID, waits bool) {
	c, ln := l.lane(id)
	if ln.Start.Busy || c.hasStarted() || l.Recovering() {
		return id, ln.Start.Busy
	}
	return c.awaited(func(other *lane) bool { return other.Start.Busy })
}

// awaited returns the first lane of some kind that a chain's first lanes would wait for.
func (c *chain) awaited(isOfKind func(*lane) bool) (_ order.LaneID, found bool) {
	for _, ln := range c.lanes {
		if isOfKind(ln) && !ln.isSetAside() {
			return ln.ID, true
		}
	}
	return order.LaneID{}, false
}

// HoldsUpRestart reports whether a restart waits for a lane that has no first nonce to fence from. A lost history may have used its key,
// and then it is the lost calls that keep it from starting. One that already waited for an operator holds up no lane that traded beside it.
func (l *Ledger) HoldsUpRestart(id order.LaneID) bool {
	c, ln := l.lane(id)
	passedOver := ln.Mode == order.Paused && ln.Start.Used == 0
	return c.isInRestart() && !ln.Started && !passedOver && !l.WaitedBeforeRestart(id)
}

// WaitedBeforeRestart reports whether a lane already awaited an operator when every store restarted, beside others that traded.
func (l *Ledger) WaitedBeforeRestart(id order.LaneID) bool {
	c, ln := l.lane(id)
	return ln.isUnaccepted() && !ln.Start.UsedInRestart && c.hasStarted()
}
