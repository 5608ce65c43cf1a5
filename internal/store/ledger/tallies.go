package ledger

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Every store counts what has lately become of a chain's orders, so that a new leader goes on warning of it. No rule reads the counts.

//go:generate go tool msgp -io=false -tests=false -o tallies.gen.go
//msgp:vartuple Tally Tallied

// tallySpan is the time that one tally covers.
const tallySpan = 30 * time.Second

// LossReasons end an order that its client still wanted, and whose checks had not failed.
var LossReasons = [...]order.Reason{order.Expired, order.FeeLimit, order.Policy, order.Unincludable}

// Tally counts the outcomes of one span.
type Tally struct {
	// Lost is by the index in LossReasons.
	Lost            [4]int
	Mined, Reverted int
	// Refused counts the orders that failed their simulation.
	Refused int
	// Delayed counts those that were lost for that reason, which came after Lost had its size.
	Delayed int
}

// Tallies begin with the newest.
type Tallies [4]Tally

// Tallied is a chain's tallies, and the number of the newest one's span.
type Tallied struct {
	Tallies Tallies
	Span    int64
}

func (c *chain) tallied(version uint8) *Tallied {
	if version < 5 {
		return &c.unsavedTallied
	}
	return &c.Tallied
}

// at returns them as of a time. A clock that has gone back finds none.
func (t *Tallied) at(now order.Time) Tallied {
	later := Tallied{Span: int64(now) / tallySpan.Microseconds()}
	switch passed := later.Span - t.Span; {
	case passed == -1: // Clocks differ a little.
		return *t
	case passed >= 0 && passed < int64(len(t.Tallies)):
		copy(later.Tallies[passed:], t.Tallies[:])
	}
	return later
}

// Tallies returns what has become of a chain's orders in the last two minutes.
func (l *Ledger) Tallies(chainID uint64, now order.Time) Tallies {
	return l.chains[chainID].tallied(l.Version()).at(now).Tallies
}

func (l *Ledger) tally(old, o *order.Order) {
	if old == nil || old.Ended() || o.IsCarrier() {
		return
	}
	// A resting order that reaches its expiry has done as it was told.
	mined, failed := o.Inclusion != nil && old.Inclusion == nil, o.State == order.Failed && old.State != order.Waiting && o.Successor == ""
	if !mined && !failed {
		return
	}
	c := l.chains[o.Spec.ChainID]
	if c == nil {
		return
	}
	tallied := c.tallied(l.version)
	*tallied = tallied.at(l.now)
	t := &tallied.Tallies[0]
	if mined {
		t.Mined++
		if o.Inclusion.Outcome == order.CallReverted {
			t.Reverted++
		}
	}
	if !failed {
		return
	}
	if i := slices.Index(LossReasons[:], o.Failure.Reason); i >= 0 {
		t.Lost[i]++
	} else if o.Failure.Reason == order.SimulationReverted {
		t.Refused++
	} else if o.Failure.Reason == order.Delayed {
		t.Delayed++
	}
}

func (l *Ledger) noteSourceFault(fault *SourceFault) {
	if c := l.chains[fault.ChainID]; c != nil && l.version >= 5 {
		c.SourceFault = fault.Detail
	}
}

// SourceFault returns a chain's standing warning of a failing source as it began, or "".
func (l *Ledger) SourceFault(chainID uint64) string { return l.chains[chainID].SourceFault }
