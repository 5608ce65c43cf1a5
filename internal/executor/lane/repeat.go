package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// A lane usually learns that nodes have lost a transaction from the block that leaves it out. When it is pressed for time, it has no block
// to spare for that. No pending nonce vouches for a no-op, since it may count the call, or nothing. See journal/five-blocks.md.

const (
	// repeatPeriod is how often no-ops are then sent again.
	repeatPeriod = time.Second / 2
	// A repeat may take one part in repeatShare of a quota's credit, which all lanes need for the sends that they know to be due.
	repeatShare = 16
)

// repeatNoops sends the no-ops at the front of a pressed lane again.
func (l *Lane) repeatNoops() {
	p, period := &l.repeat, repeatPeriod
	if p.id != 0 { // The last has hung or failed. That counts against endpoints which the lane needs for what is due.
		period = l.cfg.Profile.BlockTime
	}
	if l.now-p.askedAt < period || !l.line.Pressed(&l.view) {
		return
	}
	var raws [][]byte
	most, held := min(l.world.SendRoom()/repeatShare, l.sendLimit()), l.heldNoops()
	for s := range l.unmined(l.state.Mined) {
		if len(raws) == most || !s.noopIsOut() || held.has(s) {
			break
		}
		raws = append(raws, s.Order.Raw(s.Attempt))
	}
	p.askedAt = l.now
	if len(raws) > 0 {
		p.id = l.nextID()
		l.world.Send(p.id, raws, false)
	}
}

// repeated takes the reply, which may show that the calls behind the no-ops were lost too. One that fails says nothing of any slot.
func (l *Lane) repeated(result chain.Sent) {
	if !slices.Contains(result.Classes, chain.Unanswered) {
		l.repeat.id = 0
	}
	if b := &l.broadcast; b.showsPool && result.HasPending && result.Pending < b.pending {
		b.probeAt = 0
	}
}
