package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A leader needs time to find some faults, so it repeats its predecessor's warning of one until it knows for itself.
// It sees at once every kind that is not named here. See journal/bug-265-funds-and-health-lag.md.

// settleTime is how long a new leader's executors may take to connect, take their leases and report.
const settleTime = 3 * wire.ReportPeriod

const inheritedNote = "before the last election, "

// Legacy returns what the other stores must know, should this term end.
func (l *Leader) Legacy() wire.Legacy {
	own := l.warnings.List()
	return wire.Legacy{Term: l.term, Warnings: append(own, l.inheritedBeside(own)...)}
}

func (l *Leader) reviewInherited() {
	if len(l.inherited) > 0 {
		l.inherited = l.inheritedBeside(l.warnings.List())
	}
}

// inheritedBeside returns the inherited warnings that this leader has neither raised itself nor ruled out.
func (l *Leader) inheritedBeside(own []wire.Warning) []wire.Warning {
	return slices.DeleteFunc(slices.Clone(l.inherited), func(w wire.Warning) bool { return slices.ContainsFunc(own, w.Alike) || !l.mayMiss(&w) })
}

// mayMiss reports whether a fault could stand without this leader knowing it yet.
func (l *Leader) mayMiss(w *wire.Warning) bool {
	switch w.Kind {
	case wire.ClockWrong:
		return l.isNewerThan(clockPatience)
	case wire.ClocksDisagree:
		return l.now.Margin.Disputed
	case wire.ShardOverloaded:
		return l.isNewerThan(overloadAfter)
	case wire.OrdersForbidden, wire.OrdersHeld:
		return !l.census.isWhole()
	case wire.PrerequisiteUnknown:
		return l.orphans.restUntil == 0
	case wire.WebhookLate:
		through, _ := l.ledger.Delivered(w.Node)
		return through < l.firstEvent && l.isNewerThan(webhookLateAfter)
	}
	c := l.chain(w.ChainID)
	return c != nil && l.mayMissOn(c, w)
}

func (l *Leader) mayMissOn(c *chainState, w *wire.Warning) bool {
	switch s := &c.symptoms; w.Kind {
	case wire.OrdersStalled:
		return !s.signedAny && c.queue.Movable() > 0
	case wire.StopsBlocked:
		return l.nextToInherit != allInherited
	case wire.OrdersBackedUp:
		return c.queue.Movable() > 0 && l.isNewerThan(stallPatience)
	case wire.FinalityStalled:
		return !s.finalMoved && c.state.Halt == "" && !c.retired()
	case wire.AddressLacksRights:
		return c.queue.MayLackRights(w.Signer, l.now.Monotonic-l.began.Monotonic)
	case wire.QuotaShort:
		return l.isNewerThan(quotaPatience)
	case wire.TriggersUnreadable:
		return l.isNewerThan(unreadablePatience + stallBlocks*c.profile.BlockTime)
	case wire.TopUpsStopped:
		return l.isNewerThan(0) || c.unpaidFor > 0
	case wire.ShardSilent:
		return l.isNewerThan(coverWarning)
	case wire.ChainNotCompared:
		return l.restartUnproved(c) && l.isNewerThan(comparisonPatience)
	}
	return false
}

// isNewerThan reports whether this leader has yet to watch for as long as a warning's patience.
func (l *Leader) isNewerThan(patience time.Duration) bool {
	return l.now.Monotonic-l.began.Monotonic < settleTime+patience
}
