package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxFloorStep bounds what one lesson can cost, since a transaction may have waited for another reason than its tip.
	maxFloorStep = 16
	// A floor that must be learnt again lasts floorLifeGrowth times as long as the one before.
	floorLifeGrowth, maxFloorLife = 4, time.Hour
)

// firstFloorLife is short, since a floor may be only a raise that followed a wild suggestion. While it lasts,
// every order pays it, and one with a lower max_fee waits.
func firstFloorLife(p *chain.Profile) time.Duration { return max(15*time.Second, 5*p.BlockTime) }

// floorLesson learns the least tip of a chain whose miners want more than min_tip even when blocks have room.
type floorLesson struct {
	// needed is the lowest tip of the last block's replacements whose first offer met the floor. cheap means
	// that a first offer was mined in it too, and sufficed that one of those offered only a learnt floor.
	needed          uint64
	cheap, sufficed bool
	// hadRoom is of the block before.
	hadRoom     bool
	until, life time.Duration
	// provenUntil is how long a floor that has sufficed outweighs any lesson.
	provenUntil time.Duration
}

// mined notes one of our calls in the block that comes next.
func (f *floorLesson) mined(o *order.Order, m *market) {
	first := o.Attempts[0]
	if first.Hash == o.Inclusion.Hash {
		f.cheap, f.sufficed = true, f.sufficed || m.TipFloor != 0 && first.Fees.Tip <= urgentMargin*m.leastTip()
	}
	if first.Fees.Tip < m.leastTip() || first.Fees.Cap/2 < m.BaseFee {
		return // Its wait has another explanation.
	}
	for i := 1; i < len(o.Attempts); i++ {
		if a := &o.Attempts[i]; a.Hash == o.Inclusion.Hash && (f.needed == 0 || a.Fees.Tip < f.needed) {
			f.needed = a.Fees.Tip
		}
	}
}

// conclude raises the floor if two blocks had room, and the second took only replacements. A lesson does not
// lengthen a floor's life, so however many come by chance, it ends and must be learnt from the start.
func (f *floorLesson) conclude(m *market, now time.Duration) {
	if f.sufficed {
		f.provenUntil = now + firstFloorLife(m.profile)
	}
	switch taught := f.needed != 0 && !f.cheap && f.hadRoom && !m.full(); {
	case m.TipFloor != 0 && now > f.until:
		m.TipFloor, f.provenUntil = 0, 0
	case taught && now >= f.provenUntil:
		if m.TipFloor == 0 {
			f.begin(m.profile, now)
		}
		m.TipFloor = min(f.needed, times(max(m.leastTip(), 1), maxFloorStep))
	}
	f.needed, f.cheap, f.sufficed, f.hadRoom = 0, false, false, !m.full()
}

func (f *floorLesson) begin(p *chain.Profile, now time.Duration) {
	if f.life == 0 || now > f.until+f.life*floorLifeGrowth {
		f.life = firstFloorLife(p)
	} else {
		f.life = min(f.life*floorLifeGrowth, maxFloorLife)
	}
	f.until = now + f.life
}
