package dispatch

import (
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// overtakingPatience is how long a lane waits for another that has no funds or no key.
const overtakingPatience = 30 * time.Second

// overtaking is the wait of a lane's first open slot for its prerequisite to be mined again. It is zero if there is none.
type overtaking struct {
	order order.ID
	key   string
	// behind is the first open slot of the prerequisite's lane, which it has been since then.
	behind order.Slot
	since  time.Duration
}

// awaits reports whether a signed call waits for an undone prerequisite, and returns that one's lane unless another shard has it.
func (l *Leader) awaits(o *order.Order) (awaited *laneState, waits bool) {
	if o == nil || o.Failure != nil || o.Spec.After == "" || !l.ledger.Overtakes(o) {
		return nil, false
	}
	switch p := l.ledger.Prerequisite(o); {
	case p.Adoption != nil:
		return l.lanes[p.Adoption.Slot.Lane], true
	case p.HasSlot():
		return l.lanes[p.Slot().Lane], true
	}
	return nil, false
}

// hopeless reports whether a call waits for a nonce that its lane cannot use: it has no funds, or it needs a no-op and has no key.
func (l *Leader) hopeless(o *order.Order, awaited *laneState) bool {
	return awaited != nil && (awaited.queue.Health == wire.Unfunded || !awaited.configured && l.ledger.Prerequisite(o).Adoption != nil)
}

func (ln *laneState) firstOpen() order.Slot { return order.Slot{Lane: ln.id, Nonce: ln.state.Mined} }

// reviewOvertaking gives up the calls whose wait is hopeless, lest one lane stop every other.
// Any other cause may be common to all lanes, or ends with the prerequisite's own no-op.
func (l *Leader) reviewOvertaking(c *chainState) {
	reopened, now := l.ledger.Reopened(c.state.ID), l.now.Monotonic
	for _, ln := range c.lanes {
		was := ln.overtaking
		ln.overtaking = (overtaking{})
		if !reopened {
			continue
		}
		first := l.ledger.At(ln.firstOpen())
		awaited, waits := l.awaits(first)
		if !waits {
			continue
		}
		ln.overtaking = (overtaking{order: first.ID, key: first.Spec.After, since: was.since})
		if awaited != nil {
			ln.overtaking.behind = awaited.firstOpen()
		}
		if ln.overtaking != was || c.state.Halt != "" || l.catchesUp(c) || !l.hopeless(first, awaited) {
			ln.overtaking.since = now
		}
		if now-ln.overtaking.since >= overtakingPatience {
			var ids []order.ID
			for o := range l.unmined(ln) {
				if same, _ := l.awaits(o); same == awaited && l.hopeless(o, awaited) {
					ids = append(ids, o.ID)
				}
			}
			l.propose(ledger.Op{Overtaking: ids}, func(ledger.Outcome) {})
		}
	}
}

// reviewUndone names the orders whose ends the reorg of a final block has put in doubt.
func (l *Leader) reviewUndone() {
	if l.now.Monotonic < l.undoneAt {
		return
	}
	l.undoneAt = l.now.Monotonic + symptomsPeriod
	var warnings []wire.Warning
	for _, c := range l.chains {
		l.reviewOvertaking(c)
		var lanes []string
		for _, ln := range c.lanes {
			if keys := l.ledger.Undone(ln.id); keys != nil {
				lanes = append(lanes, fmt.Sprintf("lane %s from nonce %d, first %s", ln.id, ln.state.Final, strings.Join(keys, ", ")))
			}
		}
		if lanes != nil {
			warnings = append(warnings, wire.Warning{Kind: wire.EndsUndone, ChainID: c.state.ID, Detail: "the ends of orders are no longer final in " + strings.Join(lanes, "; ")})
		}
	}
	l.warnings.Set("undone", warnings...)
}
