package lane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// On a public chain, checks spend the same quota as sends, so little is signed that cannot be sent. Nothing but sends spends a relay's.
// See journal/bug-983-signed-beyond-a-relays-quota.md.

const (
	// relayQueueSeconds is how much of the relays' quota all lanes together may have signed and waiting for it.
	relayQueueSeconds = 10
	// failoverSeconds is how much of it they may have unmined beside a spare relay. One that acknowledges calls may pass none on, and the
	// other must then carry them all in time. See journal/bug-986-a-dead-relay-takes-the-overflow.md.
	failoverSeconds = 20
	// assumedRelayPace stands in for a quota that has been neither stated nor met.
	assumedRelayPace = 12
	// relayGrowth is how many times as much as a relay has taken at once may wait for the next sends.
	relayGrowth = 4
	// relayTookLasts is how long that holds. The next burst may meet another relay, or a quota.
	relayTookLasts = time.Second
)

// relayRoom returns how many more slots may be opened before relays have taken, or got mined, some of those that are open.
func (l *Lane) relayRoom() int {
	b := &l.broadcast
	if !b.private {
		return math.MaxInt32
	}
	pace := l.world.RelayPace()
	share := func(seconds float64) int {
		return int(min(max(cmp.Or(pace, assumedRelayPace)*seconds/float64(max(len(l.world.Addresses()), 1)), 1), math.MaxInt32))
	}
	from := func(nonce order.Nonce) int { return int(l.state.Next - min(nonce, l.state.Next)) }
	room := max(share(relayQueueSeconds), relayGrowth*b.tookLately(l.now)) - from(max(b.reached, l.state.Mined))
	if pace > 0 && l.world.HasSpareRelay() {
		room = min(room, share(failoverSeconds)-from(l.state.Mined))
	}
	return room
}

// noteRelayed takes a relay's answers for a send that its quota has let through whole.
func (b *broadcast) noteRelayed(result *chain.Sent, now time.Duration) {
	if result.Withheld == 0 && !slices.Contains(result.Classes, chain.Unanswered) && len(result.Classes) >= b.tookLately(now) {
		b.relayTook, b.relayTookAt = len(result.Classes), now
	}
}

func (b *broadcast) tookLately(now time.Duration) int {
	if now-b.relayTookAt > relayTookLasts {
		return 0
	}
	return b.relayTook
}
