package quota

import (
	"cmp"
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A check has a fixed cost, so a backlog is cheapest in few large batches. One executor of many cannot save up for such a batch, and if
// each went into debt for it, their debts would fall on the same endpoint by chance. So all checks spend one credit, which the pool keeps.
// An account only carries it forward from one answer to the next. See journal/plain-batches.md.

// batchPart is the part of a second's limit that one batch's check may take, and its sends too.
const batchPart = 0.2

// mostCredit leaves the rest of what a provider saves up to other work, and to checks that begin before the pool hears of the last.
func mostCredit(limit float64) float64 { return 3 * batchPart * limit }

// plentyOf returns the credit with which no order waits for a quota. A few orders of a calm day leave that much, and a backlog's batch does not.
func plentyOf(limit float64) float64 { return mostCredit(limit) * 7 / 8 }

// haste returns how much faster than their credit grows checks are to be handed out. That keeps it half full, so that an urgent order finds some.
func haste(credit, limit float64) float64 {
	return math.Exp2(2*max(credit/mostCredit(limit), 0) - 1)
}

// commonCredit is the units that the cluster's checks may spend, as of a time. It grows by rate.
type commonCredit struct {
	credit, rate float64
	at           time.Time
	// yields means that urgent checks wait, and that the others have had their floor.
	yields bool
}

func (c *commonCredit) spend(units, limit float64, now time.Time) {
	saved := min(c.credit+max(now.Sub(c.at).Seconds(), 0)*c.rate, mostCredit(limit))
	c.credit, c.at = max(saved-units, -mostDebt(c.rate, limit)), now
}

// creditOf returns the checks' credit, as far as a member may spend it. While urgent checks wait, the others get its lower half only
// up to their floor. A leader serves urgent orders first anyway, but those may be another shard's.
func (p *Pool) creditOf(m *member) float64 {
	if p.checks.yields && !m.last.Held[Urgent] {
		return p.checks.credit - mostCredit(p.limit)/2
	}
	return p.checks.credit
}

// isTrusted reports whether the limit is likely a true one. Under any other, each executor keeps a credit of its own.
// They all overdraw those in a burst, which shows at once if it has gone.
func (p *Pool) isTrusted() bool {
	return !p.learnt || !p.estimate.onTrial && !p.estimate.lapse.hasCome()
}

// mostDebt keeps work that began before a cut from silencing its kind for long.
func mostDebt(rate, limit float64) float64 { return 2*rate + limit/4 }

// charged returns what an executor's checks have spent. One of version 8 tells only what got through.
func charged(use *wire.Use) float64 {
	return cmp.Or(use.Charged, use.Through[Urgent]+use.Through[Check])
}

// ShareCredit reports whether all executors' checks spend one credit, at any of the endpoints.
func (pools Pools) ShareCredit() bool {
	for _, p := range pools {
		if p.limit > 0 && p.isTrusted() {
			return true
		}
	}
	return false
}
