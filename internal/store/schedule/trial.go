package schedule

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// An offer over the market stands only while trials keep showing that miners need it. A trial is a no-op at a lower tip, in a lane
// that is kept clear of orders. Only where no lane can be had for that do the orders themselves offer less.

const (
	// maxTries is how many lanes are tried for a verdict, each for firstFloorLife.
	maxTries = 4
	// The pause after a failed trial grows by floorLifeGrowth, up to maxPauses times the first. If it has put orders at risk, up to maxFloorLife.
	maxPauses = 16
)

type phase uint8

const (
	// holding lasts until a call is mined after the trial's time.
	holding phase = iota
	// clearing waits for a lane to be empty.
	clearing
	// trying waits for that lane's no-op.
	trying
	// spoilt waits for the next try, since a call has got behind the no-op, which is raised for it.
	spoilt
	// risking has orders offer the lower tip, until a call is passed over.
	risking
)

type trial struct {
	phase phase
	// at is when the phase or the try is over, and pause the last one after a failure.
	at, pause time.Duration
	// lane is that of the try, or nil. tries counts those since the last verdict.
	lane  *Lane
	tries int
}

// begin is for a call that has been mined. While blocks take nothing a trial would show nothing.
func (t *trial) begin(now time.Duration) {
	if t.phase == holding && now >= t.at {
		t.phase = clearing
	}
}

// signed takes the lane of a new call.
func (t *trial) signed(ln *Lane) {
	if t.phase == trying && t.lane == ln {
		t.phase = spoilt
	}
}

// mined takes a no-op that opened its slot, and whether it has lowered the offer.
func (t *trial) mined(from common.Address, lowered bool, p *chain.Profile, now time.Duration) {
	switch {
	case lowered:
		*t = trial{phase: clearing}
	case t.phase == trying && t.lane.state.ID.Signer == from:
		t.fail(p, now)
	}
}

func (t *trial) fail(p *chain.Profile, now time.Duration) {
	longest := maxPauses * firstFloorLife(p)
	if t.phase == risking {
		longest = maxFloorLife
	}
	pause := min(max(t.pause*floorLifeGrowth, firstFloorLife(p)), longest)
	*t = trial{at: now + pause, pause: pause}
}

// keeps reports whether orders are to avoid a lane.
func (t *trial) keeps(ln *Lane) bool { return t.lane == ln && t.phase != spoilt }

// TryLowerTip moves a chain's trial on, and returns the address that is to send its no-op now, if any.
func (s *Scheduler) TryLowerTip(c *Chain, now Clock) (from common.Address, due bool) {
	s.now = now
	t := &c.hurry.trial
	switch {
	case t.phase == holding:
	case t.phase == risking:
		if c.hurry.tip <= c.market.leastTip() {
			*t = trial{}
		}
	case !c.hurry.overpays(&c.market):
		if t.phase != trying || now.Monotonic >= t.at {
			t.phase, t.lane = holding, nil
		}
	case now.Monotonic >= t.at && t.tries >= maxTries:
		t.phase, t.lane = risking, nil
	case now.Monotonic >= t.at:
		t.phase, t.lane, t.at, t.tries = clearing, c.leastUsed(now.Monotonic), now.Monotonic+firstFloorLife(c.profile), t.tries+1
	}
	if ln := t.lane; t.phase == clearing && ln != nil && ln.state.Unmined() == 0 && !ln.Busy() && ln.working() && c.state.Debt.Suggested != 0 {
		t.phase = trying
		return ln.state.ID.Signer, true
	}
	return from, false
}

// leastUsed takes the working lane that has gone longest without a call or a try, or nil. Orders are least likely to name that one.
func (c *Chain) leastUsed(now time.Duration) (least *Lane) {
	if c.ledger.Version() < hurrySavedFrom { // The ledger takes no such no-op yet.
		return nil
	}
	for _, ln := range c.lanes {
		if ln.working() && (least == nil || ln.usedAt < least.usedAt) {
			least = ln
		}
	}
	if least != nil {
		least.usedAt = now
	}
	return least
}
