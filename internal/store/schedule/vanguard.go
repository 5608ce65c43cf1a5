package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A quota that is not configured shows only when it is passed. If all lanes began a burst's checks at once, each would get a part of its
// calls through, and none an answer. So the first orders of a burst go ahead alone, and the rest follow once one is signed.

const (
	// A burst is fullBatch ready orders or more, after calmBefore without so many. Its first vanguardSize lead it by longestLead at most.
	vanguardSize            = 2 * cheapBatch
	calmBefore, longestLead = 10 * time.Second, 400 * time.Millisecond
	// distantBatch is the least that a batch takes through providers. Nearer endpoints are the exchange's own.
	distantBatch = 50 * time.Millisecond
)

type vanguard struct {
	// distant is what the last batch showed of the endpoints.
	distant bool
	// The next burst can begin at calmAt. The last had its vanguard out alone from since, until until.
	calmAt, since, until time.Duration
	// size is how many orders it has, if fewer are urgent.
	size int
}

// noteBurst sends a vanguard ahead if a burst begins, and no quota is known by which to pace it. Behind a known one, only its urgent orders go ahead.
func (c *Chain) noteBurst(now time.Duration) {
	if c.ready() < fullBatch {
		return
	}
	v := &c.vanguard
	if now >= v.calmAt && v.distant && c.orderTime == 0 {
		v.since, v.until, v.size = now, now+longestLead, vanguardSize
	} else if now >= v.calmAt && c.orderTime != 0 && c.lines[order.Urgent].ready > 0 { // As after an election.
		v.since, v.until, v.size = now, now+longestLead, 0
	}
	v.calmAt = now + calmBefore
}

// vanguardRoom returns how many more orders may go. Urgent ones wait for no vanguard.
func (c *Chain) vanguardRoom(now time.Duration) int {
	if now >= c.vanguard.until || c.lines[order.Urgent].ready > 0 {
		return math.MaxInt
	}
	return c.vanguard.size - c.out
}

// handed ends the lead at a batch of carriers, which take few calls.
func (v *vanguard) handed(b *batch) {
	if b.carriers != nil {
		v.until = 0
	}
}

func (v *vanguard) ended(b *batch, now time.Duration) {
	v.distant = now-b.handedAt >= distantBatch
	if now < v.until && b.handedAt >= v.since && slices.ContainsFunc(b.tickets, func(t *Ticket) bool { return t.state == gone }) {
		v.until = 0
	}
}
