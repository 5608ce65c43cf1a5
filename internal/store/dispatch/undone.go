package dispatch

import (
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// overtakingPatience is how long a lane waits for another that has no funds.
const overtakingPatience = 30 * time.Second

// overtaking is the wait of a lane's first open slot for its prerequisite to be mined again. It is zero if there is none.
type overtaking struct {
	order order.ID
	key   string
	// behind is the first open slot of the prerequisite's lane, which it has been since then.
	behind order.Slot
	since  time.Duration
}

// awaitedLane returns the lane of the undone prerequisite for which a signed call waits, or nil.
func (l *Leader) awaitedLane(o *order.Order) *laneState {
	if o == nil || o.Failure != nil || o.Spec.After == "" || !l.ledger.Overtakes(o) || !l.ledger.Prerequisite(o).HasSlot() {
		return nil
	}
	return l.lanes[l.ledger.Prerequisite(o).Slot().Lane]
}

func (ln *laneState) firstOpen() order.Slot { return order.Slot{Lane: ln.id, Nonce: ln.state.Mined} }

// reviewOvertaking gives up the calls that wait for an unfunded lane, lest that stop every other.
// Any other cause may be common to all lanes, or ends with the prerequisite's own no-op.
func (l *Leader) reviewOvertaking(c *chainState) {
	reopened, now := l.ledger.Reopened(c.state.ID), l.now.Monotonic
	for _, ln := range c.lanes {
		was := ln.overtaking
		if ln.overtaking = (overtaking{}); !reopened {
			continue
		}
		first := l.ledger.At(ln.firstOpen())
		awaited := l.awaitedLane(first)
		if awaited == nil {
			continue
		}
		ln.overtaking = overtaking{first.ID, first.Spec.After, awaited.firstOpen(), was.since}
		if ln.overtaking != was || c.state.Halt != "" || l.catchesUp(c) || awaited.queue.Health != wire.Unfunded {
			ln.overtaking.since = now
		}
		if now-ln.overtaking.since >= overtakingPatience {
			var ids []order.ID
			for o := range l.unmined(ln) {
				if l.awaitedLane(o) == awaited {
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
