package dispatch

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Some causes of delay are not in the ledger, since a million orders may share one. A client reads them as the order's last check.

// shower returns what prepares an order for a client. Any goroutine may call that.
func (l *Leader) shower() func(*order.Order) order.Redacted {
	// A new count makes a new map.
	unreadable, counts, suspensions, now := l.unreadableTriggers(), l.census.chains, l.suspensions, l.now.Wall
	unfed := l.failedFeeds()
	return func(o *order.Order) order.Redacted {
		if chain := counts[o.Spec.ChainID]; chain != nil && o.State <= order.Queued {
			if rule := chain.broken(o.Spec); rule != nil {
				return order.Redact(delayed(o, now, fmt.Sprintf("the policy has come to forbid it (%v), so it cannot be sent", rule)))
			}
		}
		if s := ledger.NewestCovering(suspensions, o.Spec); s != nil && o.State == order.Queued {
			return order.Redact(delayed(o, now, fmt.Sprintf("the suspension %s keeps it from being signed", s.Name)))
		}
		return unreadable.shown(unfed.shown(o))
	}
}

func delayed(o *order.Order, at order.Time, why string) *order.Order {
	marked := *o
	marked.LastCheck = &order.LastCheck{At: at, Failure: order.Failure{Detail: why}}
	return &marked
}

// prerequisiteNote says what an order with an unmet dependency waits for.
func (l *Leader) prerequisiteNote(o *order.Order) string {
	switch p := l.ledger.Prerequisite(o).Seconded(); {
	case p == nil:
		return fmt.Sprintf("it waits for %s, which has not been submitted", o.Spec.After)
	case p.State == order.Included:
		return fmt.Sprintf("it waits for block %d, with %s, to be final", p.Inclusion.Block.Number, p.Spec.Key)
	default:
		return fmt.Sprintf("it waits for %s, which is %s", p.Spec.Key, p.State)
	}
}

// withSibling names the order of its tag that an unsigned one waits for.
func (l *Leader) withSibling(o *order.Order) *order.Order {
	if o.State == order.Waiting && o.Dependency.Waits() && o.Hold == 0 {
		return delayed(o, l.now.Wall, l.prerequisiteNote(o))
	}
	if o.State != order.Queued {
		return o
	}
	guard := l.schedule.Guard(o.ID)
	_, blockedBy := l.ledger.ItemThrough(o, guard)
	switch sibling, ofOCO := l.ledger.Sibling(o, guard); {
	case l.schedule.Doomed(o.ID):
		return o
	case blockedBy == ledger.ForFinality:
		return delayed(o, l.now.Wall, "it waits until an earlier try, or the order that it follows, is final, since no guard can keep the two in turn")
	case sibling == nil && l.schedule.Ahead(o.ID) != "":
		return delayed(o, l.now.Wall, fmt.Sprintf("it waits for %s, which is ahead of it in its tag", l.schedule.Ahead(o.ID)))
	case sibling == nil:
		return o
	case sibling.Hold != 0:
		return delayed(o, l.now.Wall, fmt.Sprintf("it waits for %s, of its oco set, which is held because it may already have run", sibling.Spec.Key))
	case sibling.HasOpenTry() && !sibling.HasSlot(), sibling.IsMember() && sibling.Seat.Guard != guard:
		return delayed(o, l.now.Wall, fmt.Sprintf("it waits until the carriers of %s, with which it takes turns, are final", sibling.Spec.Key))
	case !ofOCO && sibling.Seconded().Inclusion != nil && sibling.Inclusion.Outcome != order.CallSucceeded:
		return delayed(o, l.now.Wall, fmt.Sprintf("%s, an exclusive order of its tag, %s", sibling.Spec.Key, missNote(sibling)))
	case !ofOCO && sibling.State == order.Included && l.ledger.Unagreed(o.Spec):
		return delayed(o, l.now.Wall, fmt.Sprintf("it waits for a second endpoint to report %s, an exclusive order of its tag", sibling.Spec.Key))
	case !ofOCO && sibling.State == order.Included:
		return delayed(o, l.now.Wall, fmt.Sprintf("it waits for %s, an exclusive order of its tag from another address, to be final", sibling.Spec.Key))
	case !ofOCO:
		return delayed(o, l.now.Wall, fmt.Sprintf("it waits for %s, an exclusive order of its tag, to be mined", sibling.Spec.Key))
	case sibling.Seconded().State == order.Included && sibling.Inclusion.Outcome != order.CallSucceeded:
		return delayed(o, l.now.Wall, fmt.Sprintf("%s, of its oco set, %s", sibling.Spec.Key, missNote(sibling)))
	default:
		return delayed(o, l.now.Wall, fmt.Sprintf("it waits for %s, of its oco set, to end", sibling.Spec.Key))
	}
}

func missNote(sibling *order.Order) string {
	return fmt.Sprintf("had no effect in block %d, but a reorg could still let that call succeed; so it waits until the block is final", sibling.Inclusion.Block.Number)
}

// lister is a peer that is being sent a listing from the disk.
type lister struct {
	Peer
	show       func(*order.Order) order.Redacted
	recovering bool
	generation uint64
}

func (p lister) Send(m *wire.Message) {
	m.Reply.Generation = p.generation
	if p.recovering && m.Reply.Problem == 0 {
		m.Reply.Detail = wire.Incomplete
	}
	for i, o := range m.Reply.Orders {
		m.Reply.Orders[i] = p.show(o.Order())
	}
	p.Peer.Send(m)
}
